//! Attacks that sign conflicting events.

use std::collections::BTreeSet;
use std::time::Duration;

use huddle_engine::{Hook, HookContext};
use huddle_gossip::wire::Frame;
use huddle_link::LinkEvent;
use huddle_types::{
    Destination, Entries, EventBody, EventRef, Hash, Instant, Item, Operation, Payload, PeerId, SignedEntries,
};
use rand::RngExt;

use super::AttackContext;

/// The longest time without a fork, also in an idle group.
const FORK_INTERVAL: Duration = Duration::from_secs(1);
const BOMB_BRANCH_COUNT: usize = 16;

#[derive(Clone, Copy)]
pub(super) enum ForkStrategy {
    /// Two events that differ in their coin bit.
    FlipCoin,
    /// Two events that pay the whole balance to different payees.
    DoubleSpend,
    /// Two chains, of which one cites only even voter ids and the other only odd ones. All colluders split alike.
    SplitVotes,
    /// Many branches, which fork again at each event.
    Bomb,
}

/// Sends conflicting events alongside each event of its engine.
pub(super) struct Forker {
    strategy: ForkStrategy,
    /// The conflicting events of the latest sequence.
    branch_tips: Vec<EventRef>,
    unsent_frames: Vec<Frame>,
    peers: BTreeSet<PeerId>,
    next_fork_time: Instant,
}

impl Forker {
    pub fn new(strategy: ForkStrategy) -> Self {
        let (branch_tips, unsent_frames, peers, next_fork_time) = Default::default();
        Self { strategy, branch_tips, unsent_frames, peers, next_fork_time }
    }

    /// Returns the bodies that conflict with `body`, which it may alter too.
    fn derive_conflicts(&self, context: &mut HookContext, body: &mut EventBody) -> Vec<EventBody> {
        let mut conflict = EventBody { coin: !body.coin, ..body.clone() };
        match self.strategy {
            ForkStrategy::FlipCoin => {}
            ForkStrategy::DoubleSpend => {
                let mut spends = list_conflicting_spends(context).into_iter();
                for (side, entries) in [&mut *body, &mut conflict].into_iter().zip(&mut spends) {
                    side.payload = Payload { items: vec![Item::Own(entries)] };
                }
                for entries in spends.take(2) {
                    context.request_carrier(SignedEntries::sign(context.ledger.group(), entries, context.secret_key));
                }
            }
            ForkStrategy::SplitVotes => {
                for (side, parity) in [(&mut *body, 0), (&mut conflict, 1)] {
                    side.parents.retain(|parent| parent.id.voter == side.id.voter || parent.id.voter.0 % 2 == parity);
                    side.coin = parity == 1;
                    sign_false_checkpoint(context, side);
                }
                // Nobody retransmits a lost branch, so a new one starts now and then.
                if context.rng.random_ratio(3, 4) {
                    self.extend_branch(&mut conflict, 0);
                }
            }
            ForkStrategy::Bomb => {
                let derive_branch = |index: usize| {
                    let timestamp_ms = body.timestamp_ms + index as u64 * EventBody::TIMESTAMP_STEP_MS;
                    let mut branch = EventBody { timestamp_ms, ..conflict.clone() };
                    // The last branches start from the engine's own chain, which every receiver holds.
                    self.extend_branch(&mut branch, index / 2 * 3);
                    branch
                };
                return (0..BOMB_BRANCH_COUNT).map(derive_branch).collect();
            }
        }
        vec![conflict]
    }

    /// Makes `body` follow the branch `index`, if that branch holds the preceding sequence.
    fn extend_branch(&self, body: &mut EventBody, index: usize) {
        if let Some(&tip) = self.branch_tips.get(index)
            && let Some(self_parent) = body.parents.iter_mut().find(|parent| parent.id == tip.id)
        {
            *self_parent = tip;
        }
    }
}

/// Returns, for each other voter, a run that pays it the whole balance and then pays that balance again.
fn list_conflicting_spends(context: &HookContext) -> Vec<Entries> {
    let Some(account) = context.get_own_account() else { return Vec::new() };
    let amount = account.spent_total.max(account.balance.unsigned_abs());
    let payees = context.ledger.roster().voters.iter().map(|voter| voter.account).filter(|&payee| payee != account.id);
    let spend_twice = |payee| vec![Operation::new_transfer(payee, amount); 2];
    payees.map(|payee| Entries::new(account.next_nonce, account.spent_total, spend_twice(payee))).collect()
}

fn sign_false_checkpoint(context: &HookContext, body: &mut EventBody) {
    for item in &mut body.payload.items {
        if let Item::CheckpointSignature { signature, .. } = item {
            *signature = context.secret_key.sign(&Hash::ZERO);
        }
    }
}

impl Hook for Forker {
    fn observe_input(&mut self, _: &mut HookContext, input: &LinkEvent) {
        if let LinkEvent::Gossip { peer, .. } = input {
            self.peers.insert(*peer);
        }
    }

    fn should_force_event(&mut self, now: Instant) -> bool {
        now >= self.next_fork_time
    }

    fn edit_event(&mut self, context: &mut HookContext, body: &mut EventBody) {
        self.next_fork_time = context.now + FORK_INTERVAL;
        body.payload.items.retain(|item| !matches!(item, Item::Expel(_)));
        let conflicts = self.derive_conflicts(context, body);
        let events = Vec::from_iter(conflicts.into_iter().map(|conflict| context.sign_event(conflict)));
        self.branch_tips = events.iter().map(|event| event.to_ref()).collect();
        self.unsent_frames = events.iter().map(|event| context.build_event_frame(event)).collect();
        context.increment_counter("attack_forks");
    }

    /// On unicast media each half of the peers gets one side. On a broadcast medium, loss decides who gets which.
    fn filter_frame(&mut self, context: &mut HookContext, destination: Destination, frame: &[u8]) -> bool {
        let conflicts = std::mem::take(&mut self.unsent_frames);
        let Some(original) = context.parse_frame(frame).filter(|_| !conflicts.is_empty()) else { return true };
        let mut sides = [vec![original], conflicts];
        if context.link.is_broadcast() || self.peers.is_empty() {
            sides.rotate_left(context.rng.random_range(0..2));
            sides.iter().flatten().for_each(|frame| context.send_frame(destination, frame));
        } else {
            for (&peer, side) in self.peers.iter().zip(sides.iter().cycle()) {
                side.iter().for_each(|frame| context.send_frame(Destination::Peer(peer), frame));
            }
        }
        false
    }

    fn run_timers(&mut self, context: &mut HookContext) -> Option<Instant> {
        Some(self.next_fork_time).filter(|&time| time > context.now)
    }
}

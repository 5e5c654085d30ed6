//! Finds, keeps and orders the proofs of forks and of conflicting histories.

mod branches;
pub(crate) mod conflicts;
mod delivery;
mod headers;
mod history;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use huddle_store::{Direction, Result as StoreResult};
use huddle_types::{AccountId, AccountStatus, Event, ForkProof, Hash, Instant, Item, PublicKey};

use self::conflicts::has_conflict;
use crate::ForkProofView;
use crate::context::{Context, Effect};
use crate::node_view::NodeView;
use crate::tables::FORK_PROOFS;

/// Each proof ranks the voters. A holder submits it after this delay times the square root of its rank, so that most
/// proofs are sent once, and a sole holder's does not wait long.
const SUBMISSION_DELAY: Duration = Duration::from_millis(1500);
const RESUBMISSION_INTERVAL: Duration = Duration::from_secs(20);
const POSTPONEMENT: Duration = Duration::from_secs(40);

#[derive(Default)]
pub(crate) struct Evidence {
    proofs: BTreeMap<PublicKey, ForkProof>,
    /// When to submit the proof of each key that may not be expelled yet.
    submit_at: BTreeMap<PublicKey, Instant>,
    /// The keys whose submission was postponed, which happens once only.
    postponed: BTreeSet<PublicKey>,
    branches: branches::Branches,
    delivery: delivery::Delivery,
    headers: headers::Headers,
}

impl Evidence {
    /// Loads the stored evidence, and halts if it includes a conflict.
    pub fn load_evidence(&mut self, context: &mut Context) -> StoreResult<()> {
        for (_, proof) in context.store.read_rows(&FORK_PROOFS, .., Direction::Ascending, usize::MAX)? {
            self.schedule_fork_proof(context, proof);
        }
        self.load_headers(context)?;
        if has_conflict(context.store)? {
            context.push_effect(Effect::HaltForConflict);
        }
        Ok(())
    }

    pub fn list_fork_proofs(&self, node: NodeView) -> Vec<ForkProofView> {
        // An expulsion is permanent, so every archived record of one is current.
        let archived_accounts = node
            .store
            .list_archived_accounts()
            .inspect_err(|error| tracing::error!(%error, "cannot read the archived accounts"))
            .unwrap_or_default();
        let archived = archived_accounts.iter().filter_map(|archived| match &archived.account.status {
            AccountStatus::Expelled(proof) => Some(&**proof),
            _ => None,
        });
        let ordered = node.ledger.iter_fork_proofs().map(|(_, proof)| proof).chain(archived);
        let proofs: BTreeMap<_, _> = self.proofs.iter().chain(ordered.map(|proof| (&proof.key, proof))).collect();
        let build_view = |proof: &ForkProof| {
            let account = node.ledger.find_account_id(&proof.key).and_then(|id| node.find_account_state(id).ok()?);
            let name = account.as_ref().map(|account| account.name.to_string()).unwrap_or_default();
            let is_expelled = account.is_some_and(|account| account.is_expelled());
            ForkProofView { accused: proof.key, name, is_expelled, proof: proof.clone() }
        };
        proofs.into_values().map(build_view).collect()
    }

    fn schedule_fork_proof(&mut self, context: &mut Context, proof: ForkProof) {
        let compute_priority = |key: PublicKey| Hash::compute("huddle/proof-submitter", &(proof.key, key));
        let own_priority = compute_priority(context.key);
        let rank =
            context.ledger.roster().voters.iter().filter(|voter| compute_priority(voter.key) < own_priority).count();
        let is_postponed = self.postponed.contains(&proof.key);
        let delay = SUBMISSION_DELAY.mul_f64((rank as f64).sqrt()) + POSTPONEMENT * u32::from(is_postponed);
        self.submit_at.insert(proof.key, context.now + delay);
        self.proofs.insert(proof.key, proof);
    }

    /// Postpones the proofs that `event` already carries. Otherwise every voter sends every proof while ordering is slow.
    pub fn record_carried_proofs(&mut self, context: &mut Context, event: &Event) {
        for item in &event.body().payload.items {
            if let Item::Expel(proof) = item
                && !self.postponed.contains(&proof.key)
                && context.ledger.has_effect(item)
            {
                self.postponed.insert(proof.key);
                self.submit_at.entry(proof.key).and_modify(|submit_at| *submit_at += POSTPONEMENT);
            }
        }
    }

    /// Returns the account of the accused `key`, if it is archived and may not be expelled yet.
    fn find_archived_forker(&self, node: NodeView, key: &PublicKey) -> Option<AccountId> {
        let id = node.ledger.find_account_id(key).filter(|&id| node.ledger.is_archived(id))?;
        node.find_account_state(id).ok()?.is_none_or(|account| !account.is_expelled()).then_some(id)
    }

    pub fn record_fork_proof(&mut self, context: &mut Context, proof: ForkProof) {
        context.push_effect(Effect::ExposeVoter(proof.headers[0].header.id.voter));
        if !self.proofs.contains_key(&proof.key) {
            tracing::warn!(key = %proof.key, "a voter signed two events with one sequence number");
            context.store.put_row(&FORK_PROOFS, &proof.key, &proof);
            context.push_effect(Effect::UrgentSync);
            self.schedule_fork_proof(context, proof);
        }
    }

    /// Returns the accused accounts that must be revived, because the ledger expels only an active account.
    pub fn list_archived_forkers(&self, node: NodeView) -> Vec<AccountId> {
        self.submit_at.keys().filter_map(|key| self.find_archived_forker(node, key)).collect()
    }

    pub fn submit_fork_proofs(&mut self, context: &mut Context) {
        for (key, mut submit_at) in std::mem::take(&mut self.submit_at) {
            if submit_at <= context.now {
                let item = Item::Expel(Box::new(self.proofs[&key].clone()));
                if context.ledger.has_effect(&item) {
                    context.submit_item(item);
                    submit_at = context.now + RESUBMISSION_INTERVAL;
                } else if self.find_archived_forker(context.node(), &key).is_some() {
                    context.push_effect(Effect::OutboxStale);
                    submit_at = context.now + SUBMISSION_DELAY;
                } else {
                    continue;
                }
            }
            context.set_deadline(Some(submit_at));
            self.submit_at.insert(key, submit_at);
        }
    }
}

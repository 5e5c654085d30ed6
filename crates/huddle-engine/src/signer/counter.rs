//! Stores the [`Signer`] with its rollback counter, and compares the two when the store is opened.

use std::sync::Arc;

use huddle_ledger::{Ledger, get_max_lost_count};
use huddle_store::{CounterOrder, MAX_COUNTER_BYTES, Result as StoreResult, Store, Table};
use huddle_types::{Event, EventBody, Hash, Item, Nonce, Signature, codec};
use rand::RngExt;
use serde::{Deserialize, Serialize};

use super::{CounterMark, Generation, Opening, Signer, Watermark};
use crate::commit_pipeline::CommitPipeline;
use crate::context::{Context, Effect};
use crate::node_view::NodeView;
use crate::outbox::Outbox;
use crate::tables::SIGNER;

/// Beyond the events that a renewal can need, the counter's file holds the newest ancestors of an own event as far as the
/// write stays within one page.
const REDO_BYTES: usize = 4000;
/// Allows for the longer encoding of the list's length.
const MAX_REDO_BYTES: usize = MAX_COUNTER_BYTES - 8;
const UNMATCHED_SIGNER: Table<(), UnmatchedSigner> = Table::new("engine.unmatched_signer");

/// The state of an only voter before it was opened with a counter that did not match. No renewal can give it a new id, so
/// it continues from this state if it is opened with the matching counter again.
#[derive(Serialize, Deserialize)]
struct UnmatchedSigner {
    signer: Signer,
    /// The outbox had assigned the nonces below this one.
    end_nonce: Nonce,
}

/// The content of the counter's file.
#[derive(Serialize, Deserialize)]
struct CounterValue {
    mark: CounterMark,
    /// With [`CounterMark::redo_from`], the own event and then other events, newest first.
    events: Vec<(EventBody, Signature)>,
    watermark: Watermark,
    /// The generation of a rolled-back store that was opened after the mark was written.
    unverified: Option<Generation>,
}

impl CounterValue {
    /// Appends `events` up to [`REDO_BYTES`], and the first `required_count` of them up to [`MAX_REDO_BYTES`].
    fn append_events<'a>(&mut self, events: impl Iterator<Item = &'a Arc<Event>>, required_count: usize) {
        let mut byte_count = codec::get_encoded_size(self);
        for event in events {
            let parts = (event.body().clone(), event.signed_header().signature);
            byte_count += codec::get_encoded_size(&parts);
            if byte_count > if self.events.len() < required_count { MAX_REDO_BYTES } else { REDO_BYTES } {
                break;
            }
            self.events.push(parts);
        }
    }
}

/// Returns the counter's value when `store` was opened.
fn read_counter(store: &Store) -> Option<CounterValue> {
    codec::decode(store.get_initial_counter()?).ok()
}

fn compute_log_head(ledger: &Ledger) -> (u64, Hash) {
    (ledger.log().length(), ledger.log().compute_root())
}

/// Restores the [`UnmatchedSigner`] if the counter shows that the device has released no event since. This must precede the
/// replay of the journal, which identifies own events by the signer's ids.
pub(crate) fn restore_unmatched_signer(store: &mut Store) -> StoreResult<()> {
    let mark = read_counter(store).map(|value| value.mark);
    if let Some(saved) = store.get_row(&UNMATCHED_SIGNER, &())?
        && store.get_row(&SIGNER, &())?.is_some_and(|signer| !signer.is_verified())
        && saved.signer.clone().compare_counter(mark, None, Watermark::default()) != Opening::RolledBack
    {
        // A copy of this store may also hold its `Resume`, and would claim the same voter id.
        let mut outbox = Outbox::load(store)?;
        outbox.revoke_nonces_from(saved.end_nonce);
        outbox.save_changes(store);
        store.put_row(&SIGNER, &(), &saved.signer);
        store.delete_row(&UNMATCHED_SIGNER, &());
        store.commit()?;
    }
    Ok(())
}

/// The result of [`Signer::verify_store`].
pub(crate) enum StoreCheck {
    Intact,
    /// The store lacks its last commit, which had these events: the own one and then others, newest first.
    Redo(Vec<Arc<Event>>),
    /// The store is a backup or empty. Its outbox had assigned the nonces below `end_nonce`.
    RolledBack {
        end_nonce: Nonce,
    },
}

pub(crate) fn get_outbox_end(node: NodeView, outbox: &Outbox) -> Nonce {
    node.get_final_nonce() + outbox.iter_operations(node.get_final_nonce()).count() as Nonce
}

/// Returns the nonce after the entries of the own `event` from [`StoreCheck::Redo`], if `outbox` lacks them. A backup that
/// lacks exactly this turn matches the counter too, and its entries may be final elsewhere.
pub(crate) fn find_redone_end_nonce(node: NodeView, outbox: &Outbox, event: &Event) -> Option<Nonce> {
    event.body().payload.items.iter().find_map(|item| {
        let Item::Own(entries) = item else { return None };
        Some(entries.get_nonces().end).filter(|&end| end > get_outbox_end(node, outbox))
    })
}

impl Signer {
    /// Compares the store, whose journal has been replayed, with its counter.
    pub fn verify_store(&mut self, context: &mut Context, outbox: &Outbox, is_new: bool) -> StoreResult<StoreCheck> {
        let counter = read_counter(context.store);
        let mut mark = counter.as_ref().map(|value| value.mark);
        if context.store.get_row(&SIGNER, &())?.is_none() {
            let generation = Hash::compute("huddle/generation", &context.rng.get_seed()).truncate();
            // A store whose first start did not finish may have been copied since.
            let first_voter = context.local.min_voter_id.filter(|_| is_new);
            *self = Self::new(Generation::from_le_bytes(generation), first_voter);
            if let Some(founder) = first_voter {
                self.select_voter_tag(founder.get_tag());
            }
            mark = mark.or_else(|| Some(self.create_counter()));
        }
        let (unverified, watermark) =
            counter.as_ref().map(|value| (value.unverified, value.watermark)).unwrap_or_default();
        let signer = self.clone();
        Ok(match self.compare_counter(mark, unverified, watermark) {
            Opening::Intact => StoreCheck::Intact,
            Opening::Redo => {
                context.increment_counter("redone_commits");
                let build_event =
                    |(body, signature)| Event::from_trusted_parts(context.ledger.group(), body, signature);
                StoreCheck::Redo(
                    counter.into_iter().flat_map(|value| value.events).map(build_event).map(Arc::new).collect(),
                )
            }
            Opening::RolledBack => {
                tracing::warn!("the store does not match its rollback counter; it needs a new voter id");
                context.increment_counter("abandoned_voter_ids");
                let end_nonce = get_outbox_end(context.node(), outbox);
                if signer.is_verified() && context.node().is_only_renewal_voter() {
                    context.store.put_row(&UNMATCHED_SIGNER, &(), &UnmatchedSigner { signer, end_nonce });
                }
                StoreCheck::RolledBack { end_nonce }
            }
        })
    }

    /// Records `event`, which this node has just signed.
    pub fn record_own_event(&mut self, ledger: &Ledger, event: &Event) {
        let is_oversized = codec::get_encoded_size(event.body()) > MAX_COUNTER_BYTES - REDO_BYTES;
        let log_head = compute_log_head(ledger);
        self.record_event(event.id().voter, event.id().sequence > 1 && !is_oversized, log_head);
    }

    /// Records in the counter the id under which this store can sign, even if it has no event to sign.
    pub fn record_usable_voter(&mut self, context: &mut Context) {
        // A renewal that closes the group replaces no id, and the device must not vouch under it again.
        if let Some(voter) = context.status.signing_voter.filter(|_| !context.ledger.is_closed())
            && self.record_held_voter(voter, || compute_log_head(context.ledger))
        {
            context.push_effect(Effect::UrgentSync);
        }
    }

    /// Adds the signer's changes to the commit that is starting.
    pub fn stage_commit(&mut self, context: &mut Context, commits: &CommitPipeline) {
        let Some(mark) = self.start_commit(context.rng.random()) else { return };
        context.store.put_row(&SIGNER, &(), self);
        let watermark = self.get_watermark();
        if self.is_counter_foreign()
            && let Some(previous) = read_counter(context.store)
        {
            let value = CounterValue { watermark, unverified: Some(mark.generation), ..previous };
            return context.store.set_counter(codec::encode(&value), CounterOrder::AfterStore);
        }
        let mut value = CounterValue { mark, events: Vec::new(), watermark, unverified: None };
        if let Some(own_event) = commits.get_unsynced_event().filter(|_| mark.redo_from.is_some()) {
            // A renewal's cut must include the own event, and the other holders of its ancestors may lose their stores.
            let can_renew = get_max_lost_count(context.ledger.roster()) > 0;
            let required_count = 1 + if can_renew { commits.get_uncommitted_event_count() } else { 0 };
            value.append_events([own_event].into_iter().chain(commits.iter_recent_events()), required_count);
            if value.events.len() < required_count {
                (value.mark.redo_from, value.events) = (None, Vec::new());
            }
        }
        let order = if value.mark.redo_from.is_some() { CounterOrder::Concurrent } else { CounterOrder::AfterStore };
        context.store.set_counter(codec::encode(&value), order);
    }
}

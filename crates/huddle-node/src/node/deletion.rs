//! Removes a group from the device.

use std::io::ErrorKind;
use std::time::Duration;

use huddle_engine::{Engine, PageQuery, Phase, Request, SubmissionId, TicketStore};
use huddle_types::{GroupId, Instant};

use super::Node;
use crate::device_store::{Durability, Row, StallEnd};
use crate::error::{Error, PathContext, Result};
use crate::group::{Group, has_sale_from};

/// After this long without a request, no customer counts as fetching from a dissolved stall.
const FETCH_IDLE_TIMEOUT: Duration = Duration::from_secs(4);
/// For how long such fetches can delay a deletion.
const MAX_FETCH_WAIT: Duration = Duration::from_secs(15);

/// What the user has agreed to lose.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Consent {
    Nothing,
    /// This device's history, receipts and statement.
    Records,
    /// Those, and entries that other members lack.
    LastCopy,
}

impl Node {
    /// Deletes the files of a group that this node has left or asked to leave, or that has ended, halted for good or failed
    /// to open. The other members are not told. It refuses a leaver whose vote the group may need, an
    /// [unconfirmed copy](huddle_engine::Status::has_unconfirmed_copy) of the log after a wait of up to 4 s, a
    /// stall of whose staff it is with a sale that no [saved statement](Group::record_saved_statement) holds, and a store that
    /// does not open, unless it is damaged or has an unknown format and is not that of a stall's staff.
    ///
    /// Staff of a dissolved stall first wait up to 15 s while a customer is fetching the log from them.
    ///
    /// With the files go the history, the receipts, the statement and the results of pending submissions, so any group
    /// but a cancelled join needs `should_discard_records`. Staff keep a stall's ticket blocks, and the statement of a
    /// vendor's stall that dissolved without a sale: see [`Self::list_ticket_evidence`].
    ///
    /// A [visited stall](Self::list_visited_stalls) is only removed from the lists, unless it has a pending purchase and the
    /// device has not left it. Its receipts stay, because they prove returned value and keep an id from paying twice.
    pub fn delete_group(&self, group_id: GroupId, should_discard_records: bool) -> Result<()> {
        if should_discard_records && let Ok(group) = self.get_stored_group(group_id) {
            group.recheck_confirmations();
            group.block_on(self.wait_for_customer_fetches(&group));
        }
        self.remove_group(group_id, if should_discard_records { Consent::Records } else { Consent::Nothing })
    }

    /// Like [`Self::delete_group`] with `should_discard_records`, and also deletes an unconfirmed copy or unsaved sales. Entries that only
    /// this device holds are then lost to the other members.
    pub fn delete_last_copy(&self, group_id: GroupId) -> Result<()> {
        self.remove_group(group_id, Consent::LastCopy)
    }

    /// Waits while `group` is a dissolved stall of this staff device that serves requests. Customers confirm no copy, and only
    /// the log has the results of those with a ledger.
    async fn wait_for_customer_fetches(&self, group: &Group) {
        let context = &self.device.context;
        let max_deadline = context.environment.read_monotonic() + MAX_FETCH_WAIT;
        let find_deadline = |engine: &Engine, now| {
            let is_closed_stall = engine.get_phase() == Phase::Dissolved && engine.get_own_stall_issuer().is_some();
            let deadline = engine.get_last_service_time().map(|time| max_deadline.min(time + FETCH_IDLE_TIMEOUT));
            Ok(deadline.filter(|&deadline| is_closed_stall && now < deadline))
        };
        let mut ticks = context.timer_ticks.subscribe();
        while let Ok(Some(deadline)) = group.read(find_deadline) {
            context.environment.schedule_deadline(deadline);
            ticks.changed().await.expect("the context owns the sender");
        }
    }

    fn remove_group(&self, group_id: GroupId, consent: Consent) -> Result<()> {
        let _is_open = self.lock_open_node(group_id)?;
        let Ok(group) = self.get_stored_group(group_id) else { return self.delete_visit(group_id) };
        self.device.retry_opening_for_deletion(&group)?;
        let status = group.get_status().ok();
        // A storage fault hides the phase, and ends with free space or a restart.
        let is_deletable = group.read(|engine, _| {
            Ok(match engine.get_phase() {
                Phase::Halted => !engine.is_member_awaiting_storage(),
                phase => matches!(
                    phase,
                    Phase::Leaving
                        | Phase::Left
                        | Phase::JoinWithdrawn
                        | Phase::Expelled
                        | Phase::Dissolved
                        | Phase::Archived
                ),
            })
        });
        if matches!(is_deletable, Ok(false)) {
            return Err(Error::GroupActive);
        }
        if matches!(group.read(|engine, now| Ok(engine.is_needed_leaver(now))), Ok(true)) {
            return Err(Error::LeaverNeeded);
        }
        let has_unconfirmed_copy = status.as_ref().is_some_and(|status| status.has_unconfirmed_copy);
        let empty_status = status.filter(|status| status.log_head.length == 0 && status.pending_count == 0);
        let has_failed_store = !self.device.context.directory.list_failed_stores(group_id)?.is_empty();
        if consent == Consent::Nothing && (empty_status.is_none() || has_failed_store) {
            return Err(Error::GroupHasRecords);
        }
        if has_unconfirmed_copy && consent != Consent::LastCopy {
            return Err(Error::UnconfirmedCopy);
        }
        if consent != Consent::LastCopy && group.has_unsaved_sales() {
            return Err(Error::UnsavedSales);
        }
        let is_cancelled_join = group.read(|engine, _| Ok(engine.is_cancelled_join())).unwrap_or(false);
        // Settlement requires a statement of each stall that a later one names, and staff seldom save one without a sale.
        let statement = match group.read(is_own_stall_without_sales) {
            Ok(true) => group.update(Engine::export_statement).ok(),
            _ => None,
        };
        self.device.proof_carrier.lock().scan_device(&self.list_groups(), &self.device.context);
        let fingerprints = group.read(|engine, _| engine.list_submission_fingerprints()).unwrap_or_default();
        let store = &self.device.context.store;
        // The next write stores it. Without it, a standby would take the missing store for one that a restore has removed.
        let is_vendor_staff =
            |engine: &Engine, _| Ok(engine.get_vendor_key().is_some() && engine.get_own_stall_issuer().is_some());
        if group.read(is_vendor_staff).unwrap_or(false) && store.lock_tables().get_stall_end(group_id).is_none() {
            store.stage_rows([Row::StallEnd(group_id, StallEnd::Left)]);
        }
        let save_statement =
            || statement.iter().try_for_each(|view| self.device.context.tickets.save_evidence(&group_id, &view.file));
        let record_submissions =
            || store.record_submissions(group_id, fingerprints.iter().copied(), Durability::Synced);
        // On a full disk these succeed only after the removal has freed space.
        let is_statement_saved = save_statement().is_ok();
        let is_recorded = match record_submissions() {
            Err(Error::File { cause, .. })
                if matches!(cause.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded) =>
            {
                false
            }
            result => result.map(|()| true)?,
        };
        group.stop("it was deleted");
        // Otherwise the rollback counter stays, and tells the next store that an earlier one may have signed entries.
        if is_cancelled_join {
            let counter_path = self.device.context.state_directory.get_counter_path(group_id);
            std::fs::remove_file(&counter_path).with_path(&counter_path)?;
        }
        self.device.context.directory.remove_group_files(group_id)?;
        self.device.groups.write().remove(&group_id);
        if !is_recorded {
            record_submissions()?;
        }
        if !is_statement_saved {
            save_statement()?;
        }
        self.device.proof_carrier.lock().save_blocks(store)
    }

    /// Returns a group other than `group_id` in which `request` was submitted under `id`, even if its store is deleted or lost, or
    /// for a payment, a visited stall that may be paid under `id`.
    pub fn find_deleted_submission(
        &self,
        group_id: GroupId,
        id: SubmissionId,
        request: Request,
    ) -> Result<Option<GroupId>> {
        let is_payment = matches!(request, Request::Purchase { .. } | Request::Transfer { .. });
        let fingerprints = Engine::compute_submission_fingerprints(id.clone(), request);
        let tables = self.device.context.store.lock_tables();
        let visited_ids = tables.customer.iter_stalls_that_may_have_paid(&id).filter(|_| is_payment);
        Ok(tables.iter_submission_groups(&fingerprints).chain(visited_ids).find(|&other_id| other_id != group_id))
    }
}

/// Returns whether `engine` is that of staff of a vendor's dissolved stall whose log has no sale. Any other stall may have
/// sales that this device lacks, and an earlier statement would hide that its final one is missing.
fn is_own_stall_without_sales(engine: &Engine, _: Instant) -> huddle_engine::Result<bool> {
    let is_vendor_staff = engine.get_vendor_key().is_some() && engine.get_own_stall_issuer().is_some();
    if !is_vendor_staff || !matches!(engine.get_phase(), Phase::Dissolved | Phase::Archived) {
        return Ok(false);
    }
    Ok(engine.read_sales(PageQuery { cursor: 0, limit: 1, is_descending: false })?.is_current
        && !has_sale_from(engine, 0)?)
}

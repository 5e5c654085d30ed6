//! The calls with which a device keeps the groups of one kitty consistent, and sums them.

use huddle_ledger::add_log_suffix;
use huddle_types::{EntryOrigin, Instant, Operation, Position};

use super::Engine;
use crate::membership::queue_operation;
use crate::{DebtReport, Result, StatementView};

/// Keeps the records in a statement to about 10 MB.
const MAX_SUFFIX_LENGTH: usize = 32_768;

impl Engine {
    /// Like [`Self::build_debt_report`]. Other members' pending entries are durable before a client sees them, because their
    /// authors may rely on this device to have them ordered.
    pub fn build_durable_debt_report(
        &mut self,
        now: Instant,
        origins: &[(EntryOrigin, Position)],
    ) -> Result<DebtReport> {
        let report = self.build_debt_report(origins)?;
        if report.provisional_entries.iter().any(|row| row.author != self.key)
            && (self.store.has_uncommitted_writes() || self.commits.is_running())
            && self.commits.get_error().is_none()
        {
            self.begin_call(now);
            // A failure halts the group, which its status shows.
            let _ = self.sync_for_client(|_| ());
        }
        Ok(report)
    }

    /// Adds the end of the log to the file of `statement`, as far as this node holds it. A sum of statements needs that to
    /// tell whether this group has applied an entry that another has copied.
    pub fn add_log_suffix(&self, statement: &mut StatementView) -> Result<()> {
        let suffix = self.store.read_log_suffix(statement.log_length, MAX_SUFFIX_LENGTH)?;
        if let Some(file) = suffix.and_then(|suffix| add_log_suffix(&statement.file, suffix)) {
            statement.file = file;
        }
        Ok(())
    }

    /// Returns a value that changes whenever [`DebtReport::list_lineage_operations`] may, for this group or another.
    pub fn get_lineage_revision(&self) -> (u64, u64, bool) {
        (self.report.head.length, self.outbox.get_assignment_count(), self.can_sign_lineage_operations())
    }

    fn can_sign_lineage_operations(&self) -> bool {
        self.freshness.is_ready()
            && self.is_radio_on()
            && self.fault.is_none()
            && !self.ledger.is_dissolved()
            && self.node().has_open_account()
            && !self.is_customer()
    }

    /// Signs those of `operations`, from [`DebtReport::list_lineage_operations`], that the group would apply. They have no
    /// client and no result: whatever is lost is listed again.
    pub fn queue_lineage_operations(&mut self, now: Instant, operations: Vec<Operation>) -> Result<()> {
        self.begin_call(now);
        if !self.can_sign_lineage_operations() {
            return Ok(());
        }
        if let Err(error) = self.finish_sync().and_then(|_| self.update_outbox()) {
            self.handle_store_error(&error);
            return Err(error.into());
        }
        let own_id = self.node().get_own_id();
        for operation in operations {
            let is_pending = self.outbox.iter_operations(self.node().get_final_nonce()).any(|each| *each == operation);
            // Of a closed account, the ledger accepts only the cancellation of an expense by its position.
            let is_refused = self.planner().has_pending_leave() && !matches!(operation, Operation::CancelRequest(_))
                || self.ledger.check_operation(own_id, &operation).is_err();
            if !is_pending && !is_refused {
                with_context!(self, |context| queue_operation(context.node(), &mut self.outbox, operation));
                self.submissions.mark_stale();
                self.creator.mark_stale();
                self.commits.request_shared_sync(self.now);
            }
        }
        Ok(())
    }
}

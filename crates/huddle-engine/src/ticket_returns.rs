//! Gives the tickets back the value that the group has refused or refunded, or did not order before it dissolved.

use std::time::Duration;

use huddle_ledger::{Ledger, Proof};
use huddle_types::{Account, ArchivedAccount, Instant};

use crate::context::{Context, Effect};
use crate::node_view::NodeView;
use crate::statements::{Journal, StatementBuilder};
use crate::ticket_store::FinalState;
use crate::{Error, HeldTicket, Result, TicketStore};

/// The evidence for a return may await certificates from catch-up, whose arrival changes no block.
const RETURN_RETRY_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct TicketReturns {
    /// The account's record count, and whether the group was dissolved, when the tickets last agreed with the ledger.
    revision: Option<(u64, bool)>,
    /// Present while value is due back and its evidence is not saved.
    retry_at: Option<Instant>,
}

impl TicketReturns {
    pub fn is_delayed(&self) -> bool {
        self.retry_at.is_some()
    }

    /// Returns whether to compare the tickets with the ledger now. [`Self::finish_attempt`] must then follow.
    pub fn start_attempt(&mut self, context: &mut Context) -> bool {
        let node = context.node();
        if node.fault.is_some() {
            // A full disk may withdraw a purchase.
            self.revision = None;
            return false;
        }
        let record_count = (node.get_own_account().map(|account| account.record_count))
            .or_else(|| Some(node.store.get_archived_account(node.own_account?).ok()??.account.record_count));
        let revision = Some((record_count.unwrap_or(0), node.ledger.is_dissolved()));
        let is_due = self.retry_at.map_or(revision != self.revision, |time| context.check_timer(time));
        if is_due {
            self.revision = revision;
        }
        is_due
    }

    pub fn finish_attempt(&mut self, context: &mut Context, result: Result<()>) {
        let result = result.inspect_err(|error| tracing::debug!(%error, "a return waits"));
        if std::mem::replace(&mut self.retry_at, result.is_err().then(|| context.now + RETURN_RETRY_INTERVAL)).is_some()
        {
            context.push_effect(Effect::OutboxStale);
        }
        context.set_deadline(self.retry_at);
    }
}

/// The account's final state, by which value is due back to a ticket.
pub(crate) struct DueReturn {
    account: Option<Account>,
    archived: Option<ArchivedAccount>,
}

impl DueReturn {
    pub fn find(node: NodeView, ticket_store: &dyn TicketStore) -> Result<Option<Self>> {
        let archived = match node.own_account.filter(|&id| node.ledger.is_archived(id)) {
            Some(id) => Some(node.store.find_revival_proof(node.ledger, id)?.ok_or(Error::NotCaughtUp)?),
            None => None,
        };
        let account = node.get_own_account().or(archived.as_ref().map(|archived| &archived.account)).cloned();
        let due = Self { account, archived };
        let has_value = |held: &HeldTicket| held.compute_return(node.ledger.group(), due.get_state(node.ledger)) > 0;
        Ok(ticket_store.list_tickets().iter().any(has_value).then_some(due))
    }

    fn get_state(&self, ledger: &Ledger) -> FinalState<'_> {
        FinalState {
            account: self.account.as_ref(),
            is_dissolved: ledger.is_dissolved(),
            is_v3: ledger.genesis().is_v3(),
        }
    }

    /// Saves the evidence, and then returns the value. The last own event must be durable, since the evidence holds it.
    pub fn save(self, node: NodeView, ticket_store: &dyn TicketStore) -> Result<()> {
        let (group, state) = (node.ledger.group(), self.get_state(node.ledger));
        let statement =
            StatementBuilder::new(node, Ok(Journal::Whole), &[]).build_statement(self.archived.as_slice())?;
        ticket_store.save_evidence(group, &Proof::Statement(Box::new(statement)).to_json())?;
        ticket_store.update_tickets(&mut |tickets| tickets.iter_mut().for_each(|held| held.record_return(group, state)))
    }
}

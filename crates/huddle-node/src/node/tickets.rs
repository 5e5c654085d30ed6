//! The calls of a ticket holder.

use huddle_engine::{Error as EngineError, HeldTicket, Phase, Request, SubmissionId, SubmissionView, TicketStore};
use huddle_types::{Admission, BearerTicket, DirectVerifier, DoubleDrawProof, Invite};

use super::Node;
use crate::error::Result;

impl Node {
    /// Stores a prepaid ticket. It then admits this device to any stall that names its issuer, and funds the payments
    /// there. Adding a ticket again changes nothing.
    ///
    /// Spending one ticket from two devices signs the same value over twice, which gets the ticket blocked.
    pub fn add_ticket(&self, bearer: BearerTicket) -> Result<HeldTicket> {
        if !bearer.ticket.verify(&DirectVerifier) || bearer.seed.to_secret_key().get_public_key() != bearer.ticket.key {
            let reason = "its signature or secret key does not match".to_owned();
            return Err(EngineError::InvalidArgument { parameter: "ticket", reason }.into());
        }
        let mut held = HeldTicket::new(bearer);
        self.device.runtime.tickets.update_tickets(&mut |tickets| match tickets
            .iter()
            .find(|stored| stored.bearer.ticket.key == held.bearer.ticket.key)
        {
            Some(stored) => held = stored.clone(),
            None => tickets.push(held.clone()),
        })?;
        Ok(held)
    }

    /// Returns this device's tickets, oldest first.
    pub fn list_tickets(&self) -> Vec<HeldTicket> {
        self.device.runtime.tickets.list_tickets()
    }

    /// Returns one proof for each ticket that this device's groups show to have been drawn twice.
    pub fn list_double_draw_proofs(&self) -> Vec<DoubleDrawProof> {
        let groups = self.list_groups();
        self.device.proof_carrier.lock().list_proofs(&groups)
    }

    /// Joins or wakes the group of the stall's `code` and submits a payment to its founder, without waiting for the
    /// group. Repeating a call with the same `id` never pays twice.
    pub fn pay_stall(
        &self,
        code: &Invite,
        name: &str,
        id: SubmissionId,
        amount: u64,
        reference: String,
    ) -> Result<SubmissionView> {
        let request = Request::Transfer { payee: code.genesis.founder, amount, reference };
        if let Ok(group) = self.get_group(code.genesis.compute_group_id())
            && group.read(|engine, _| engine.get_submission(&id)).is_ok()
        {
            return group.submit(id, request);
        }
        self.join_group(code, name)?.update(|engine, now| {
            if matches!(engine.get_phase(), Phase::Suspending | Phase::Asleep) {
                engine.wake(now)?;
            }
            engine.submit(now, id, request)
        })
    }

    /// Returns the admission from the secret of `invite`, or from the held ticket with the most value left.
    pub(super) fn create_admission(&self, invite: &Invite) -> huddle_engine::Result<Admission> {
        let (group_id, key) = (invite.genesis.compute_group_id(), self.get_public_key());
        if let Some(secret) = &invite.secret {
            return Ok(Admission::from_invite(&group_id, &key, secret));
        }
        let accepted =
            self.list_tickets().into_iter().filter(|held| invite.genesis.accepts_ticket(&held.bearer.ticket));
        let held = accepted.max_by_key(HeldTicket::get_remaining_value).ok_or_else(|| {
            let (issuer, currency) = (invite.genesis.issuer, invite.genesis.currency.code());
            EngineError::InvalidInvite(format!(
                "it needs a {currency} ticket from issuer {issuer}, and this device has none"
            ))
        })?;
        Ok(Admission::from_ticket(&group_id, &key, &held.bearer))
    }
}

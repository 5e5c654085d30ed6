//! What a vendor's device accepts from the operator, and attests in its statements.

use huddle_engine::{Engine, Error as EngineError, StatementView};
use huddle_ledger::{Attestation, attest_statement};
use huddle_types::{Challenge, DirectVerifier, TicketRevocation};

use super::Node;
use crate::error::Result;
use crate::group::Group;

impl Node {
    /// Calls [`Engine::export_statement`]. On a vendor's staff, the file also signs the operator's `challenge` and the
    /// ticket blocks that this device holds. It fails if `challenge` is given on any other device.
    pub fn export_statement(&self, group: &Group, challenge: Option<Challenge>) -> Result<StatementView> {
        let Some(identity) = group.read(|engine, _| engine.get_vendor_identity())? else {
            return match challenge {
                Some(_) => Err(EngineError::PermissionDenied { role: "vendor's staff" }.into()),
                None => group.update(Engine::export_statement),
            };
        };
        // The blocks are read first, so that a stall which the statement does not list has inherited them.
        let tables = self.device.context.store.lock_tables();
        let blocks = tables.get_revocations().keys().filter(|(issuer, _)| *issuer == identity.issuer);
        let attestation = Attestation { challenge, blocked_tickets: blocks.map(|&(_, key)| key).collect() };
        drop(tables);
        let view = group.update(Engine::export_statement)?;
        let file = attest_statement(&view.file, attestation, &identity.seed.to_secret_key());
        Ok(StatementView { file: file.unwrap_or(view.file), ..view })
    }

    /// Has `group` refuse the ticket of `revocation`, and returns whether it does. Repeat the call until it returns true.
    /// Staff also store the order for the stalls that they open later, so there `group` may have ended.
    pub fn revoke_ticket(&self, group: &Group, revocation: &TicketRevocation) -> Result<bool> {
        let (issuer, is_closed) = group.read(|engine, _| Ok((engine.get_own_stall_issuer(), engine.has_ended())))?;
        if issuer == Some(revocation.issuer) && revocation.verify(&DirectVerifier) {
            self.device.proof_carrier.lock().save_revocation(revocation.clone(), &self.device.context.store)?;
            if is_closed {
                self.carry_proofs_to(&self.list_groups());
                return Ok(true);
            }
        }
        group.update(|engine, now| engine.submit_revocation(now, revocation))
    }
}

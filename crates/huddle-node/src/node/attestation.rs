//! What a vendor's device accepts from the operator, and attests in its statements.

use std::collections::BTreeSet;

use huddle_engine::{Engine, Error as EngineError, StatementView};
use huddle_ledger::{Attestation, attest_statement, countersign_statement};
use huddle_types::{BlockList, Challenge, DirectVerifier, PublicKey, TicketRevocation};

use super::Node;
use crate::device_store::{Durability, Row};
use crate::error::Result;
use crate::group::{Group, is_closed};

impl Node {
    /// Calls [`Engine::export_statement`]. On a vendor's current or former staff, the file also signs the operator's `challenge` and the
    /// ticket blocks that this device holds. It fails if `challenge` is given on any other device, or on a
    /// [retired](Self::retire_device) one, which does not know the stalls of its successor.
    ///
    /// Call [`Group::record_saved_statement`] once the file is written.
    pub fn export_statement(&self, group: &Group, challenge: Option<Challenge>) -> Result<StatementView> {
        if self.device.context.store.is_retired() && group.read(|engine, _| engine.get_vendor_identity())?.is_some() {
            let reason =
                "this device is retired; answer on its successor, or first confirm this device if the data never moved";
            return match challenge {
                Some(_) => {
                    Err(EngineError::InvalidArgument { parameter: "challenge", reason: reason.to_owned() }.into())
                }
                None => group.update(Engine::export_statement),
            };
        }
        let Some(identity) = group.read(|engine, _| engine.get_retained_vendor_identity())? else {
            return match challenge {
                Some(_) => Err(EngineError::PermissionDenied { role: "vendor's staff" }.into()),
                None => self.export_kitty_statement(group),
            };
        };
        // The blocks are read first, so that a stall which the statement does not list has inherited them.
        let attestation = Attestation { challenge, blocked_tickets: self.list_revoked_keys(&identity.issuer) };
        let view = group.update(Engine::export_statement)?;
        let file = attest_statement(&view.file, attestation, &identity.seed.to_secret_key())
            .and_then(|file| countersign_statement(&file, &self.device.context.secret_key));
        Ok(StatementView { file: file.unwrap_or(view.file), ..view })
    }

    /// Lists the keys of the tickets whose revocations by `issuer` this device stores durably.
    pub(crate) fn list_revoked_keys(&self, issuer: &PublicKey) -> BTreeSet<PublicKey> {
        let tables = self.device.context.store.lock_tables();
        tables.get_revocations().keys().filter(|(each, _)| each == issuer).map(|&(_, key)| key).collect()
    }

    /// Durably adds `list` to the blocks of this device, which must be staff of a stall of its issuer. From then on, no
    /// stall orders a draw on one of those tickets that this device has carried.
    pub fn store_block_list(&self, list: &BlockList) -> Result<()> {
        let Some(issuer) = list.get_issuer() else { return Ok(()) };
        let stalls = self.device.list_own_stalls(&issuer);
        if stalls.is_empty() || !list.verify(&issuer, &DirectVerifier) {
            let reason = "it is not signed by the issuer of one of this device's stalls".to_owned();
            return Err(EngineError::InvalidArgument { parameter: "block list", reason }.into());
        }
        let rows = list.segments.iter().cloned().map(Box::new).map(Row::BlockSegment);
        self.device.context.store.commit_new_rows(rows, Durability::Synced)?;
        if !list.revocations.is_empty() {
            self.device.proof_carrier.lock().save_revocations(&list.revocations)?;
            self.carry_proofs_to(&stalls);
        }
        Ok(())
    }

    /// Has `group` refuse the ticket of `revocation`, and returns whether it does. Repeat the call until it returns true.
    /// Staff also store the order for the stalls that they open later, so there `group` may be dissolved. After a leave the
    /// order is stored too, but the call fails, because only the remaining staff can have it ordered.
    pub fn revoke_ticket(&self, group: &Group, revocation: &TicketRevocation) -> Result<bool> {
        let (issuer, has_closed) = group.read(|engine, _| Ok((engine.get_own_stall_issuer(), is_closed(engine))))?;
        if issuer == Some(revocation.issuer) && revocation.verify(&DirectVerifier) {
            self.device.proof_carrier.lock().save_revocations(std::slice::from_ref(revocation))?;
            if has_closed {
                self.carry_proofs_to(&self.list_groups());
                return Ok(true);
            }
        }
        group.update(|engine, now| engine.submit_revocation(now, revocation))
    }
}

//! Selects the certificates that lead a customer to the present roster.

use huddle_customer::{RosterLink, RosterProof};
use huddle_ledger::Ledger;
use huddle_store::{Result as StoreResult, Store};
use huddle_types::{Certificate, Epoch, Roster, VoterKeys};

/// The last proof, with the present and the trusted epoch. Most customers of a stall scan the same code.
#[derive(Default)]
pub(super) struct RosterProofs(Option<((Epoch, Epoch), RosterProof)>);

impl RosterProofs {
    /// Returns the proof for a customer that trusts the roster of `trusted_epoch`, unless `store` lacks a part of it.
    pub fn find_proof(
        &mut self,
        ledger: &Ledger,
        store: &Store,
        trusted_epoch: Epoch,
    ) -> StoreResult<Option<RosterProof>> {
        let epochs = (ledger.roster().epoch, trusted_epoch);
        if self.0.as_ref().is_none_or(|(cached_epochs, _)| *cached_epochs != epochs) {
            self.0 = build_proof(ledger, store, trusted_epoch)?.map(|proof| (epochs, proof));
        }
        Ok(self.0.as_ref().map(|(_, proof)| proof.clone()))
    }
}

fn build_proof(ledger: &Ledger, store: &Store, trusted_epoch: Epoch) -> StoreResult<Option<RosterProof>> {
    let (present, initial) = (ledger.roster(), ledger.genesis().get_initial_roster());
    let has_present_keys = |roster: &Roster| VoterKeys::from(roster) == VoterKeys::from(present);
    // The founder's certificate has one voter and one signature, so it is the shortest.
    let is_sufficient =
        |first: &Certificate| first.is_endorsed_by(&initial) && has_present_keys(&first.checkpoint.get_next_roster());
    let chain = match store.read_epoch_run(0)?.map(|run| run.certificate).filter(is_sufficient) {
        _ if has_present_keys(&initial) => Some(Vec::new()),
        Some(first) => Some(vec![first]),
        None => store.read_genesis_chain()?,
    };
    let Some(chain) = chain.filter(|_| trusted_epoch <= present.epoch) else { return Ok(None) };
    let trusted = if trusted_epoch == present.epoch { None } else { store.read_roster(trusted_epoch)? };
    let link = match trusted.filter(|roster| roster.epoch > 0 && !has_present_keys(roster)) {
        Some(roster) if chain.iter().any(|certificate| certificate.is_endorsed_by(&roster)) => {
            Some(RosterLink { roster, chain: Vec::new() })
        }
        Some(roster) => store.read_chain(&roster)?.map(|chain| RosterLink { roster, chain }),
        None => None,
    };
    Ok(Some(RosterProof { chain, link }))
}

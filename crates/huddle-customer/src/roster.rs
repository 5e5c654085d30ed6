//! Whose shares a customer accepts.
//!
//! **The trusted roster descends from the one that the code pins, and from every roster that was trusted since.**

use huddle_ledger::verify_chain;
use huddle_types::{Certificate, Epoch, GroupId, Roster, RosterDigest, StallCode, Verifier, VoterKeys};
use serde::{Deserialize, Serialize};

/// Leads from a roster that the customer trusts, and from the founder, to a later roster.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct RosterProof {
    /// From the founder, as a receipt needs it. The roster that follows its last certificate is the proven one.
    pub chain: Vec<Certificate>,
    /// Needed unless the trusted roster is that of epoch 0, or has the keys of the proven one.
    pub link: Option<RosterLink>,
}

/// Leads from a trusted roster to the one that a [`RosterProof`] proves.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct RosterLink {
    /// The trusted roster, of which a code holds only the digest.
    pub roster: Roster,
    /// The certificates from there. If it is empty, they are a suffix of [`RosterProof::chain`].
    pub chain: Vec<Certificate>,
}

/// The latest roster of a stall that a device has verified. Store it, and pass it to the next [`crate::Visit`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct TrustedRoster {
    /// The epoch of the code from which trust started.
    pinned_epoch: Epoch,
    epoch: Epoch,
    voters: VoterKeys,
    chain: Vec<Certificate>,
}

impl TrustedRoster {
    /// Returns the roster to start with: `stored`, unless `code` pins a later or a contradicting one. Without either, only a
    /// founder that votes alone is known.
    pub(crate) fn select_initial(code: &StallCode, stored: Option<Self>) -> Option<Self> {
        let founder = VoterKeys::from(&code.genesis.get_initial_roster());
        let pin_roster = |roster: Self| {
            let (pinned_epoch, epoch) = (code.epoch, roster.epoch.max(code.epoch));
            (roster.voters.compute_digest() == code.roster_digest).then_some(Self { pinned_epoch, epoch, ..roster })
        };
        match stored {
            Some(stored) if stored.pinned_epoch >= code.epoch => Some(stored),
            stored => stored
                .and_then(pin_roster)
                .or_else(|| pin_roster(Self { pinned_epoch: 0, epoch: 0, voters: founder, chain: Vec::new() })),
        }
    }

    /// Returns the roster that `proof` proves, if it differs from `trusted` and descends from it, or without that from the
    /// pin of `code`.
    pub(crate) fn verify_proof(
        code: &StallCode,
        group: &GroupId,
        trusted: Option<&Self>,
        proof: RosterProof,
        verifier: &dyn Verifier,
    ) -> Option<Self> {
        let initial = code.genesis.get_initial_roster();
        let get_end = |chain: &[Certificate]| chain.last().map(|last| last.checkpoint.get_next_roster());
        let compute_digest = |roster: &Roster| -> RosterDigest { VoterKeys::from(roster).compute_digest() };
        let (pinned_epoch, trusted_epoch, trusted_digest) = match trusted {
            Some(trusted) => (trusted.pinned_epoch, trusted.epoch, trusted.voters.compute_digest()),
            None => (code.epoch, code.epoch, code.roster_digest),
        };
        let proven = get_end(&proof.chain).unwrap_or_else(|| initial.clone());
        let proven_digest = compute_digest(&proven);
        let epoch = match proof.link {
            _ if proven_digest == trusted_digest => trusted.is_none().then_some(trusted_epoch)?,
            _ if trusted_epoch == 0 && trusted_digest == compute_digest(&initial) => proven.epoch,
            Some(RosterLink { roster, chain }) if compute_digest(&roster) == trusted_digest => {
                let start = Roster { epoch: trusted_epoch, ..roster };
                // The chain from the founder is verified below, so its suffix needs only an endorsed first certificate.
                let is_linked = match chain.is_empty() {
                    true => proof.chain.iter().any(|certificate| certificate.is_endorsed_by(&start)),
                    false => verify_chain(group, &start, &chain, verifier).is_ok(),
                };
                let end = get_end(&chain).unwrap_or_else(|| proven.clone());
                (is_linked && compute_digest(&end) == proven_digest).then_some(end.epoch)?
            }
            _ => return None,
        };
        (proof.chain.is_empty() || verify_chain(group, &initial, &proof.chain, verifier).is_ok()).then(|| Self {
            pinned_epoch,
            epoch,
            voters: VoterKeys::from(&proven),
            chain: proof.chain,
        })
    }

    /// Returns the earliest epoch that a later roster can follow from.
    pub fn get_epoch(&self) -> Epoch {
        self.epoch
    }

    /// Returns the keys whose shares count.
    pub fn get_voters(&self) -> &VoterKeys {
        &self.voters
    }

    /// Returns the certificates from the founder to these voters.
    pub fn get_chain(&self) -> &[Certificate] {
        &self.chain
    }
}

//! How the voters of a roster without a quorum of usable ids agree on the [`Cut`] of a renewal.
//!
//! Each announces the cut of the events that it holds, and these converge because nobody signs a further event. No step
//! has a timeout: the renewal needs every voter's endorsement of one cut.

use std::collections::{BTreeMap, BTreeSet};

use huddle_ledger::{Cut, get_max_lost_count};
use huddle_types::{Height, Operation, PublicKey, Roster, Signature};
use serde::{Deserialize, Serialize};

/// A cut, and some keys' signatures over [`Cut::compute_hash`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Agreement {
    /// The signed content.
    pub cut: Cut,
    /// The sender's alone, or every voter's once the sender has signed the checkpoints.
    pub endorsements: BTreeMap<PublicKey, Signature>,
}

/// What a voter broadcasts while it takes part in a renewal.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Announcement {
    /// The sender.
    pub key: PublicKey,
    /// The cut that it endorses.
    pub agreement: Agreement,
    /// Its signatures over the renewal's checkpoints, or none yet.
    pub signatures: Vec<Signature>,
    /// Whether the sender has completed the renewal, and so needs no answer.
    pub is_complete: bool,
}

/// What the announcements mean for one voter.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Need {
    /// As far as it knows, a quorum can still sign events.
    None,
    Renewal,
    /// A renewal could reverse a final entry.
    Unsafe,
}

/// The verified announcements of other voters.
#[derive(Default)]
#[cfg_attr(test, derive(Clone, Debug, PartialEq, Serialize))]
pub(crate) struct Negotiation {
    cuts: BTreeMap<PublicKey, (Cut, Signature)>,
    /// An agreement that another voter has signed.
    signed: Option<Agreement>,
}

impl Negotiation {
    pub fn is_empty(&self) -> bool {
        self.cuts.is_empty()
    }

    /// Records that the voter `key` of `roster` has announced `agreement`, whose endorsements the caller has verified.
    pub fn record_agreement(&mut self, key: PublicKey, agreement: Agreement, roster: &Roster) {
        let Some(&endorsement) = agreement.endorsements.get(&key) else { return };
        self.cuts.insert(key, (agreement.cut.clone(), endorsement));
        if roster.voters.iter().all(|voter| agreement.endorsements.contains_key(&voter.key)) {
            self.signed = Some(agreement);
        }
    }

    /// Forgets the cuts for which `is_superseded`.
    pub fn drop_cuts(&mut self, is_superseded: impl Fn(&Cut) -> bool) {
        self.cuts.retain(|_, (cut, _)| !is_superseded(cut));
        self.signed.take_if(|agreement| is_superseded(&agreement.cut));
    }

    /// Iterates over the other voters' cuts at `height`. One from an earlier block may be a replay.
    pub fn iter_cuts(&self, height: Height) -> impl Iterator<Item = (&PublicKey, &Cut)> {
        self.cuts.iter().map(|(key, (cut, _))| (key, cut)).filter(move |(_, cut)| cut.height == height)
    }

    /// Returns the `Resume` of each other voter that says at `height` that it cannot use its id.
    pub fn collect_resumes(&self, height: Height) -> BTreeMap<PublicKey, Operation> {
        let resumes = self.iter_cuts(height).filter_map(|(key, cut)| Some((*key, cut.resumes.get(key)?.clone())));
        resumes.filter(|(_, operation)| matches!(operation, Operation::Resume { .. })).collect()
    }

    /// `own_key` is present if this voter signs no events either, and `lost` has the keys that cannot use their ids.
    pub fn assess_need(
        &self,
        roster: &Roster,
        height: Height,
        own_key: Option<&PublicKey>,
        lost: &BTreeMap<PublicKey, Operation>,
    ) -> Need {
        let stopped: BTreeSet<_> = self.iter_cuts(height).map(|(key, _)| key).chain(own_key).collect();
        let signing_count = roster.voters.iter().filter(|voter| !stopped.contains(&voter.key)).count();
        let lost_count = roster.voters.iter().filter(|voter| lost.contains_key(&voter.key)).count();
        match (signing_count >= roster.get_quorum(), lost_count <= get_max_lost_count(roster)) {
            (true, _) => Need::None,
            (false, true) => Need::Renewal,
            (false, false) => Need::Unsafe,
        }
    }

    /// Returns the agreement whose checkpoints this voter should sign: one that another voter has signed, or `own` once
    /// all `keys` endorse it. It never picks an earlier cut of its own, so that all voters sign the same one.
    pub fn find_agreement(&self, own: Option<&Agreement>, keys: &BTreeSet<PublicKey>) -> Option<Agreement> {
        self.signed.clone().or_else(|| {
            let mut agreement = own?.clone();
            let matching = self.cuts.iter().filter(|(_, (cut, _))| *cut == agreement.cut);
            let endorsements = Vec::from_iter(matching.map(|(key, (_, endorsement))| (*key, *endorsement)));
            agreement.endorsements.extend(endorsements);
            keys.iter().all(|key| agreement.endorsements.contains_key(key)).then_some(agreement)
        })
    }
}

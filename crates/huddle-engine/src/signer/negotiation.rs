//! How the voters of a roster without a quorum of usable ids agree on the [`Cut`] of a renewal, or cancel it.
//!
//! Each endorses the cut of the events that it holds, and these converge because nobody signs a further event. A voter
//! with an intact store endorses in increasing [rank](compute_rank), and signs only a cut that every voter has endorsed
//! at its own latest rank or above. So all such voters sign the same cut. Safety depends on no timeout.
//!
//! Invariant: two cuts of one roster both get a lost store's signature only if a user has confirmed one of them. Intact
//! stores sign first, and a lost one only once the devices that have vouched for the cut [support](assess_support) it.

use std::collections::{BTreeMap, BTreeSet};

use huddle_ledger::{Cut, StoreStatus, Support, assess_support};
use huddle_link::MemberId;
use huddle_types::{
    EventId, EventRef, GroupId, Hash, Height, Instant, Operation, PublicKey, Roster, Signature, Voter, VoterId, codec,
};
use serde::{Deserialize, Serialize};

use super::{Claim, Pledge, Signer};

/// Numbers the attempts of a negotiation. A voter with an intact store signs no cut of a ballot below its own.
pub type Ballot = u64;

/// The limit on the rise of a ballot in one step, so that a dishonest voter cannot exhaust the ballots.
const MAX_BALLOT_INCREMENT: Ballot = 1 << 24;

/// A cut that every voter has endorsed in one ballot.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Agreement {
    /// The signed content.
    pub cut: Cut,
    /// Each voter's signature over the ballot and [`Cut::compute_hash`].
    pub endorsements: BTreeMap<PublicKey, Signature>,
}

/// How far a voter has got in a renewal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Stage {
    /// It signs events.
    Voting,
    /// It has endorsed a cut or cannot use its id, and signs no event.
    Stopped,
    /// It has an intact store and has signed the checkpoints of its cut, so it can endorse no other.
    Signed,
    /// It has completed the renewal, and needs no answer.
    Complete,
}

/// Whether a voter's user has stated that its key has run the group on no other device.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum UserConfirmation {
    /// The user was not asked.
    None,
    /// The renewal waits for it.
    Awaited,
    /// It was given for the cut that the voter has vouched for.
    Given,
}

/// One voter's state in a renewal.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VoterState {
    /// The voter.
    pub key: PublicKey,
    /// The number of blocks that it has executed.
    pub height: Height,
    /// Its present ballot.
    pub ballot: Ballot,
    /// How far it has got.
    pub stage: Stage,
    /// Whether it can use its id in the roster.
    pub can_vote: bool,
    /// A salted `Resume`, if it cannot use that id or the one that the pending checkpoint gives it.
    pub resume: Option<Operation>,
    /// Its device's claim to vouch under those ids.
    pub claim: Claim,
    /// Its user's part in the renewal.
    pub confirmation: UserConfirmation,
    /// A short hash of [`Cut::tips`] of the events that it holds.
    pub tips_tag: [u8; 4],
    /// The hash of the cut that it endorses in `ballot`, and its endorsement.
    pub endorsement: Option<(Hash, Signature)>,
    /// Whether it holds an agreement on that cut, and waits to sign it.
    pub is_waiting_to_sign: bool,
    /// Whether it has found that the renewal could reverse a final entry.
    pub is_refused: bool,
    /// Its signatures over the renewal's checkpoints, or none yet.
    pub signatures: Vec<Signature>,
}

/// What a voter broadcasts while it takes part in a renewal.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Announcement {
    /// The sender's state.
    pub state: VoterState,
    /// Its signature over `state`.
    pub signature: Signature,
    /// The tips of `state.tips_tag`, unless other announcements probably hold them.
    pub tips: Vec<EventRef>,
    /// The agreement behind [`Stage::Signed`], under the same condition.
    pub agreement: Option<(Ballot, Agreement)>,
    /// A voter whose endorsement or signatures the sender lacks. On unicast media the two may have no link.
    pub missing_voter: Option<MemberId>,
    /// On unicast media, the signed state of the recipient's `missing_voter`.
    pub forwarded: Option<(VoterState, Signature)>,
}

impl Announcement {
    /// Returns an announcement of `state` alone.
    pub fn new(state: VoterState, signature: Signature) -> Self {
        Self { state, signature, tips: Vec::new(), agreement: None, missing_voter: None, forwarded: None }
    }
}

/// Returns the digest that an endorsement signs.
pub(crate) fn hash_endorsement(ballot: Ballot, cut_hash: Hash) -> Hash {
    Hash::compute("huddle/renewal-ballot", &(ballot, cut_hash))
}

/// Lists the ids that `key` has among `voters`.
pub(crate) fn list_voter_ids<'a>(voters: impl IntoIterator<Item = &'a Voter>, key: &PublicKey) -> Vec<VoterId> {
    voters.into_iter().filter(|voter| voter.key == *key).map(|voter| voter.id).collect()
}

/// Returns the position of an endorsement in a total order. Further events or lost voters raise it within a ballot.
pub(super) fn compute_rank(ballot: Ballot, cut: &Cut) -> impl Ord + use<> {
    let event_count: u64 = cut.tips.iter().map(|tip| u64::from(tip.id.sequence)).sum();
    (ballot, cut.height, event_count, cut.resumes.len(), codec::encode(cut))
}

/// What the announcements mean for one voter.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Need {
    /// As far as it knows, a quorum can still sign events.
    None,
    /// A quorum has said that it has intact stores, so the endorsements can be withdrawn.
    Cancellation,
    Renewal,
    /// A renewal could reverse a final entry.
    Unsafe,
}

/// Whether a voter may sign a cut.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Permission {
    Granted,
    /// It depends on other voters' announcements.
    Deferred,
    NeedsConfirmation,
    /// Every voter has answered, and their support is [ambiguous](Support::Ambiguous).
    Refused,
}

/// What one voter's state means for a given cut.
#[derive(Clone, Copy)]
struct Contribution {
    /// Its status once it has signed the cut.
    status: StoreStatus,
    /// Whether that status is binding.
    is_committed: bool,
    is_confirmed: bool,
}

impl Contribution {
    fn new(cut_hash: Hash, is_lost: bool, claim: Claim, is_confirmed: bool) -> Self {
        let status = match claim {
            Claim::Retired => StoreStatus::Retired,
            _ if claim != Claim::Unused && claim != Claim::Vouched(cut_hash) => StoreStatus::Lost,
            _ if is_lost => StoreStatus::LostOnSameDevice,
            _ => StoreStatus::Intact,
        };
        Self { status, is_committed: claim != Claim::Unused, is_confirmed }
    }
}

/// What a voter knows apart from its [`Signer`] and the announcements.
pub(crate) struct LocalView<'a> {
    pub group: &'a GroupId,
    pub key: PublicKey,
    pub roster: &'a Roster,
    /// The voters whose endorsements a renewal needs.
    pub keys: BTreeSet<PublicKey>,
    /// Its own ids among those voters.
    pub voter_ids: Vec<VoterId>,
    pub height: Height,
    /// As in [`VoterState`], like `resume`.
    pub can_vote: bool,
    pub resume: Option<Operation>,
    /// Its last event under an id that it can use.
    pub last_event: Option<EventId>,
}

impl LocalView<'_> {
    pub fn get_stage(&self, signer: &Signer) -> Stage {
        match (signer.get_pledge(), &self.resume) {
            (None, None) => Stage::Voting,
            (Some(Pledge::Signed(_)), None) => Stage::Signed,
            _ => Stage::Stopped,
        }
    }
}

#[cfg_attr(test, derive(Clone, Debug, PartialEq, Serialize))]
struct Peer {
    state: VoterState,
    agreement: Option<(Ballot, Agreement)>,
    #[cfg_attr(test, serde(skip))]
    heard_at: Instant,
}

/// The latest verified announcement of each other voter.
#[derive(Default)]
#[cfg_attr(test, derive(Clone, Debug, PartialEq, Serialize))]
pub(crate) struct Negotiation(BTreeMap<PublicKey, Peer>);

impl Negotiation {
    /// Iterates over the other voters' states at `height`. One from an earlier block may be a replay.
    pub fn iter_states(&self, height: Height) -> impl Iterator<Item = &VoterState> {
        self.0.values().map(|peer| &peer.state).filter(move |state| state.height == height)
    }

    /// Records another voter's `state` and `agreement`, whose signatures the caller has verified.
    ///
    /// Of two devices of one key that were heard since `presence_cutoff`, all voters follow the same one: that with an
    /// intact store, or else that with the lower `Resume`.
    pub fn record_state(
        &mut self,
        state: VoterState,
        agreement: Option<(Ballot, Agreement)>,
        now: Instant,
        presence_cutoff: Instant,
    ) {
        let previous = self.0.get(&state.key);
        let is_preferred = |peer: &Peer| {
            peer.heard_at > presence_cutoff
                && (peer.state.height, codec::encode(&state.resume)) > (state.height, codec::encode(&peer.state.resume))
        };
        if !previous.is_some_and(is_preferred) {
            let get_cut_hash = |state: &VoterState| state.endorsement.map(|(hash, _)| hash);
            let same_cut = previous.filter(|peer| get_cut_hash(&peer.state) == get_cut_hash(&state));
            let agreement = agreement.or_else(|| same_cut?.agreement.clone()).filter(|_| state.stage == Stage::Signed);
            self.0.insert(state.key, Peer { state, agreement, heard_at: now });
        }
    }

    /// Returns the agreement that voters with intact stores have signed. If there are several, the signers of each lower
    /// one have a second device, which has endorsed the highest.
    fn find_signed_agreement<'a>(&'a self, view: &LocalView, signer: &'a Signer) -> Option<(Ballot, &'a Agreement)> {
        let peers = self.0.values().filter(|peer| peer.state.height == view.height);
        let signed = peers.filter_map(|peer| peer.agreement.as_ref()).map(|(ballot, agreement)| (*ballot, agreement));
        let own = signer.get_signed_agreement().filter(|_| view.resume.is_none());
        signed.chain(own).max_by_key(|(ballot, agreement)| compute_rank(*ballot, &agreement.cut))
    }

    /// Returns the `Resume` of each voter that says that it cannot use its id.
    pub fn collect_resumes(&self, view: &LocalView) -> BTreeMap<PublicKey, Operation> {
        let others = self.iter_states(view.height).map(|state| (state.key, &state.resume));
        others.chain([(view.key, &view.resume)]).filter_map(|(key, resume)| Some((key, resume.clone()?))).collect()
    }

    /// Returns whether a quorum has intact stores and had signed no cut when it reached `min_ballot`.
    fn has_unsigned_quorum(&self, view: &LocalView, signer: &Signer, min_ballot: Ballot) -> bool {
        let others = self.iter_states(view.height).map(|state| (state.key, state.can_vote, state.stage, state.ballot));
        let own = (view.key, view.can_vote, view.get_stage(signer), signer.get_ballot());
        let unsigned = others.chain([own]).filter(|&(key, can_vote, stage, ballot)| {
            can_vote && stage < Stage::Signed && ballot >= min_ballot && view.roster.find_voter_by_key(&key).is_some()
        });
        unsigned.count() >= view.roster.get_quorum()
    }

    pub fn assess_need(&self, view: &LocalView, signer: &Signer) -> Need {
        let mut lost = self.collect_resumes(view);
        lost.extend(
            self.find_signed_agreement(view, signer).into_iter().flat_map(|(_, each)| each.cut.resumes.clone()),
        );
        let stages = self.iter_states(view.height).map(|state| (state.key, state.stage));
        let stages = BTreeMap::from_iter(stages.chain([(view.key, view.get_stage(signer))]));
        let keys = view.roster.voters.iter().map(|voter| &voter.key);
        let voting_count = keys.filter(|key| stages.get(key).is_none_or(|&each| each == Stage::Voting)).count();
        if self.has_unsigned_quorum(view, signer, 0) {
            Need::Cancellation
        } else if voting_count >= view.roster.get_quorum() {
            Need::None
        } else if assess_support(view.roster, |key| StoreStatus::from_loss(lost.contains_key(key)))
            == Support::Insufficient
        {
            Need::Unsafe
        } else {
            Need::Renewal
        }
    }

    /// Returns whether this voter may sign `cut`, whose renewal passes through `rosters`. `is_confirmed` is whether its user
    /// has confirmed that cut.
    pub fn check_permission(
        &self,
        view: &LocalView,
        signer: &Signer,
        cut: &Cut,
        rosters: &[Roster],
        is_confirmed: bool,
    ) -> Permission {
        let cut_hash = cut.compute_hash(view.group);
        let is_lost = |key, resume: &Option<_>| resume.is_some() || cut.resumes.contains_key(key);
        let mut contributions = BTreeMap::from_iter(self.iter_states(view.height).map(|state| {
            let is_confirmed = state.confirmation == UserConfirmation::Given;
            (state.key, Contribution::new(cut_hash, is_lost(&state.key, &state.resume), state.claim, is_confirmed))
        }));
        let claim = signer.get_claim(&list_voter_ids(rosters.iter().flat_map(|roster| &roster.voters), &view.key));
        let own = Contribution::new(cut_hash, is_lost(&view.key, &view.resume), claim, is_confirmed);
        contributions.insert(view.key, Contribution { is_committed: true, ..own });
        let assess_contributions = |roster, is_counted: fn(&Contribution) -> bool| {
            assess_support(roster, |key| {
                contributions.get(key).filter(|&each| is_counted(each)).map_or(StoreStatus::Lost, |each| each.status)
            })
        };

        let support = rosters.iter().map(|roster| assess_contributions(roster, |_| true)).min();
        let has_all_answers = view.keys.iter().all(|key| contributions.contains_key(key));
        if support == Some(Support::Ambiguous) && has_all_answers {
            return Permission::Refused;
        }
        if own.status != StoreStatus::Intact {
            let is_supported = |roster| match assess_contributions(roster, |each| each.is_committed) {
                Support::NeedsConfirmation => {
                    assess_contributions(roster, |each| each.is_committed && each.is_confirmed) != Support::Insufficient
                }
                support => support == Support::Sufficient,
            };
            return if rosters.iter().all(is_supported) { Permission::Granted } else { Permission::Deferred };
        }
        // A signature cannot be withdrawn, so an intact store gives it only if the lost ones can follow.
        match support {
            Some(Support::Sufficient) => Permission::Granted,
            Some(Support::NeedsConfirmation) if is_confirmed => Permission::Granted,
            Some(Support::NeedsConfirmation) if has_all_answers => Permission::NeedsConfirmation,
            _ => Permission::Deferred,
        }
    }

    /// Updates the pledge of `signer` for the `held` events. Returns the state to announce, and the agreement to sign.
    pub fn run_step(
        &self,
        view: &LocalView,
        signer: &mut Signer,
        held: Cut,
        sign_digest: impl Fn(&Hash) -> Signature,
    ) -> (VoterState, Option<(Ballot, Agreement)>) {
        let highest_ballot = self.iter_states(view.height).map(|state| state.ballot).max().unwrap_or(0);
        signer.raise_ballot(highest_ballot.min(signer.get_ballot() + MAX_BALLOT_INCREMENT));
        let (need, tips_tag) = (self.assess_need(view, signer), Hash::compute("huddle/tips", &held.tips).truncate());
        if need == Need::Cancellation
            && let Some(ballot) = signer.withdraw_endorsement()
            && self.has_unsigned_quorum(view, signer, ballot)
        {
            signer.release_pledge(|_| true);
        }

        let signed = self.find_signed_agreement(view, signer).map(|(ballot, agreement)| (ballot, agreement.clone()));
        let cut =
            signed.as_ref().map_or(Cut { resumes: self.collect_resumes(view), ..held }, |each| each.1.cut.clone());
        let is_needed = need == Need::Renewal || need == Need::None && view.get_stage(signer) != Stage::Voting;
        // The safety of a renewal does not depend on what the voters that count as lost have signed.
        let is_lost = view.resume.is_some() || cut.resumes.contains_key(&view.key);
        let is_refused = is_needed && !is_lost && view.last_event.is_some_and(|id| cut.excludes_event(id));
        let (mut endorsement, mut agreement) = (None, None);
        if is_needed && !is_refused {
            if !is_lost {
                signer.endorse_cut(&cut);
            }
            let (ballot, hash) = (signer.get_ballot(), cut.compute_hash(view.group));
            endorsement = Some((hash, sign_digest(&hash_endorsement(ballot, hash))));
            let others = self.iter_states(view.height).filter(|state| state.ballot == ballot);
            let endorsements = BTreeMap::from_iter(
                (others.map(|state| (state.key, state.endorsement)).chain([(view.key, endorsement)]))
                    .filter_map(|(key, endorsement)| Some((key, endorsement.filter(|each| each.0 == hash)?.1))),
            );
            let is_endorsed = view.keys.iter().all(|key| endorsements.contains_key(key));
            agreement = (signed.filter(|(signed_ballot, _)| is_lost || *signed_ballot == ballot))
                .or(is_endorsed.then_some((ballot, Agreement { cut, endorsements })));
        }
        let state = VoterState {
            key: view.key,
            height: view.height,
            ballot: signer.get_ballot(),
            stage: view.get_stage(signer),
            can_vote: view.can_vote,
            resume: view.resume.clone(),
            claim: signer.get_claim(&view.voter_ids),
            confirmation: UserConfirmation::None,
            tips_tag,
            endorsement,
            is_waiting_to_sign: false,
            is_refused,
            signatures: Vec::new(),
        };
        (state, agreement)
    }
}

//! Runs a renewal: connects [`Negotiation`] and [`Renewal`] to the link, the signer and the store.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use huddle_ledger::{Cut, Ledger, Renewal, get_max_lost_count};
use huddle_link::{Recipient, TrafficClass};
use huddle_store::Result as StoreResult;
use huddle_types::{Hash, Height, Instant, Operation, PublicKey, Signature, Voter};
use rand::RngExt;

use super::Engine;
use super::start::load_ledger;
use crate::StoreNotice;
use crate::message::Message;
use crate::outbox::ChainHead;
use crate::signer::Pledge;
use crate::signer::negotiation::{Agreement, Announcement, Need, Negotiation};

/// A voter that cannot use its id says so once no block has ended for this long. Usually a quorum replaces the id first.
const BLOCK_TIMEOUT: Duration = Duration::from_secs(2);
/// The interval between a voter's announcements, for each voter of the roster.
const ANNOUNCEMENT_INTERVAL_PER_VOTER: Duration = Duration::from_millis(100);

/// A renewal whose checkpoints this voter has signed.
struct Signing {
    renewal: Renewal,
    digests: Vec<Hash>,
    signatures: BTreeMap<PublicKey, Vec<Signature>>,
}

#[derive(Default)]
pub(super) struct RenewalState {
    negotiation: Negotiation,
    /// The ledger's height, and since when this voter has been without a usable id at that height.
    waiting_since: Option<(Height, Instant)>,
    resume: Option<Operation>,
    signing: Option<Signing>,
    /// The last height at which the announcements left no quorum that could sign events.
    blocked_height: Option<Height>,
    /// This voter's latest announcement, and whether to send it.
    announcement: Option<Announcement>,
    is_announcement_due: bool,
    /// On unicast media, the voters that have yet to get a copy in this pass.
    recipients: Vec<PublicKey>,
    next_step_at: Instant,
}

impl Engine {
    fn list_renewal_keys(&self) -> BTreeSet<PublicKey> {
        self.ledger.iter_renewal_voters().map(|voter| voter.key).collect()
    }

    /// Returns whether the group counts on this key under an id that this store must not use.
    pub(super) fn has_lost_voter_id(&self) -> bool {
        let is_lost = |voter: &Voter| voter.key == self.key && !self.signer.owns_voter_id(voter.id);
        self.has_ledger() && !self.ledger.is_closed() && self.ledger.iter_renewal_voters().any(is_lost)
    }

    pub(super) fn handle_announcement(&mut self, announcement: Announcement) {
        let Announcement { key, agreement, signatures, is_complete } = announcement;
        if let Some(own) = self.renewal.announcement.as_ref().filter(|own| own.is_complete)
            && own.agreement.cut == agreement.cut
        {
            self.renewal.is_announcement_due |= !is_complete;
            return;
        }
        let (keys, digest) = (self.list_renewal_keys(), agreement.cut.compute_hash(self.ledger.group()));
        let verify = |key, digest, signature| self.verifier.verify(key, digest, signature);
        let is_relevant = key != self.key && keys.contains(&key) && keys.contains(&self.key);
        let mut endorsements = agreement.endorsements.iter();
        if !is_relevant || !endorsements.all(|(key, endorsement)| verify(key, &digest, endorsement)) {
            return self.increment_counter("refused_announcements");
        }
        if let Some(signing) = &mut self.renewal.signing
            && signatures.len() == signing.digests.len()
            && signing.digests.iter().zip(&signatures).all(|(digest, signature)| verify(&key, digest, signature))
        {
            signing.signatures.insert(key, signatures);
        }
        self.renewal.negotiation.record_agreement(key, agreement, self.ledger.roster());
    }

    /// Takes the next step of a renewal, if one may be needed. No commit is running.
    pub(super) fn run_renewal(&mut self) -> StoreResult<()> {
        if self.signer.release_pledge(|cut| cut.is_superseded(&self.ledger)) {
            (self.renewal.signing, self.creator.is_rule_stale) = (None, true);
        }
        self.renewal.negotiation.drop_cuts(|cut| cut.is_superseded(&self.ledger));
        let is_lost = self.check_lost_voter_id();
        let is_stopped = is_lost || self.signer.get_pledge().is_some();
        let is_involved = is_stopped || !self.renewal.negotiation.is_empty();
        if !is_involved || !self.check_timer(self.renewal.next_step_at) {
            return Ok(());
        }
        self.renewal.next_step_at = self.now + self.get_announcement_interval();
        self.set_deadline(Some(self.renewal.next_step_at));

        let agreement = match self.signer.get_pledge() {
            Some(Pledge::Signed(agreement)) => Some(agreement.clone()),
            _ => {
                let own = self.endorse_cut(is_lost, is_stopped);
                let agreement = self.renewal.negotiation.find_agreement(own.as_ref(), &self.list_renewal_keys());
                own.into_iter().for_each(|own| self.set_announcement(own, Vec::new()));
                agreement
            }
        };
        let Some(agreement) = agreement else { return Ok(()) };
        if self.renewal.signing.is_none() {
            self.sign_renewal(&agreement)?;
        }
        let Some(signing) = &self.renewal.signing else { return Ok(()) };
        self.set_announcement(agreement, signing.signatures[&self.key].clone());
        self.complete_renewal()
    }

    /// Returns whether nothing can be ordered before a renewal ends, so that a carry request would only delay it.
    pub(super) fn is_renewing(&self) -> bool {
        self.renewal.blocked_height == Some(self.ledger.height())
    }

    fn get_announcement_interval(&self) -> Duration {
        ANNOUNCEMENT_INTERVAL_PER_VOTER * self.ledger.roster().voters.len() as u32
    }

    /// Returns whether this voter cannot use its id, and the group has not replaced it in time.
    fn check_lost_voter_id(&mut self) -> bool {
        let (height, is_lost) = (self.ledger.height(), self.has_lost_voter_id());
        self.renewal.waiting_since.take_if(|(waiting_height, _)| !is_lost || *waiting_height != height);
        if !is_lost {
            self.renewal.resume = None;
            return false;
        }
        let (_, since) = *self.renewal.waiting_since.get_or_insert((height, self.now));
        self.check_timer(since + BLOCK_TIMEOUT)
    }

    /// Returns the present cut with this voter's endorsement, if it should announce one.
    fn endorse_cut(&mut self, is_lost: bool, is_stopped: bool) -> Option<Agreement> {
        let mut cut = Cut::new(&self.ledger, &self.consensus);
        cut.resumes = self.renewal.negotiation.collect_resumes(cut.height);
        if get_max_lost_count(self.ledger.roster()) == 0 || self.has_lost_voter_id() && !is_lost {
            return None;
        }
        if is_lost {
            let resume =
                self.renewal.resume.get_or_insert_with(|| self.ledger.prepare_resume(self.rng.random())).clone();
            self.register_salted_entry(&resume);
            cut.resumes.insert(self.key, resume);
        }
        let own_key = is_stopped.then_some(&self.key);
        let need = self.renewal.negotiation.assess_need(self.ledger.roster(), cut.height, own_key, &cut.resumes);
        self.renewal.blocked_height = (need == Need::Renewal).then_some(cut.height);
        if !is_stopped && need != Need::Renewal {
            return None;
        }
        let other_tips = self.renewal.negotiation.iter_cuts(cut.height).flat_map(|(_, other)| &other.tips);
        for &tip in other_tips.filter(|tip| cut.excludes_event(tip.id)) {
            self.gossip.request_event(self.now, tip);
        }
        if !is_lost {
            if self.has_event_beyond(&cut) {
                return None;
            }
            self.signer.make_pledge(Pledge::Endorsed(cut.clone()));
        }
        let endorsements = [(self.key, self.secret_key.sign(&cut.compute_hash(self.ledger.group())))].into();
        Some(Agreement { cut, endorsements })
    }

    /// A voter may regain its id after it has endorsed a cut that counts it as lost. Its later events then count as lost.
    fn has_event_beyond(&self, cut: &Cut) -> bool {
        !cut.resumes.contains_key(&self.key)
            && self
                .local
                .last_event
                .is_some_and(|event| self.signer.owns_voter_id(event.id.voter) && cut.excludes_event(event.id))
    }

    /// Signs the checkpoints that follow `agreement`, if this node holds its events and every voter has endorsed it.
    fn sign_renewal(&mut self, agreement: &Agreement) -> StoreResult<()> {
        let ledger = load_ledger(&self.store, self.ledger.genesis().clone(), self.verifier.clone())?;
        let journal: Vec<_> = self.store.read_journal()?.collect::<StoreResult<_>>()?;
        let renewal = match Renewal::plan(ledger, journal, &agreement.cut) {
            Ok(renewal) => renewal,
            Err(error) => {
                tracing::debug!(%error, "cannot renew the voter ids");
                agreement.cut.tips.iter().for_each(|&tip| self.gossip.request_event(self.now, tip));
                return Ok(());
            }
        };
        if renewal.keys.iter().all(|key| agreement.endorsements.contains_key(key))
            && renewal.extends_ledger(&self.ledger)
            && !self.has_event_beyond(&agreement.cut)
        {
            let checkpoints = renewal.list_checkpoints().into_iter();
            let digests = Vec::from_iter(checkpoints.map(|checkpoint| checkpoint.compute_hash(self.ledger.group())));
            let signatures = [(self.key, digests.iter().map(|digest| self.secret_key.sign(digest)).collect())].into();
            self.signer.make_pledge(Pledge::Signed(agreement.clone()));
            self.renewal.signing = Some(Signing { renewal, digests, signatures });
        }
        Ok(())
    }

    /// Appends the records of the renewal that this voter has signed, if a sync has brought its result, `restored`. Only
    /// the signers hold those records, and the one that completed the renewal may lose its store again.
    pub(super) fn keep_renewal_records(&mut self, restored: &Ledger) -> StoreResult<()> {
        let is_result =
            |signing: &mut Signing| signing.renewal.list_checkpoints().pop() == restored.get_pending_checkpoint();
        let Some(signing) = self.renewal.signing.take_if(is_result) else { return Ok(()) };
        for (ledger, outcome) in signing.renewal.into_blocks(&self.ledger, &BTreeMap::new()) {
            self.ledger = ledger;
            self.store.append_records(&self.ledger, &outcome.records)?;
            self.process_new_records(outcome.records)?;
        }
        Ok(())
    }

    /// Returns the head that this account's entries have after the renewal that this voter has signed.
    pub(super) fn find_renewed_head(&self) -> Option<ChainHead> {
        Some(ChainHead::from_account(self.renewal.signing.as_ref()?.renewal.get_last_ledger().find_account(&self.key)))
    }

    fn set_announcement(&mut self, agreement: Agreement, signatures: Vec<Signature>) {
        self.renewal.announcement = Some(Announcement { key: self.key, agreement, signatures, is_complete: false });
        self.renewal.is_announcement_due = true;
        self.creator.is_rule_stale = true;
        if self.signer.has_changes() {
            self.report.request_sync(self.now);
        }
    }

    /// Applies the renewal once every voter has signed it.
    fn complete_renewal(&mut self) -> StoreResult<()> {
        let is_signed =
            |signing: &mut Signing| signing.renewal.keys.iter().all(|key| signing.signatures.contains_key(key));
        let Some(Signing { renewal, signatures, .. }) = self.renewal.signing.take_if(is_signed) else { return Ok(()) };
        tracing::info!(height = self.ledger.height(), "all voters have signed the renewal of their ids");
        self.increment_counter("renewals");
        for (ledger, outcome) in renewal.into_blocks(&self.ledger, &signatures) {
            self.ledger = ledger;
            self.store.save_block(&self.ledger, &outcome, Vec::new)?;
            self.process_new_records(outcome.records)?;
        }
        // Every node continues from the stored bytes, however it got them.
        self.ledger = load_ledger(&self.store, self.ledger.genesis().clone(), self.verifier.clone())?;
        self.renewal.announcement.iter_mut().for_each(|announcement| announcement.is_complete = true);
        self.signer.release_pledge(|_| true);
        self.save_local_state();
        self.progress.record_ordered(self.now);
        self.report.request_sync(self.now);
        self.replay_journal()
    }

    pub(super) fn send_announcement(&mut self) {
        let is_due = self.renewal.is_announcement_due || !self.renewal.recipients.is_empty();
        let announcement = self.renewal.announcement.as_ref().filter(|_| is_due && !self.signer.has_changes());
        let Some(announcement) = announcement.cloned() else { return };
        // Each step of a running renewal sends once. Answers after it are limited to the same rate.
        if self.renewal.recipients.is_empty() {
            if announcement.is_complete {
                if !self.check_timer(self.renewal.next_step_at) {
                    return;
                }
                self.renewal.next_step_at = self.now + self.get_announcement_interval();
            }
            self.renewal.is_announcement_due = false;
            if self.link.is_broadcast() {
                return self.send_message(Recipient::All, &Message::Renewal(Box::new(announcement)));
            }
            // A message to all would be relayed to each voter several times.
            self.renewal.recipients = self.list_renewal_keys().into_iter().filter(|key| *key != self.key).collect();
        }
        // A copy is built only when it is granted, because the link drops messages that have waited for long.
        // Each step queues one anyway, or the queued sync requests would take every grant.
        while !self.renewal.recipients.is_empty()
            && (std::mem::take(&mut self.renewal.is_announcement_due)
                || self.check_timer(self.link.get_grant_time(TrafficClass::Message)))
            && let Some(key) = self.renewal.recipients.pop()
        {
            let mut copy = Box::new(announcement.clone());
            if self.renewal.signing.as_ref().is_some_and(|signing| signing.signatures.contains_key(&key)) {
                copy.agreement.endorsements.retain(|endorser, _| *endorser == self.key);
            }
            self.send_message(Recipient::Member((&key).into()), &Message::Renewal(copy));
        }
    }

    /// Says why this node or its group waits, if a lost or restored store is the cause.
    pub(super) fn build_store_notice(&self) -> Option<StoreNotice> {
        let (roster, height) = (self.ledger.roster(), self.ledger.height());
        let mut lost = self.renewal.negotiation.collect_resumes(height);
        let is_lost = self.has_lost_voter_id();
        lost.extend(is_lost.then(|| (self.key, self.ledger.prepare_resume(Default::default()))));
        let own_key = (is_lost || self.signer.get_pledge().is_some()).then_some(&self.key);
        let list_names = |is_listed: &dyn Fn(&PublicKey) -> bool| {
            let accounts = self.list_renewal_keys().into_iter().filter(is_listed);
            let names = accounts.filter_map(|key| self.ledger.find_account(&key));
            Vec::from_iter(names.map(|account| format!("{} (account {})", account.name, account.id.0))).join(", ")
        };
        let lost_names = list_names(&|key| lost.contains_key(key));
        let (code, message) = match self.renewal.negotiation.assess_need(roster, height, own_key, &lost) {
            _ if self.ledger.is_closed() || !self.has_ledger() => return None,
            Need::Unsafe => (
                "too_few_intact_voters",
                format!(
                    "The stores of {lost_names} were lost or restored, and too few other voters can vouch for them. \
                     Unless members with a later roster come into range, export a statement and open a new group."
                ),
            ),
            Need::Renewal => {
                let answered = BTreeSet::from_iter(self.renewal.negotiation.iter_cuts(height).map(|(key, _)| key));
                let missing = list_names(&|key| *key != self.key && !answered.contains(key));
                let ending =
                    if missing.is_empty() { "All have answered".into() } else { format!("Missing: {missing}") };
                (
                    "renewal_needs_all_voters",
                    format!("The stores of {lost_names} were lost or restored. Recovery needs every voter. {ending}."),
                )
            }
            Need::None
                if !lost.is_empty() || self.signer.is_restored && !self.signer.is_verified() && !self.is_current() =>
            {
                let subject = if is_lost || lost.is_empty() { "this device" } else { &lost_names };
                (
                    "store_unverified",
                    format!(
                        "The store of {subject} was lost or restored. It has no vote until a quorum has vouched for it."
                    ),
                )
            }
            Need::None => return None,
        };
        Some(StoreNotice { code: code.to_owned(), message })
    }
}

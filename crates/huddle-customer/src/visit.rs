//! A customer's side of its exchange with one stall.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::num::NonZeroU64;
use std::sync::Arc;
use std::time::Duration;

use huddle_link::{CustomerInput, CustomerLink, LinkError};
use huddle_types::{
    Destination, GroupId, Hash, Instant, Medium, PaymentSource, PeerId, PublicKey, PurchaseId, PurchaseTerms,
    Rejection, ResultShare, SaleId, SaleReceipt, SaleRequest, SaleResult, SecretKey, Signature, SourceStatus,
    StallCode, TicketRevocation, Transmit, Verifier, codec,
};
use rand::rngs::ChaCha20Rng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use crate::frame::{Frame, Nonce, Open, Part, Query, Service, SourceQuery, Subject};
use crate::inquiry::{Inquiry, Question};
use crate::presence::{PRESENCE_TIMEOUT, Presence, StallState};
use crate::roster::{RosterProof, TrustedRoster};
use crate::roster_pages::PartialProofs;
use crate::seal::Session;

/// Just exceeds the round trip of a radio with 70 ms of latency. An earlier retry would double the answers.
const RETRY_INTERVAL: Duration = Duration::from_millis(150);
/// A request's first carrier may miss it, and the second waits for one more link delay.
const ACKNOWLEDGEMENT_TIMEOUT: Duration = Duration::from_millis(250);
/// At 20% loss each way and 10% collisions, one exchange in a hundred needs more attempts. Later ones back off.
const PROMPT_ATTEMPT_COUNT: u32 = 6;
/// The same while the channel is beyond its target, unless a share has arrived. Most of that purchase's airtime is spent.
const LOADED_PROMPT_ATTEMPT_COUNT: u32 = 2;
/// The voters' shares of one result follow each other within about this part of the expected wait.
const SHARE_SPREAD_DIVISOR: u32 = 5;
/// A query costs more airtime than a request, so a payer that still awaits a result collects requests for this long.
const BATCH_INTERVAL: Duration = Duration::from_millis(250);
/// After this many queries with the whole key, a voter has missed all of them once in a hundred sessions.
const KEYED_QUERY_COUNT: u32 = 3;
const MAX_RETRY_INTERVAL: Duration = Duration::from_secs(4);
/// Retries stop once the deadline has passed and the stall has been silent for this long.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(10);
/// A withheld request is sent this long after its deadline, which covers the rounding of two clock readings.
const LAPSE_MARGIN_S: u32 = 2;
/// No further part is added to a query of this size, so that it mostly takes one datagram.
const FULL_QUERY_BYTES: usize = 1000;
/// This many new requests wait for no further one.
const FULL_QUERY_REQUEST_COUNT: usize = 6;
/// With this many unanswered, further purchases stay unsigned.
const MAX_INQUIRY_COUNT: usize = 64;
/// How many of the latest blocks accompany a request.
const MAX_REVOCATION_COUNT: usize = 4;
/// An event that holds a request has two signatures and a ticket's key. An idle voter's summaries are much shorter.
const MIN_CARRYING_EVENT_BYTES: usize = 2 * size_of::<Signature>() + size_of::<PublicKey>();
/// A customer measures no loss. The repair symbols of a fragmented query assume this much delivery.
const ASSUMED_DELIVERY_RATIO: f64 = 0.8;

/// The parameters of a [`Visit`].
#[derive(Clone)]
pub struct VisitConfig {
    /// The stall's code.
    pub code: StallCode,
    /// The last [`Output::Roster`] for this stall, if any.
    pub roster: Option<TrustedRoster>,
    /// The blocks of the tickets that this device has replaced. They accompany the first applied purchase.
    pub revocations: Vec<TicketRevocation>,
    /// How datagrams reach the staff.
    pub medium: Medium,
    /// The size of the largest datagram that the transport carries.
    pub max_payload_bytes: usize,
    /// Seeds the ephemeral keys. It must come from a cryptographic random number generator, and never repeat.
    pub seed: [u8; 32],
    /// Checks signatures.
    pub verifier: Arc<dyn Verifier>,
}

/// Why a [`Visit`] cannot start.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum VisitError {
    /// The code does not verify.
    #[error("the stall's code is not signed by its vendor, or has invalid parameters")]
    InvalidCode,
    /// `max_payload_bytes` is too small.
    #[error(transparent)]
    Link(#[from] LinkError),
}

/// What a quorum of the stall has told this device.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Output {
    /// A later roster. Store it no later than the outputs that follow.
    Roster(TrustedRoster),
    /// The result of a request. Store `receipt` and return any value in one transaction, and only then show `result`.
    Answered {
        /// The request's id.
        id: SaleId,
        /// Its result. After [`Visit::query_refunds`], the refunded amount can be below one that was stored earlier.
        result: SaleResult,
        /// The proof, which the caller [endorses](SaleReceipt::endorse).
        receipt: Box<SaleReceipt>,
    },
    /// The answer to [`Visit::query_source`].
    SourceStatus {
        /// The ticket or top-up.
        source: PaymentSource,
        /// What the stall has recorded of it.
        status: SourceStatus,
    },
    /// The answer to [`Visit::query_purchase`].
    PurchaseStatus {
        /// The purchase's id.
        id: PurchaseId,
        /// The result of its first request, if one has a record so far.
        result: Option<SaleResult>,
    },
    /// The stall is silent, and its staff offer this verified stall of the same vendor for the unsigned purchases.
    Redirect(Box<StallCode>),
    /// The answer to [`Visit::query_account`].
    AccountStatus {
        /// Whether the key has had an account, or the vendor has a stall beside this one.
        has_account: bool,
    },
}

/// A device's exchange with one stall. It holds nothing that must survive a crash.
///
/// 1. Call [`set_waiting`](Self::set_waiting) while a purchase is unsigned. It can be withdrawn, and holds no value.
/// 2. Once [`get_stall_state`](Self::get_stall_state) is [`StallState::Available`], sign it. Commit the request together with
///    its ticket offsets, and only then call [`submit_request`](Self::submit_request).
/// 3. Its outcome is unknown until [`Output::Answered`]. After a restart, call [`resume_request`](Self::resume_request).
///
/// After any call that takes `now`, drain [`poll_output`](Self::poll_output) and [`poll_transmit`](Self::poll_transmit),
/// and call the latter again at [`poll_timeout`](Self::poll_timeout). A visit that [is idle](Self::is_idle) sends nothing and
/// has no timeout. It can be dropped, but one that keeps receiving saves the next purchase a round trip and a roster.
pub struct Visit {
    code: StallCode,
    group: GroupId,
    medium: Medium,
    verifier: Arc<dyn Verifier>,
    rng: ChaCha20Rng,
    link: CustomerLink,
    session: Session,
    /// The number of queries in `session`, and the time of the last.
    query_count: u32,
    queried_at: Instant,
    /// When the last answer came, or the oldest inquiry began if that is later.
    answered_at: Instant,
    roster: Option<TrustedRoster>,
    partial_proofs: PartialProofs,
    revocations: Vec<TicketRevocation>,
    /// The tickets whose revocations are or were in `revocations`.
    revoked_keys: BTreeSet<PublicKey>,
    presence: Presence,
    /// While a purchase is unsigned: the earliest time for the next `Hello`, and how many are unanswered.
    hello: Option<(Instant, u32)>,
    inquiries: BTreeMap<Subject, Inquiry>,
    /// The last nonce that an inquiry was given. It starts at a random value, so that it differs from those of earlier visits.
    last_nonce: u32,
    /// The sources with an applied purchase here, whose grants the stall therefore has.
    known_sources: BTreeSet<PaymentSource>,
    /// The address of each voter that has sent an [`Open`] or a share.
    voter_peers: BTreeMap<u8, PeerId>,
    /// When the stall last answered, or the caller last asked.
    active_at: Instant,
    outputs: VecDeque<Output>,
    transmits: VecDeque<Transmit>,
}

fn advance_nonce(last_nonce: &mut u32) -> Nonce {
    *last_nonce = last_nonce.wrapping_add(1);
    last_nonce.to_le_bytes()
}

impl Visit {
    /// Creates an idle visit.
    pub fn new(config: VisitConfig) -> Result<Self, VisitError> {
        let VisitConfig { code, roster, revocations, medium, max_payload_bytes, seed, verifier } = config;
        let (group, mut rng) = (code.genesis.compute_group_id(), ChaCha20Rng::from_seed(seed));
        let session = Session::initiate(&code.exchange_key, rng.random()).filter(|_| code.verify(&*verifier));
        let mut visit = Self {
            session: session.ok_or(VisitError::InvalidCode)?,
            link: CustomerLink::new(&group, max_payload_bytes, rng.random())?,
            roster: TrustedRoster::select_initial(&code, roster),
            partial_proofs: PartialProofs::default(),
            query_count: 0,
            queried_at: Instant::default(),
            answered_at: Instant::default(),
            presence: Presence::default(),
            hello: None,
            inquiries: BTreeMap::new(),
            last_nonce: u32::from_le_bytes(Hash::compute("huddle/refresh-nonce", &seed).truncate()),
            known_sources: BTreeSet::new(),
            voter_peers: BTreeMap::new(),
            active_at: Instant::default(),
            outputs: VecDeque::new(),
            transmits: VecDeque::new(),
            code,
            group,
            revoked_keys: revocations.iter().map(|revocation| revocation.key).collect(),
            revocations,
            medium,
            verifier,
            rng,
        };
        if visit.roster.is_none() {
            visit.handle_roster_proof(RosterProof { chain: visit.code.chain.clone(), link: None });
        }
        Ok(visit)
    }

    /// Sets the channel's bitrate, by which the retries back off. Without it they assume 1 Mbit/s.
    pub fn set_bitrate(&mut self, bitrate_bps: NonZeroU64) {
        self.link.set_bitrate(bitrate_bps);
    }

    /// Returns the stall's code.
    pub fn get_code(&self) -> &StallCode {
        &self.code
    }

    /// Sets whether an unsigned purchase waits for the stall. The visit then looks for a quorum until it is unset.
    pub fn set_waiting(&mut self, now: Instant, is_waiting: bool) {
        if is_waiting && self.is_idle() && self.get_stall_state(now) == StallState::Unheard {
            // Bystanders must not be able to link the purchases of one visit by their key.
            self.session =
                Session::initiate(&self.code.exchange_key, self.rng.random()).expect("`new` checked the key");
            self.query_count = 0;
        }
        self.hello = is_waiting.then(|| self.hello.unwrap_or((now, 0)));
    }

    /// Has the next requests carry those of `revocations` that this visit has not been given before.
    pub fn add_revocations(&mut self, revocations: impl IntoIterator<Item = TicketRevocation>) {
        self.revocations.extend(revocations.into_iter().filter(|revocation| self.revoked_keys.insert(revocation.key)));
    }

    /// Returns whether so many `Hello`s in a row are unanswered that loss hardly explains it.
    pub fn is_stall_silent(&self, now: Instant) -> bool {
        self.hello.is_some_and(|(_, attempt_count)| attempt_count > PROMPT_ATTEMPT_COUNT)
            && self.get_stall_state(now) == StallState::Unheard
    }

    /// Returns whether a purchase may be signed at `now`. Only [`handle_datagram`](Self::handle_datagram) makes it so.
    pub fn get_stall_state(&self, now: Instant) -> StallState {
        match self.presence.get_state(now) {
            StallState::Available { .. } if self.inquiries.len() >= MAX_INQUIRY_COUNT => StallState::Overloaded,
            state => state,
        }
    }

    /// Sends `request`, which was just signed and **is durable**, until it is answered.
    pub fn submit_request(&mut self, now: Instant, request: SaleRequest) {
        self.add_inquiry(now, Question::from_request(&self.group, request), true);
    }

    /// Asks for the result of a stored `request`, and sends it if the stall has none.
    pub fn resume_request(&mut self, now: Instant, request: SaleRequest) {
        self.add_inquiry(now, Question::from_request(&self.group, request), false);
    }

    /// Sets whether the customer has given up the request `id`, by a timeout or to pay elsewhere. The visit then only asks for
    /// its result, and sends it once the stall must reject it.
    pub fn set_withheld(&mut self, id: SaleId, is_withheld: bool) {
        self.inquiries.entry(Subject::Sale(id)).and_modify(|inquiry| inquiry.is_withheld = is_withheld);
    }

    /// Asks for the refunds of the applied `request`. Its deadline does not prolong the retries.
    pub fn query_refunds(&mut self, now: Instant, request: SaleRequest) {
        self.add_refresh(now, Question::from_request(&self.group, request)).has_result = true;
    }

    /// Asks what the stall has recorded of `source`, whose secret key is `key`. If `net_drawn` is below the device's own
    /// sum, a sale was refunded.
    pub fn query_source(&mut self, now: Instant, source: PaymentSource, key: &SecretKey) {
        self.add_refresh(now, Question::Source(SourceQuery::sign(&self.group, source, key)));
    }

    /// Like [`Self::query_source`], for a new top-up. With the answer, [`Self::is_dissolved`] tells whether it can be spent.
    pub fn query_new_source(&mut self, now: Instant, source: PaymentSource, key: &SecretKey) {
        self.add_refresh(now, Question::Source(SourceQuery::sign(&self.group, source, key))).needs_presence = true;
    }

    /// Returns whether the stall had dissolved when it was last heard.
    pub fn is_dissolved(&self) -> bool {
        self.presence.is_dissolved()
    }

    /// Asks whether any device of the customer's key has a result for the purchase `id`.
    pub fn query_purchase(&mut self, now: Instant, id: PurchaseId) {
        self.add_refresh(now, Question::Purchase(id));
    }

    /// Asks whether the customer's `key` has joined the stall, and so may have paid it as a member.
    pub fn query_account(&mut self, now: Instant, key: PublicKey) {
        self.add_refresh(now, Question::Account(key));
    }

    fn add_inquiry(&mut self, now: Instant, question: Question, should_send_request: bool) -> &mut Inquiry {
        self.active_at = now;
        if self.inquiries.is_empty() {
            self.answered_at = now;
        }
        self.inquiries.entry(question.get_subject()).or_insert(Inquiry::new(now, question, should_send_request))
    }

    /// Asks `question`, whose answer can change, unless it is outstanding.
    fn add_refresh(&mut self, now: Instant, question: Question) -> &mut Inquiry {
        let nonce = advance_nonce(&mut self.last_nonce);
        let inquiry = self.add_inquiry(now, question, false);
        inquiry.nonce.get_or_insert(nonce);
        inquiry
    }

    /// Retries everything at once and without backoff, because the user has scanned the code again or the device has woken.
    /// An answer that can change then counts only if the stall has read it after this call.
    pub fn restart_retries(&mut self, now: Instant) {
        (self.active_at, self.answered_at, self.hello) = (now, now, self.hello.map(|_| (now, 0)));
        self.inquiries.values_mut().for_each(|inquiry| (inquiry.due_at, inquiry.attempt_count) = (Some(now), 0));
        for inquiry in self.inquiries.values_mut().filter(|inquiry| inquiry.nonce.is_some()) {
            inquiry.set_nonce(advance_nonce(&mut self.last_nonce));
        }
    }

    /// Repeats the polls for first results and new top-ups whose retries have stopped. They stop again unless the stall answers.
    pub fn repeat_stopped_polls(&mut self, now: Instant) {
        self.active_at = self.active_at.max(now.saturating_sub(SILENCE_TIMEOUT - MAX_RETRY_INTERVAL));
        for inquiry in self.inquiries.values_mut().filter(|inquiry| inquiry.nonce.is_none() || inquiry.needs_presence) {
            inquiry.due_at.get_or_insert(now);
        }
    }

    /// Returns whether no purchase waits and nothing is unanswered.
    pub fn is_idle(&self) -> bool {
        self.hello.is_none() && self.inquiries.is_empty()
    }

    /// Processes a datagram, and returns whether it is this stall's. Pass every datagram that the device hears.
    pub fn handle_datagram(&mut self, now: Instant, peer: PeerId, datagram: &[u8]) -> bool {
        match self.link.handle_datagram(now, peer, datagram) {
            CustomerInput::Foreign => {
                if datagram.len() >= MIN_CARRYING_EVENT_BYTES {
                    self.handle_voter_traffic(peer);
                }
                return false;
            }
            CustomerInput::Incomplete => {}
            CustomerInput::Frame(frame) => match codec::decode(&frame) {
                Ok(Frame::Open { ciphertexts, roster }) if !self.is_idle() => {
                    roster.into_iter().for_each(|proof| self.handle_roster_proof(proof));
                    let open = ciphertexts.iter().rev().find_map(|ciphertext| self.session.unseal_open(ciphertext));
                    open.into_iter().for_each(|open| self.handle_open(now, peer, open));
                }
                Ok(Frame::RosterPage(page)) if !self.is_idle() => {
                    self.partial_proofs.insert_page(page).into_iter().for_each(|proof| self.handle_roster_proof(proof));
                }
                Ok(Frame::Redirect(code)) => self.handle_redirect(now, code),
                Ok(Frame::Share(share)) => self.handle_share(now, peer, &share),
                _ => {}
            },
        }
        true
    }

    /// A customer cannot read events. But idle voters are silent, so their traffic suggests that a request has arrived.
    fn handle_voter_traffic(&mut self, peer: PeerId) {
        if self.presence.has_several_voters() && self.voter_peers.values().any(|&voter| voter == peer) {
            let wait = self.limit_wait(self.presence.get_expected_wait());
            for inquiry in self.inquiries.values_mut() {
                if let Some(sent_at) = inquiry.unacknowledged_since.take() {
                    (inquiry.due_at, inquiry.should_send_request) = (inquiry.due_at.max(Some(sent_at + wait)), false);
                }
            }
        }
    }

    /// Anyone can replay a redirect, so a till that answers the first `Hello` prevails.
    fn handle_redirect(&mut self, now: Instant, code: Box<StallCode>) {
        if self.hello.is_some_and(|(_, attempt_count)| attempt_count > 1)
            && self.get_stall_state(now) == StallState::Unheard
            && code.has_same_vendor(&self.code)
            && code.genesis != self.code.genesis
            && code.verify(&*self.verifier)
        {
            self.outputs.push_back(Output::Redirect(code));
        }
    }

    fn handle_open(&mut self, now: Instant, peer: PeerId, open: Open) {
        self.voter_peers.insert(open.voter_index, peer);
        let is_acknowledgement = self.presence.is_current_round(open.round) && open.unknown_sales.is_empty();
        let was_unheard = self.get_stall_state(now) == StallState::Unheard;
        let is_new_voter = self.presence.is_current_round(open.round) && !self.presence.has_open(open.voter_index);
        // At the slowest retries, loss can keep a quorum from answering in one round for longer than the silence timeout.
        self.active_at = now;
        if self.presence.handle_open(now, &open) {
            self.hello = self.hello.map(|_| (now, 0));
        }
        if is_acknowledgement {
            self.handle_voter_traffic(peer);
        }
        if open.service == Service::Overloaded {
            let due_at = now + self.presence.get_expected_wait().mul_f64(self.rng.random_range(0.5..1.0));
            self.hello = self.hello.map(|(time, attempt_count)| (time.max(due_at), attempt_count));
        }
        let is_present = self.get_stall_state(now) != StallState::Unheard;
        for inquiry in self.inquiries.values_mut().filter(|inquiry| !inquiry.has_shares()) {
            if inquiry.needs_presence && was_unheard && is_present {
                inquiry.due_at = Some(now);
            }
            let Subject::Sale(id) = inquiry.question.get_subject() else { continue };
            if open.unknown_sales.contains(&id.into()) {
                inquiry.unaware_voters.insert(open.voter_index);
            }
            // One voter in five misses a request that another one carries.
            let is_lost = inquiry.unaware_voters.len() >= usize::from(open.voter_count).min(2);
            let is_news = is_lost && !inquiry.should_send_request;
            inquiry.should_send_request |= is_news;
            if is_present && (is_news || was_unheard && inquiry.should_send_request) {
                inquiry.due_at = Some(now);
            } else if !is_present && is_new_voter && inquiry.should_send_request && !open.unknown_sales.is_empty() {
                // The slowest retries are a round apart, and a quorum must answer within one.
                inquiry.due_at = inquiry.due_at.min(Some(now + RETRY_INTERVAL));
            }
        }
    }

    fn handle_share(&mut self, now: Instant, peer: PeerId, share: &ResultShare) {
        self.handle_voter_traffic(peer);
        let is_answered = |(subject, inquiry): (&Subject, &Inquiry)| inquiry.is_answered_by(share).then_some(*subject);
        let subjects = Vec::from_iter(self.inquiries.iter().filter_map(is_answered));
        let has_stopped = self.inquiries.values().any(|inquiry| inquiry.due_at.is_none());
        if subjects.is_empty() && !has_stopped && !self.presence.is_confirmed_by(now, share) {
            return;
        }
        let is_verified =
            self.roster.as_ref().is_some_and(|roster| share.verify(&self.group, roster.get_voters(), &*self.verifier));
        if is_verified {
            self.presence.handle_share(now, share);
            self.voter_peers.insert(share.signer_index, peer);
        }
        // The stall is in range again. A forged share only prolongs the slowest retries.
        self.active_at = now;
        self.inquiries.values_mut().for_each(|inquiry| inquiry.due_at = inquiry.due_at.or(Some(now)));
        // The other voters store the result at about the same time.
        let spread = RETRY_INTERVAL.max(self.presence.get_expected_wait() / SHARE_SPREAD_DIVISOR);
        for subject in &subjects {
            let inquiry = self.inquiries.get_mut(subject).expect("the subject is a key of inquiries");
            let is_first = !inquiry.has_shares();
            inquiry.insert_share(share, is_verified);
            if is_first {
                let poll_at = now + inquiry.limit_poll_interval(spread);
                (inquiry.due_at, inquiry.unacknowledged_since, inquiry.attempt_count) = (Some(poll_at), None, 1);
                inquiry.submitted_at.into_iter().for_each(|time| self.presence.record_wait(now - time));
            }
        }
        if is_verified && !subjects.is_empty() {
            self.answered_at = now;
        }
        self.finish_inquiries(subjects);
    }

    fn handle_roster_proof(&mut self, proof: RosterProof) {
        let (group, verifier) = (&self.group, &*self.verifier);
        let Some(roster) = TrustedRoster::verify_proof(&self.code, group, self.roster.as_ref(), proof, verifier) else {
            return;
        };
        for inquiry in self.inquiries.values_mut() {
            inquiry.handle_new_roster(|share| share.verify(group, roster.get_voters(), verifier));
        }
        self.outputs.push_back(Output::Roster(roster.clone()));
        self.roster = Some(roster);
        self.finish_inquiries(self.inquiries.keys().copied().collect());
    }

    /// Reports those of `subjects` that a quorum has answered.
    fn finish_inquiries(&mut self, subjects: Vec<Subject>) {
        let Some(roster) = &self.roster else { return };
        for subject in subjects {
            let Some(output) = self.inquiries[&subject].find_output(&self.code, roster) else { continue };
            let inquiry = self.inquiries.remove(&subject).expect("the subject is a key of inquiries");
            if let Output::Answered { result: SaleResult::Applied { .. }, receipt, .. } = &output {
                self.known_sources.extend(receipt.request.terms.draws.iter().map(|draw| draw.source));
                self.revocations.retain(|_| inquiry.submitted_at.is_none());
            }
            if let Output::Answered { result: SaleResult::Rejected { reason: Rejection::Lapsed, .. }, .. } = &output {
                self.presence.expire_confirmation();
            }
            self.outputs.push_back(output);
        }
    }

    /// Returns the next answer.
    pub fn poll_output(&mut self) -> Option<Output> {
        self.outputs.pop_front()
    }

    /// Returns the next datagram to send. On unicast media its receivers are the addresses in the stall's code.
    pub fn poll_transmit(&mut self, now: Instant) -> Option<Transmit> {
        if self.transmits.is_empty() && self.poll_timeout().is_some_and(|time| time <= now) {
            self.send_query(now);
        }
        self.transmits.pop_front()
    }

    /// Returns when to call [`poll_transmit`](Self::poll_transmit).
    pub fn poll_timeout(&self) -> Option<Instant> {
        let due_at = self.inquiries.values().filter_map(|inquiry| inquiry.due_at).chain(self.get_hello_time()).min()?;
        let requests = || self.inquiries.values().filter(|inquiry| inquiry.question.get_request().is_some());
        let is_full = requests().filter(|inquiry| inquiry.attempt_count == 0).count() >= FULL_QUERY_REQUEST_COUNT;
        // However many requests a payer has, its queries slow down with the time for which none was answered.
        let interval = ((self.queried_at - self.answered_at) / 2).clamp(BATCH_INTERVAL, MAX_RETRY_INTERVAL);
        let is_paced = requests().count() + usize::from(self.hello.is_some()) > 1 && !is_full;
        let mut paced_at = self.queried_at + interval;
        // A request is sent only while the stall is present, so pacing must not outlast an answer to the last query.
        let expiry = self.presence.get_expiry();
        if expiry >= self.queried_at + PRESENCE_TIMEOUT
            && requests().any(|inquiry| inquiry.should_send_request && !inquiry.has_shares())
        {
            paced_at = paced_at.min(expiry.saturating_sub(PRESENCE_TIMEOUT / 2));
        }
        Some(if is_paced { due_at.max(paced_at) } else { due_at })
    }

    fn count_trusted_voters(&self) -> Option<usize> {
        self.roster.as_ref().map(|roster| roster.get_voters().as_slice().len())
    }

    /// Shortens the `wait` before a poll while this device still trusts only the founder of a stall of several voters. Each
    /// query asks for the roster, which should arrive before the shares.
    fn limit_wait(&self, wait: Duration) -> Duration {
        let lacks_roster = self.presence.has_several_voters() && self.count_trusted_voters() <= Some(1);
        if lacks_roster { wait.min(ACKNOWLEDGEMENT_TIMEOUT) } else { wait }
    }

    fn get_hello_time(&self) -> Option<Instant> {
        self.hello.map(|(time, _)| time.max(self.presence.get_expiry()))
    }

    fn draw_retry_interval(&mut self, now: Instant, base: Duration, attempt_count: u32, is_ordered: bool) -> Duration {
        let load_factor = self.link.get_backoff_factor(now);
        let base = base.max(RETRY_INTERVAL).mul_f64(load_factor);
        let prompt_count =
            if load_factor > 1.0 && !is_ordered { LOADED_PROMPT_ATTEMPT_COUNT } else { PROMPT_ATTEMPT_COUNT };
        let backoff = 1 << attempt_count.saturating_sub(prompt_count).min(u8::BITS);
        // Attempts that were prompt before the load rose must not all count at once.
        let max_interval = base.max(2 * (now - self.queried_at)).min(MAX_RETRY_INTERVAL);
        (base * backoff).min(max_interval).mul_f64(self.rng.random_range(1.0..1.1))
    }

    /// Sends everything that is due in one query.
    fn send_query(&mut self, now: Instant) {
        let mut parts = Vec::new();
        let attempt_counts = self.inquiries.values().map(|inquiry| inquiry.attempt_count);
        let attempt_count = attempt_counts.chain(self.hello.map(|(_, count)| count)).min().unwrap_or(0);
        let is_repeated = (1..PROMPT_ATTEMPT_COUNT).contains(&attempt_count);
        if let Some((_, attempt_count)) = self.hello.filter(|_| self.get_hello_time() <= Some(now)) {
            let due_at = now + self.draw_retry_interval(now, RETRY_INTERVAL, attempt_count + 1, false);
            self.hello = Some((due_at, attempt_count.saturating_add(1)));
            parts.push(Part::Hello);
        }
        // A request that waits for its batch joins any query.
        let is_due = |inquiry: &Inquiry| inquiry.attempt_count == 0 || inquiry.due_at.is_some_and(|time| time <= now);
        let due = self.inquiries.iter().filter(|(_, inquiry)| is_due(inquiry));
        let due = BTreeSet::from_iter(due.map(|(subject, inquiry)| (inquiry.due_at, *subject)));
        let is_retry = !parts.is_empty()
            || due.iter().any(|(_, subject)| {
                self.inquiries[subject].attempt_count > u32::from(self.inquiries[subject].has_shares())
            });
        for (_, subject) in due {
            if codec::get_encoded_size(&parts) < FULL_QUERY_BYTES && parts.len() < Query::MAX_PARTS / 2 {
                parts.extend(self.build_part(now, subject));
            }
        }
        if parts.iter().any(|part| matches!(part, Part::Request { .. })) {
            let revocations = self.revocations.iter().rev().take(MAX_REVOCATION_COUNT);
            parts.splice(..0, revocations.cloned().map(Part::Revocation));
        }
        if parts.is_empty() {
            return;
        }
        let (round, opened) = self.presence.prepare_round(now);
        let is_present = self.get_stall_state(now) != StallState::Unheard;
        let heard_voter = self.presence.list_heard_voters(now).choose(&mut self.rng).copied();
        let query = Query {
            first_voter: heard_voter.filter(|_| is_present).unwrap_or_else(|| self.rng.random()),
            roster: self.roster.as_ref().map(|roster| roster.get_voters().compute_digest().into()),
            trusted_epoch: self.roster.as_ref().map_or(self.code.epoch, TrustedRoster::get_epoch),
            round,
            opened,
            parts,
        };
        let frame = codec::encode(&self.session.seal_query(&query, self.query_count >= KEYED_QUERY_COUNT && !is_retry));
        (self.query_count, self.queried_at) = (self.query_count.saturating_add(1), now);
        // No other voter makes up for what a sole till misses, and a few more round trips would exceed a second.
        let is_sole_till = self.count_trusted_voters() == Some(1) && !self.presence.has_several_voters();
        let is_copied = is_sole_till && is_repeated && self.link.get_backoff_factor(now) <= 1.0;
        let mut seal_frame = || self.link.seal_frame(&frame, ASSUMED_DELIVERY_RATIO).expect("a query is bounded");
        let datagrams = [seal_frame(), if is_copied { seal_frame() } else { Vec::new() }].concat();
        self.transmits
            .extend(datagrams.into_iter().map(|payload| Transmit { destination: Destination::Broadcast, payload }));
    }

    /// Returns the request or the poll for `subject`, and schedules its retry. Returns `None` if the retries stop.
    fn build_part(&mut self, now: Instant, subject: Subject) -> Option<Part> {
        let (clock_s, wait) = (self.presence.get_clock_s(now), self.presence.get_expected_wait());
        let is_present = self.get_stall_state(now) != StallState::Unheard;
        let inquiry = &self.inquiries[&subject];
        let (request, attempt_count) = (inquiry.question.get_request(), inquiry.attempt_count.saturating_add(1));
        let remaining_s =
            request.zip(clock_s).and_then(|(request, clock_s)| request.terms.deadline_s.checked_sub(clock_s));
        let is_stopped = (remaining_s.is_none() || inquiry.has_result) && now - self.active_at >= SILENCE_TIMEOUT;
        let has_lapsed = |request: &SaleRequest| {
            is_present && clock_s > Some(request.terms.deadline_s.saturating_add(LAPSE_MARGIN_S))
                || self.get_stall_state(now) == StallState::Dissolved
        };
        // The stall's clock was set back so far that it rejects the deadline.
        let is_deadline_invalid = remaining_s > Some(2 * PurchaseTerms::MAX_TIMEOUT_S);
        let may_send = inquiry.should_send_request && !inquiry.has_shares();
        let part = match request {
            None if inquiry.needs_presence && !is_present => Part::Hello,
            // A voter needs the terms for this result. Without a quorum in range, none may carry the request before it lapses.
            Some(request) if inquiry.may_lack_record() || may_send && inquiry.is_withheld && has_lapsed(request) => {
                Part::Request { request: request.clone(), remaining_s: u32::MAX }
            }
            // A stall that has lost its latest records may need the grants again.
            Some(request) if is_present && may_send && (!inquiry.is_withheld || is_deadline_invalid) => Part::Request {
                request: request.omit_grants(|source| attempt_count <= 2 && self.known_sources.contains(source)),
                remaining_s: remaining_s.unwrap_or(0),
            },
            _ => {
                let quorum = self.roster.as_ref().map_or(0, |roster| roster.get_voters().get_quorum());
                let answered = inquiry.get_answered_voters(quorum);
                inquiry.nonce.map_or(Part::Poll { subject, answered }, |nonce| Part::Refresh {
                    subject,
                    answered,
                    nonce,
                })
            }
        };
        let is_request = matches!(part, Part::Request { .. });
        let is_overheard = self.medium == Medium::Broadcast && self.presence.has_several_voters();
        let base = match (is_request, inquiry.has_shares()) {
            (true, _) if is_overheard => ACKNOWLEDGEMENT_TIMEOUT,
            (true, _) => wait,
            (false, true) => wait / SHARE_SPREAD_DIVISOR,
            (false, false) => {
                self.limit_wait((wait / 3).max(inquiry.submitted_at.map_or(Duration::ZERO, |time| (now - time) / 2)))
            }
        };
        let (base, is_ordered) = (inquiry.limit_poll_interval(base), inquiry.has_shares());
        let due_at = now + self.draw_retry_interval(now, base, attempt_count, is_ordered);
        let inquiry = self.inquiries.get_mut(&subject)?;
        (inquiry.due_at, inquiry.attempt_count) = ((!is_stopped).then_some(due_at), attempt_count);
        inquiry.unacknowledged_since = is_request.then_some(now);
        inquiry.unaware_voters.retain(|_| !is_request);
        (!is_stopped).then_some(part)
    }
}

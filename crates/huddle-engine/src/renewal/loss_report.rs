//! A sole voter that has lost its id negotiates no renewal. It reports the loss, so that the other members can say why the
//! group has stopped. So does a member that gets no ledger, which may be a voter whose invite is newer than every store.

use std::collections::BTreeMap;
use std::time::Duration;

use huddle_gossip::Gossip;
use huddle_ledger::Ledger;
use huddle_link::{MemberId, Sender};
use huddle_types::{GroupId, Hash, Instant, PublicKey, SecretKey, Signature, Verifier, Voter};

use crate::message::Message;
use crate::node_view::find_sole_voter;

const REPORT_INTERVAL: Duration = Duration::from_secs(6);
/// How long a member tries to fetch a ledger before its first report.
const LEDGER_TIMEOUT: Duration = Duration::from_secs(20);
/// How long a report applies. It spans several reports.
const REPORT_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Clone, Copy)]
struct Report {
    received_at: Instant,
    /// Whether it came from the address that is bound to the voter id.
    is_from_voter_address: bool,
}

#[derive(Default)]
pub(super) struct LossReports {
    latest: BTreeMap<PublicKey, Report>,
    fetching_since: Option<Instant>,
    next_report_at: Instant,
}

fn hash_report(group: &GroupId) -> Hash {
    Hash::compute("huddle/lost-store", group)
}

impl LossReports {
    /// Returns when the next own report is due.
    pub fn get_report_time(&self) -> Instant {
        self.next_report_at
    }

    /// Like [`Self::get_report_time`], for a member that has no ledger at `now`.
    pub fn get_joiner_report_time(&mut self, now: Instant) -> Instant {
        self.next_report_at.max(*self.fetching_since.get_or_insert(now) + LEDGER_TIMEOUT)
    }

    pub fn create_report(&mut self, now: Instant, group: &GroupId, secret_key: &SecretKey) -> Message {
        self.next_report_at = now + REPORT_INTERVAL;
        Message::LostStore(secret_key.sign(&hash_report(group)))
    }

    /// Records a [`Message::LostStore`] from `sender`, if a voter of `ledger` has signed it.
    pub fn handle_report(
        &mut self,
        now: Instant,
        (sender, signature): (Sender, &Signature),
        ledger: &Ledger,
        gossip: &Gossip,
        verifier: &dyn Verifier,
    ) {
        self.latest.retain(|_, report| now < report.received_at + REPORT_TIMEOUT);
        if let Some(&Voter { id, key, .. }) =
            ledger.iter_renewal_voters().find(|voter| MemberId::from(&voter.key) == sender.member)
            && verifier.verify(&key, &hash_report(ledger.group()), signature)
        {
            let is_from_voter_address = gossip.find_neighbor(id).is_some_and(|(peer, _)| peer == sender.peer);
            self.latest.insert(key, Report { received_at: now, is_from_voter_address });
        }
    }

    /// Iterates over the voters with a recent report.
    pub fn iter_reporters(&self, now: Instant) -> impl Iterator<Item = PublicKey> {
        self.latest.iter().filter(move |(_, report)| now < report.received_at + REPORT_TIMEOUT).map(|(key, _)| *key)
    }

    /// Returns the key of the sole voter, if it has reported a lost store. The report may come from a copy of its store or
    /// be a replay. So it counts only while no other device gossips under the voter id, and until the voter signs an event.
    pub fn find_lost_voter(
        &self,
        now: Instant,
        ledger: &Ledger,
        gossip: &Gossip,
        is_gossip_silent: bool,
    ) -> Option<PublicKey> {
        let voter = find_sole_voter(ledger)?;
        let (key, Report { received_at, is_from_voter_address }) = (voter.key, *self.latest.get(&voter.key)?);
        let is_outdated =
            now >= received_at + REPORT_TIMEOUT || gossip.get_last_event_time(voter.id) > Some(received_at);
        (!is_outdated && (is_gossip_silent || is_from_voter_address)).then_some(key)
    }
}

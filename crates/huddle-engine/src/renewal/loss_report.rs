//! A sole voter that has lost its id negotiates no renewal. It reports the loss, so that the other members can say why the
//! group has stopped.

use std::time::Duration;

use huddle_gossip::Gossip;
use huddle_ledger::Ledger;
use huddle_types::{GroupId, Hash, Instant, PeerId, PublicKey, SecretKey, Signature, Verifier, Voter};

use crate::message::Message;
use crate::node_view::find_sole_voter;

const REPORT_INTERVAL: Duration = Duration::from_secs(6);
/// How long a report applies. It spans several reports.
const REPORT_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Clone, Copy)]
struct Report {
    key: PublicKey,
    received_at: Instant,
    /// Whether it came from the address that is bound to the voter id.
    is_from_voter_address: bool,
}

#[derive(Default)]
pub(super) struct LossReports {
    latest: Option<Report>,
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

    pub fn create_report(&mut self, now: Instant, group: &GroupId, secret_key: &SecretKey) -> Message {
        self.next_report_at = now + REPORT_INTERVAL;
        Message::LostStore(secret_key.sign(&hash_report(group)))
    }

    /// Records a [`Message::LostStore`] from `source`, if the sole voter of `ledger` has signed it.
    pub fn handle_report(
        &mut self,
        now: Instant,
        (source, signature): (PeerId, &Signature),
        ledger: &Ledger,
        gossip: &Gossip,
        verifier: &dyn Verifier,
    ) {
        if let Some(&Voter { id, key, .. }) = find_sole_voter(ledger)
            && verifier.verify(&key, &hash_report(ledger.group()), signature)
        {
            let is_from_voter_address = gossip.find_neighbor(id).is_some_and(|(peer, _)| peer == source);
            self.latest = Some(Report { key, received_at: now, is_from_voter_address });
        }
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
        let Report { key, received_at, is_from_voter_address } = self.latest?;
        let voter = find_sole_voter(ledger).filter(|voter| voter.key == key)?;
        let is_outdated =
            now >= received_at + REPORT_TIMEOUT || gossip.get_last_event_time(voter.id) > Some(received_at);
        (!is_outdated && (is_gossip_silent || is_from_voter_address)).then_some(key)
    }
}

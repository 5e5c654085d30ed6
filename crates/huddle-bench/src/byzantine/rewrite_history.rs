//! An attack on catch-up: forged checkpoints, snapshots and log ranges, and replays of old frames.

use std::sync::Arc;
use std::time::Duration;

use huddle_catchup::wire::{self, Answer, Dictionary, Digest, Offer, Piece, Query, Subject};
use huddle_engine::message::Message;
use huddle_engine::{Hook, HookContext};
use huddle_ledger::{Ledger, Snapshot, merkle};
use huddle_link::blob::{Order, Requester};
use huddle_link::{Link, LinkEvent, MemberId, Recipient, Sender};
use huddle_store::CertifiedState;
use huddle_types::{Certificate, Destination, DirectVerifier, Hash, Instant, SecretKey, Transmit, codec};
use rand::RngExt;
use rand::seq::IndexedRandom;

use super::AttackContext;

const OFFER_INTERVAL: Duration = Duration::from_millis(500);
const REPLAY_INTERVAL: Duration = Duration::from_millis(500);
const MAX_RECORDED_COUNT: usize = 128;

/// Answers every request at once, whether or not it is selected. A forgery depends only on the latest certified
/// checkpoint, so all such members support the same one.
#[derive(Default)]
pub(super) struct HistoryRewriter {
    next_offer_time: Instant,
    next_replay_time: Instant,
    last_datagram: Vec<u8>,
    recorded_datagrams: Vec<Vec<u8>>,
    replayed_datagram: Option<Vec<u8>>,
}

impl Hook for HistoryRewriter {
    fn observe_datagram(&mut self, datagram: &[u8]) {
        datagram.clone_into(&mut self.last_datagram);
    }

    fn observe_input(&mut self, context: &mut HookContext, input: &LinkEvent) {
        let LinkEvent::Message { sender, payload } = input else { return };
        let Ok(Message::CatchUp(message)) = codec::decode(payload) else { return };
        let (wire::Message::Request(request), true) = (*message, context.now >= self.next_offer_time) else { return };
        let Some(subject) = &request.subject else { return };
        let pieces = match subject {
            Subject::Sync(_) => forge_checkpoint(context),
            Subject::Query(query) => {
                forge_answer(context, query).map(|answer| vec![Piece::Answer(Digest::compute(query), answer)])
            }
        };
        if let Some(pieces) = pieces {
            self.next_offer_time = context.now + OFFER_INTERVAL;
            send_pieces(context, *sender, &request, subject, &pieces);
            context.increment_counter("attack_forged_answers");
        }
    }

    fn should_serve_requests(&self) -> bool {
        false
    }

    fn run_timers(&mut self, context: &mut HookContext) -> Option<Instant> {
        if context.now >= self.next_replay_time {
            self.next_replay_time = context.now + REPLAY_INTERVAL;
            context.count_ordered_events(|_| true);
            self.replayed_datagram = self.recorded_datagrams.choose(context.rng).cloned();
            self.recorded_datagrams.push(self.last_datagram.clone());
            if self.recorded_datagrams.len() > MAX_RECORDED_COUNT {
                self.recorded_datagrams.swap_remove(context.rng.random_range(0..MAX_RECORDED_COUNT));
            }
        }
        Some(self.next_replay_time)
    }

    fn poll_transmit(&mut self, link: &mut Link) -> Option<Transmit> {
        let replay = || Some(Transmit { destination: Destination::Broadcast, payload: self.replayed_datagram.take()? });
        link.poll_transmit().or_else(replay)
    }
}

/// Offers and sends `pieces` as the best placed server would.
fn send_pieces(
    context: &mut HookContext,
    sender: Sender,
    request: &wire::Request,
    subject: &Subject,
    pieces: &[Piece],
) {
    let signing_key = request.authenticator.map(|_| context.secret_key.clone());
    let (topic, key) = (subject.get_topic(), signing_key.as_ref().map(SecretKey::get_public_key));
    let offer = Offer {
        topic,
        rank: 0,
        height: context.ledger.height(),
        has_data: true,
        requesters: vec![(sender.member, request.serial)],
        key,
    };
    let is_broadcast = context.link.is_broadcast();
    let recipient = if is_broadcast { Recipient::Neighbors } else { Recipient::Member(sender.member) };
    context.send_message(recipient, &Message::CatchUp(Box::new(wire::Message::Offer(offer))));
    let order = Order {
        topic,
        destination: if is_broadcast { Destination::Broadcast } else { Destination::Peer(sender.peer) },
        priority: request.slot.get_priority(subject),
        blobs: pieces.iter().map(|piece| (piece.to_blob(), 0)).collect(),
        report_time: context.now,
        signing_key,
    };
    // The engine never charges an order to this requester, so it replaces none of the forgeries.
    let requester = Requester::Account(MemberId::from(&context.secret_key.get_public_key()));
    context.link.blob_sender().set_order(context.now, requester, request.slot as u8, order);
}

fn forge_checkpoint(context: &HookContext) -> Option<Vec<Piece>> {
    let CertifiedState { certificate: Certificate { checkpoint, signatures }, state } = forge_state(context)?;
    let mut invented = context.store.get_certified_state()?.certificate.clone();
    sign_with_invented_roster(context, &mut invented);
    let digest = Digest::compute(&checkpoint);
    Some(vec![
        Piece::Anchors(digest, state.anchors.clone()),
        Piece::Signatures(digest, signatures),
        Piece::State(Dictionary::default().compress_state(&checkpoint, &state.snapshot)),
        Piece::Chain(Some(invented.checkpoint.roster.clone()), vec![invented]),
    ])
}

/// Returns the latest certified state with another log. Each kind of forgery passes all but one of a client's checks.
fn forge_state(context: &HookContext) -> Option<CertifiedState> {
    let mut forged = context.store.get_certified_state()?.clone();
    let (state, checkpoint) = (Arc::make_mut(&mut forged.state), &mut forged.certificate.checkpoint);
    let kind = checkpoint.snapshot_hash.0[0] % 4;
    if kind == 0 {
        // No signature covers the anchors.
        state.anchors.iter_mut().rev().step_by(41).take(8).for_each(|byte| *byte ^= 1);
        return Some(forged);
    }
    let genesis = context.ledger.genesis().clone();
    let ledger = Ledger::from_snapshot(genesis, checkpoint, &state.snapshot, Arc::new(DirectVerifier)).ok()?;
    let mut peaks = ledger.log().peaks().to_vec();
    let peak = peaks.first_mut()?;
    let offset = state.snapshot.windows(peak.0.len()).position(|window| window == peak.0)?;
    peak.0[0] ^= 1;
    state.snapshot[offset] ^= 1;
    if kind >= 2 {
        checkpoint.log_root = merkle::fold_peaks(&peaks)?;
        checkpoint.snapshot_hash = Snapshot::compute_hash(&state.snapshot);
    }
    if kind == 3 {
        sign_with_invented_roster(context, &mut forged.certificate);
    }
    Some(forged)
}

/// Replaces the roster's keys, so that the signatures fit the roster inside the certificate and no other.
fn sign_with_invented_roster(context: &HookContext, certificate: &mut Certificate) {
    let voters = &mut certificate.checkpoint.roster.voters;
    let keys = Vec::from_iter((0..voters.len()).map(|index| SecretKey::from_seed(Hash::compute("forged", &index).0)));
    voters.iter_mut().zip(&keys).for_each(|(voter, key)| voter.key = key.get_public_key());
    let digest = certificate.checkpoint.compute_hash(context.ledger.group());
    certificate.signatures = (0..).zip(&keys).map(|(index, key)| (index, key.sign(&digest))).collect();
}

fn forge_answer(context: &HookContext, query: &Query) -> Option<Answer> {
    Some(match query {
        Query::Slice(slice_query) => {
            let mut slice = context.store.read_slice(slice_query).ok()??;
            slice.records.reverse();
            slice.hashes.iter_mut().take(1).for_each(|hash| hash.0[0] ^= 1);
            Answer::Slice(slice)
        }
        Query::History(account, range) => {
            let mut page = context.store.read_history_page(*account, range.clone()).ok()??;
            page.records.iter_mut().for_each(|(_, record)| record.elapsed_s ^= 1);
            Answer::History(page)
        }
        Query::Page(page_query) => {
            let mut page = context.store.read_page(page_query).ok()??;
            page.records.iter_mut().for_each(|(_, record)| record.elapsed_s ^= 1);
            Answer::Page(page, page_query.tree_length)
        }
        _ => return None,
    })
}

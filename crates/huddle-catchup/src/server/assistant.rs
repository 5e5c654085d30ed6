//! Adds this voter's airtime to another server's stream for a newcomer during a flood.
//!
//! A saturated radio gives each sender an equal part of the channel, which is too little for one server to deliver a
//! checkpoint before it is stale. So the lowest ranks all send symbols of the pieces that are the same on every server.

use std::collections::BTreeMap;

use huddle_link::Sender;
use huddle_link::blob::Requester;
use huddle_store::Result;
use huddle_types::{Instant, PeerId};

use super::cache::PieceCache;
use super::sync::SyncServer;
use super::{DEMAND_ROUND_TRIPS, Demand, SERVICE_INTERVAL, get_buffer_duration};
use crate::Context;
use crate::context::Shared;
use crate::wire::{Request, Slot, Subject};

/// Bounds the CPU time of planning. Requesters share their pieces.
const MAX_DEMAND_COUNT: usize = 8;
/// Of every so many ranks, one first sends its own anchors, and one its own signatures.
const ROLE_COUNT: usize = 4;
/// So the stream gets three-quarters of the airtime that turns leave.
const SENDERS_PER_FLOODER: usize = 3;

/// Returns how many of the lowest ranks answer `subject` together, or 0 unless it is a newcomer's sync during a flood.
///
/// Members with a ledger get no assistance. Its airtime would make further voters fall behind, which would then need it too.
pub(super) fn count_stream_senders(context: &Context, subject: &Subject) -> usize {
    if !matches!(subject, Subject::Sync(state) if state.summary.is_none()) {
        return 0;
    }
    let voter_count = context.ledger.map_or(0, |ledger| ledger.roster().voters.len());
    (SENDERS_PER_FLOODER * context.link.get_flooders().len()).min(voter_count / 3)
}

/// The requests for which this voter has yet to order its last symbols.
#[derive(Default)]
pub(super) struct Assistant {
    demands: BTreeMap<PeerId, Demand>,
}

impl Assistant {
    /// Replaces the last request of `sender`, for which another member is the server. `rank` is for unsigned requests.
    pub fn handle_request(&mut self, context: &Context, sender: Sender, request: &Request, rank: u8) {
        self.demands.remove(&sender.peer);
        if let Some(subject) = &request.subject
            && !context.is_behind
            && usize::from(rank) < count_stream_senders(context, subject)
            && !context.link.get_flooders().contains(&sender.peer)
            && self.demands.len() < MAX_DEMAND_COUNT
        {
            let demand = Demand {
                sender,
                // Signed symbols of different senders do not add up. These pieces verify by themselves.
                request: Request { authenticator: None, ..request.clone() },
                subject: subject.clone(),
                topic: subject.get_topic(),
                received_at: context.now,
                buffer_start: context.now.saturating_sub(get_buffer_duration(subject)),
                rank,
                is_sender: false,
                due_time: Some(context.now),
                is_answered: false,
                has_order: false,
                is_streaming: false,
            };
            self.demands.insert(sender.peer, demand);
        }
    }

    /// Drops the last request of `peer`, because this member is now its server.
    pub fn remove_request(&mut self, peer: PeerId) {
        self.demands.remove(&peer);
    }

    /// Orders the symbols for the requests that are due, and keeps those that wait for a checkpoint.
    pub fn serve_requests(
        &mut self,
        context: &mut Context,
        shared: &Shared,
        sync: &mut SyncServer,
        cache: &mut PieceCache,
    ) -> Result<()> {
        let now = context.now;
        for (peer, demand) in Vec::from_iter(self.demands.extract_if(.., |_, demand| demand.due_time <= Some(now))) {
            let Subject::Sync(state) = &demand.subject else { continue };
            let response = sync.plan_response(context, shared, cache, &demand, state)?;
            // The server asks for the checkpoint.
            sync.take_checkpoint_request();
            let own_tag = response.own_tags.get(usize::from(demand.rank) % ROLE_COUNT).copied().flatten();
            let tags = own_tag.iter().chain(&response.common_tags);
            let blobs = tags.filter_map(|&tag| response.blobs.iter().find(|blob| blob.tag() == tag).cloned());
            let order = demand.create_order(shared, blobs);
            context.link.blob_sender().set_order(now, Requester::Address(peer), Slot::Sync as u8, order);
            if response.is_incomplete && now - demand.received_at < context.round_trip * DEMAND_ROUND_TRIPS {
                self.demands.insert(peer, Demand { due_time: Some(now + 2 * SERVICE_INTERVAL), ..demand });
            }
        }
        Ok(())
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        self.demands.values().filter_map(|demand| demand.due_time).min()
    }
}

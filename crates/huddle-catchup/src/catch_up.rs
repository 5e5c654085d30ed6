//! The state machine that composes the clients and the servers.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use huddle_link::{BlobId, FetchError, Sender};
use huddle_store::Result;
use huddle_types::{AccountId, Event, Genesis, Instant, Medium, PeerId, Position, PublicKey, RosterPin, Verifier};
use rand::SeedableRng;

use crate::client::{CheckpointClient, MissedHistory, RecordClient, Subject};
use crate::context::Shared;
use crate::server::{CheckpointServer, QueryServer};
use crate::wire::Progress;
use crate::{CatchUpStatistics, Context, Message, Output};

/// A member that is catching up itself answers a request only after two attempts have found no other.
const MIN_LAGGING_RESPONDER_COUNT: u8 = 12;
/// A catch-up this soon after a restore suggests that the checkpoint was stale or its anchors were wrong.
const SUSPICION_DURATION: Duration = Duration::from_secs(15);

/// The parameters of a [`CatchUp`].
pub struct CatchUpConfig {
    /// The group's parameters.
    pub genesis: Genesis,
    /// This member's account key.
    pub key: PublicKey,
    /// The roster that this member trusts until it has a ledger: its invite's pin.
    pub pin: RosterPin,
    /// How datagrams reach other devices.
    pub medium: Medium,
    /// Checks signatures.
    pub verifier: Arc<dyn Verifier>,
    /// Seeds timing and the choice of responders.
    pub seed: u64,
}

/// One member's catch-up client and server.
///
/// After each call, drain [`Self::poll_output`], and call [`Self::handle_timeout`] at the time that
/// [`Self::poll_timeout`] returns. Only the fetch of a checkpoint needs a [`Self::start`]: the missing parts of the
/// store are fetched whenever there are any. An error is the store's.
pub struct CatchUp {
    shared: Shared,
    pin: RosterPin,
    checkpoint_client: Option<CheckpointClient>,
    replay_start: Option<Progress>,
    /// The time of the last restored checkpoint, and the peers that offered it.
    last_restore: Option<(Instant, BTreeSet<PeerId>)>,
    record_client: RecordClient,
    checkpoint_server: CheckpointServer,
    query_server: QueryServer,
    /// Set by the calls that change the state but have no [`Context`].
    update_time: Option<Instant>,
}

impl CatchUp {
    /// Creates an instance that is not fetching a checkpoint.
    pub fn new(config: CatchUpConfig, now: Instant) -> Self {
        let shared = Shared {
            group: config.genesis.compute_group_id(),
            genesis: config.genesis,
            key: config.key,
            verifier: config.verifier,
            medium: config.medium,
            // On a mesh, only a few of the selected voters are neighbors.
            initial_responder_count: match config.medium {
                Medium::Broadcast => 3,
                Medium::SharedUnicast => 4,
                Medium::Unicast => 24,
            },
            rng: SeedableRng::seed_from_u64(config.seed),
            outputs: VecDeque::new(),
            statistics: CatchUpStatistics::default(),
        };
        Self {
            shared,
            pin: config.pin,
            checkpoint_client: None,
            replay_start: None,
            last_restore: None,
            record_client: RecordClient::new(now),
            checkpoint_server: CheckpointServer::default(),
            query_server: QueryServer::default(),
            update_time: Some(now),
        }
    }

    /// Starts catching up, unless it is in progress. It ends with [`Output::Restored`] or [`Output::Close`]. The node
    /// must have buffered the events that it overheard from `buffer_start` on.
    pub fn start(&mut self, now: Instant, buffer_start: Instant) {
        if self.checkpoint_client.is_none() {
            let mut client = CheckpointClient::new(now, buffer_start, self.pin, &self.shared);
            if let Some((_, sources)) = self.last_restore.as_ref().filter(|(time, _)| now - *time < SUSPICION_DURATION)
            {
                client.set_suspects(sources.clone());
            }
            self.checkpoint_client.insert(client).replay_start = self.replay_start;
            self.update_time = Some(now);
        }
    }

    /// Abandons catching up, for example because gossip closed the distance.
    pub fn stop(&mut self, context: &mut Context) {
        if let Some(mut client) = self.checkpoint_client.take() {
            client.cancel_fetches(context.link);
            self.replay_start = client.replay_start;
            self.update_time = Some(context.now);
        }
    }

    /// Notes that the node may have missed events before `buffer_start`. Returns whether a checkpoint is in transfer and
    /// still on offer, so that the catch-up is worth continuing.
    pub fn continue_transfer(&mut self, buffer_start: Instant) -> bool {
        self.checkpoint_client.as_mut().is_some_and(|client| {
            client.buffer_start = buffer_start;
            !client.list_sources().is_empty()
        })
    }

    /// Returns whether a [`Self::start`] is in progress.
    pub fn is_catching_up(&self) -> bool {
        self.checkpoint_client.is_some()
    }

    /// Returns whether the neighbors are known to be too far ahead for gossip, whose requests then only take airtime.
    pub fn needs_checkpoint(&self) -> bool {
        self.checkpoint_client.as_ref().is_some_and(|client| client.needs_checkpoint)
    }

    /// Returns how many neighbors are catching up at the same time as this node, up to 24.
    pub fn count_other_clients(&self) -> usize {
        self.checkpoint_client.as_ref().map_or(0, |client| client.other_clients.len())
    }

    /// Seeks what revives the archived account `id`, until [`Output::RevivalProof`] or until the account is active.
    /// The own account's proof is sought without this call.
    pub fn request_revival_proof(&mut self, now: Instant, id: AccountId) {
        self.request_proof(now, Subject::ArchivedAccount(id));
    }

    /// Seeks the Merkle nodes that [`huddle_store::Store::build_inclusion_proof`] lacks for the own record at `position`,
    /// until the store has them or no member answers.
    pub fn request_inclusion_proof(&mut self, now: Instant, position: Position) {
        self.request_proof(now, Subject::Record(position));
    }

    fn request_proof(&mut self, now: Instant, subject: Subject) {
        if self.record_client.request_proof(subject) {
            self.update_time = Some(now);
        }
    }

    /// Notes an accepted event, the own and the replayed ones included.
    pub fn handle_event(&mut self, now: Instant, event: &Event) {
        self.checkpoint_server.handle_event(now, &mut self.shared, event);
    }

    /// Notes that the store saved a block.
    pub fn handle_block(&mut self, context: &mut Context) {
        self.checkpoint_server.handle_block(context, &mut self.shared);
    }

    /// Processes a neighbor's message.
    pub fn handle_message(&mut self, context: &mut Context, sender: Sender, message: Message) -> Result<()> {
        match message {
            Message::Request(request) => {
                if !self.is_catching_up() || request.responder_count >= MIN_LAGGING_RESPONDER_COUNT {
                    self.checkpoint_server.handle_request(context, &mut self.shared, sender, request);
                }
                if let Some(client) = &mut self.checkpoint_client {
                    client.handle_overheard_request(context, sender.peer, request);
                }
                self.record_client.handle_overheard_request(context.now);
            }
            Message::Offer(offer) => {
                self.checkpoint_server.handle_overheard_offer(context.now, sender.peer);
                let Some(client) = &mut self.checkpoint_client else { return Ok(()) };
                client.handle_offer(context.now, sender, offer);
            }
            Message::Query(responders, query) => {
                match &mut self.checkpoint_client {
                    Some(client) => client.handle_overheard_query(context.now, responders, &query),
                    None => self.record_client.handle_overheard_query(context, responders, &query),
                }
                let checkpoints = &mut self.checkpoint_server;
                return self.query_server.handle_query(
                    context,
                    &mut self.shared,
                    checkpoints,
                    sender,
                    responders,
                    &query,
                );
            }
            Message::Reply(digest, body) => {
                if let Some(client) = &mut self.checkpoint_client {
                    client.handle_reply(context.now, sender, digest, &body);
                }
                self.record_client.handle_reply(context.now, sender, digest, &body);
            }
        }
        self.handle_timeout(context)
    }

    /// Processes the fields of a [`huddle_link::LinkEvent::Blob`].
    pub fn handle_blob(
        &mut self,
        context: &mut Context,
        id: BlobId,
        result: std::result::Result<Vec<u8>, FetchError>,
    ) -> Result<()> {
        tracing::debug!(?id, error = ?result.as_ref().err(), "a fetch ended");
        let bytes = result.as_deref().ok();
        if let Some(client) = &mut self.checkpoint_client {
            client.handle_blob(context, &mut self.shared, id, bytes);
        }
        self.record_client.handle_blob(context.now, id, bytes);
        self.handle_timeout(context)
    }

    /// Does whatever is due. Calling it early is harmless.
    pub fn handle_timeout(&mut self, context: &mut Context) -> Result<()> {
        self.update_time = None;
        context.link.set_competitor_count(self.count_other_clients());
        self.checkpoint_server.send_due_offer(context, &mut self.shared, self.checkpoint_client.is_some());
        let Some(client) = &mut self.checkpoint_client else {
            return self.record_client.advance(context, &mut self.shared);
        };
        if let Some(output) = client.advance(context, &mut self.shared)? {
            let missed = match &output {
                Output::Restored(ledger, _) => {
                    self.last_restore = Some((context.now, client.list_sources()));
                    MissedHistory::find(context.ledger, ledger, &self.shared.key)
                }
                _ => None,
            };
            self.record_client.handle_restore(context.now, missed, client.other_clients.len() as u32);
            self.shared.outputs.push_back(output);
            self.stop(context);
        }
        Ok(())
    }

    /// Returns the next thing for the caller to do.
    pub fn poll_output(&mut self) -> Option<Output> {
        self.shared.outputs.pop_front()
    }

    /// Returns when to call [`Self::handle_timeout`]. There is no timer while nothing is missing or being served.
    pub fn poll_timeout(&self) -> Option<Instant> {
        let client_timeout = match &self.checkpoint_client {
            Some(client) => client.poll_timeout(),
            None => self.record_client.poll_timeout(),
        };
        [self.update_time, client_timeout, self.checkpoint_server.poll_timeout()].into_iter().flatten().min()
    }

    /// Returns the counters.
    pub fn get_statistics(&self) -> CatchUpStatistics {
        self.shared.statistics
    }
}

//! Answers the operator's collector.

use std::sync::Arc;

use huddle_collector::{Call, CallId, Inventory, Request, Response, Server, StallSummary, is_collection_frame};
use huddle_engine::{Engine, Error as EngineError, Phase, StatementView};
use huddle_types::{GroupId, Hash, PublicKey, get_key_prefix};

use super::{Device, Frame};
use crate::error::Result;
use crate::group::{Group, is_closed};
use crate::node::Node;

/// A statement that counts as saved once its collector has confirmed that.
pub(super) struct SentStatement {
    call_id: CallId,
    group_id: GroupId,
    log_length: u64,
    missing_count: u64,
}

impl Device {
    /// Lists the running stalls of `issuer` of whose staff this device is or was.
    pub(crate) fn list_own_stalls(&self, issuer: &PublicKey) -> Vec<Group> {
        let get_issuer = |group: &Group| group.read(|engine, _| Ok(engine.get_own_stall_issuer())).ok().flatten();
        self.list_responsive_groups().into_iter().filter(|group| get_issuer(group) == Some(*issuer)).collect()
    }

    /// Lists those of [`Self::list_own_stalls`] of which the operator needs a statement from this device. A join without a
    /// ledger has none, and the successor of a retired device answers for each stall that has moved.
    fn list_collected_stalls(&self, issuer: &PublicKey) -> Vec<Group> {
        let is_collected = |engine: &Engine, now| {
            let status = engine.get_status(now);
            let is_joining =
                matches!(status.phase, Phase::Joining | Phase::JoinWithdrawn) && status.log_head.length == 0;
            Ok(!(is_joining || engine.has_ended() && self.context.store.has_group_moved(status.group_id)))
        };
        self.list_own_stalls(issuer).into_iter().filter(|group| group.read(is_collected).unwrap_or(false)).collect()
    }

    pub(super) fn handle_collection_frames(self: &Arc<Self>, frames: &[Frame]) {
        let (environment, transport) = (&self.context.environment, &self.context.transport);
        for frame in frames.iter().filter(|frame| is_collection_frame(frame.payload)) {
            let create_server =
                || Server::new(environment.generate_seed(), transport.get_properties().max_payload_bytes);
            let (transmits, call) = self.collection_server.lock().get_or_insert_with(create_server).handle_frame(
                environment.read_monotonic(),
                (frame.source, frame.payload),
                |issuer| !self.list_own_stalls(issuer).is_empty(),
                &*environment.get_verifier(),
            );
            // The exchange belongs to no group, and only a unicast transport needs one.
            transmits.iter().for_each(|transmit| self.context.send_frame(GroupId([0; 32]), transmit));
            let Some(call) = call else { continue };
            let device = self.clone();
            if let Err(error) = self.maintenance_worker.submit_job(Box::new(move || device.run_call(call))) {
                tracing::warn!(%error, "failed to start the thread for a collector's call");
            }
        }
    }

    fn run_call(self: Arc<Self>, Call { id, issuer, request }: Call) {
        let response =
            self.answer_request(id, &issuer, request).unwrap_or_else(|error| Response::Failure(error.to_string()));
        let encoded_response = Server::encode_response(&response);
        if let Some(server) = self.collection_server.lock().as_mut() {
            server.complete_call(id, encoded_response);
        }
    }

    fn answer_request(self: &Arc<Self>, call_id: CallId, issuer: &PublicKey, request: Request) -> Result<Response> {
        let node = Node::from_device(self.clone());
        Ok(match request {
            Request::GetInventory => {
                let segment_ids = self.context.store.lock_tables().blocks.list_segment_ids(issuer);
                Response::Inventory(Inventory {
                    revoked_keys: node.list_revoked_keys(issuer).iter().map(get_key_prefix).collect(),
                    segment_ids: segment_ids.iter().map(|id| id.truncate()).collect(),
                })
            }
            Request::StoreBlocks(list) => node.store_block_list(&list).map(|()| Response::Done)?,
            Request::ListStalls => {
                let keys = node.list_revoked_keys(issuer);
                let summarize_stall = |group: &Group| {
                    let unordered_keys = group.read(|engine, _| {
                        let keys = keys.iter().filter(|key| !is_closed(engine) && !engine.is_ticket_blocked(key));
                        Ok(keys.map(get_key_prefix).collect())
                    });
                    Some(StallSummary { group: group.get_id(), unordered_keys: unordered_keys.ok()? })
                };
                Response::Stalls(self.list_collected_stalls(issuer).iter().filter_map(summarize_stall).collect())
            }
            Request::ExportStatement(group_id, challenge) => {
                let group = self.list_own_stalls(issuer).into_iter().find(|group| group.get_id() == group_id);
                let group = group.ok_or(EngineError::PermissionDenied { role: "stall's staff" })?;
                let has_identity = group.read(|engine, _| engine.get_vendor_identity())?.is_some();
                let challenge = Some(challenge).filter(|_| has_identity && !self.context.store.is_retired());
                let StatementView { file, log_length, missing_sale_count, missing_account_count, .. } =
                    node.export_statement(&group, challenge)?;
                let mut sent_statements = self.sent_statements.lock();
                sent_statements.retain(|sent| sent.group_id != group_id);
                let missing_count = missing_sale_count + missing_account_count;
                sent_statements.push(SentStatement { call_id, group_id, log_length, missing_count });
                Response::Statement(file)
            }
            Request::Finish => Response::Done,
            Request::ConfirmSaved(group_ids) => {
                let is_saved = |sent: &mut SentStatement| {
                    sent.call_id.has_same_session(&call_id) && group_ids.contains(&sent.group_id)
                };
                for sent in Vec::from_iter(self.sent_statements.lock().extract_if(.., is_saved)) {
                    let record = |group: Group| group.record_saved_extent(sent.log_length, sent.missing_count);
                    node.get_group(sent.group_id).into_iter().for_each(record);
                }
                Response::Done
            }
            Request::GetDeviceToken => {
                // Signatures are deterministic, and only this device can compute this one.
                let signature = self.context.secret_key.sign(&Hash::compute("huddle/collection-device", issuer));
                Response::DeviceToken(Hash::compute("huddle/collection-token", &signature))
            }
        })
    }
}

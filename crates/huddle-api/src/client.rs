//! Requests that concern a whole node.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use huddle_engine::{GroupSettings, Status};
use huddle_types::GroupId;
use reqwest::{Method, RequestBuilder, Response};
use serde::de::DeserializeOwned;

use crate::{ClockOffset, Endpoint, ErrorBody, GroupClient, GroupList, JoinRequest, NodeInfo, Result, WaitQuery};

/// Timeout of every request except streams.
const REQUEST_TIMEOUT: Duration = Duration::from_millis(WaitQuery::MAX_WAIT_MS + 10_000);
/// Shorter than the 30 s after which a node closes an idle connection, so that no request races with that.
const POOL_IDLE_TIMEOUT: Duration = Duration::from_secs(15);

/// A connection pool to one run of one node. Clones share the pool.
#[derive(Clone)]
pub struct Client {
    http: reqwest::Client,
    endpoint: Arc<Endpoint>,
}

impl Client {
    /// Builds a client of the node that is running on `data_directory`.
    pub fn connect(data_directory: &Path) -> Result<Self> {
        let endpoint = Arc::new(Endpoint::read(data_directory)?);
        // A proxy from the environment would receive the token.
        Ok(Self { http: reqwest::Client::builder().no_proxy().pool_idle_timeout(POOL_IDLE_TIMEOUT).build()?, endpoint })
    }

    /// The node's address and token.
    pub fn endpoint(&self) -> &Endpoint {
        &self.endpoint
    }

    /// Returns the node's key and version.
    pub async fn get_node_info(&self) -> Result<NodeInfo> {
        fetch_json(self.build_request(Method::GET, "/v1/node")).await
    }

    /// Returns the counters and gauges of the node and its groups, in the Prometheus text format.
    pub async fn export_metrics(&self) -> Result<String> {
        Ok(send_request(self.build_request(Method::GET, "/metrics").timeout(REQUEST_TIMEOUT)).await?.text().await?)
    }

    /// Shifts the wall clock that the node writes into its events.
    pub async fn set_clock_offset(&self, offset_ms: i64) -> Result<ClockOffset> {
        fetch_json(self.build_request(Method::PUT, "/v1/node/clock-offset").json(&ClockOffset { offset_ms })).await
    }

    /// Returns the status of each of the node's groups.
    pub async fn list_groups(&self) -> Result<GroupList> {
        fetch_json(self.build_request(Method::GET, "/v1/groups")).await
    }

    /// Like [`Self::list_groups`], without the stalls that the device has only visited.
    pub async fn list_stored_groups(&self) -> Result<GroupList> {
        fetch_json(self.build_request(Method::GET, "/v1/groups").query(&crate::GroupQuery { omit_visits: true })).await
    }

    /// Confirms that the node's data directory from release 0.1 is not a backup.
    pub async fn confirm_upgrade(&self) -> Result<GroupList> {
        fetch_json(self.build_request(Method::POST, "/v1/confirm-upgrade")).await
    }

    /// Confirms that no other device has replaced the node, in the groups that show `device_unconfirmed`.
    pub async fn confirm_device(&self) -> Result<GroupList> {
        fetch_json(self.build_request(Method::POST, "/v1/confirm-device")).await
    }

    /// Gives up the node's votes, before its data directory moves to another device.
    pub async fn retire_device(&self) -> Result<GroupList> {
        fetch_json(self.build_request(Method::POST, "/v1/retire-device")).await
    }

    /// Founds a group.
    pub async fn create_group(&self, settings: &GroupSettings) -> Result<Status> {
        fetch_json(self.build_request(Method::POST, "/v1/groups").json(settings)).await
    }

    /// Starts joining a group. Follow the progress with [`GroupClient::wait_for_status`].
    pub async fn join_group(&self, request: &JoinRequest) -> Result<Status> {
        fetch_json(self.build_request(Method::POST, "/v1/join").json(request)).await
    }

    /// Returns a client for the requests that concern `group_id`.
    pub fn select_group(&self, group_id: GroupId) -> GroupClient {
        GroupClient::new(self.clone(), group_id)
    }

    /// Starts an authorized request for `path`, such as `/metrics`.
    pub fn build_request(&self, method: Method, path: &str) -> RequestBuilder {
        self.http.request(method, format!("{}{path}", self.endpoint.url)).bearer_auth(&self.endpoint.token)
    }
}

pub(crate) async fn send_request(request: RequestBuilder) -> Result<Response> {
    let response = request.send().await?;
    if response.status().is_success() { Ok(response) } else { Err(response.json::<ErrorBody>().await?.error.into()) }
}

pub(crate) async fn fetch_json<T: DeserializeOwned>(request: RequestBuilder) -> Result<T> {
    Ok(send_request(request.timeout(REQUEST_TIMEOUT)).await?.json().await?)
}

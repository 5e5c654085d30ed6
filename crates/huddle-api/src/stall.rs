//! The messages and requests with which a vendor runs a stall.

use huddle_engine::{CodePreview, EntryPage, PriceCodeView, Status};
use reqwest::Method;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::client::fetch_json;
use crate::{Client, GroupClient, Order, Result};

/// A stall to open.
#[derive(Clone, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewStall {
    /// The vendor identity's text, `huddle-vendor:...`.
    pub vendor: String,
}

/// The price of one order.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewPrice {
    /// In minor units.
    pub amount: u64,
    /// As in [`StallCodeQuery`].
    #[serde(default)]
    pub with_ledger: bool,
}

/// Selects the kind of a stall's code.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, IntoParams)]
#[serde(default, deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct StallCodeQuery {
    /// Whether the payers join the group and hold its ledger. That costs about ten times the airtime, and lets them read
    /// every sale. They always do in a group that is no stall, or whose ticket holders vote.
    pub with_ledger: bool,
}

/// Selects a page of this device's purchases.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, IntoParams)]
#[serde(default, deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct PurchaseQuery {
    /// Only this stall's. Defaults to all visited stalls.
    #[param(value_type = Option<String>)]
    pub group_id: Option<huddle_types::GroupId>,
    /// The `next_cursor` of the previous page. Defaults to the newest purchase.
    pub cursor: Option<u64>,
    /// Largest number of purchases to return, from 1 to 1000. Defaults to 100.
    pub limit: Option<usize>,
}

/// A code to describe.
#[derive(Clone, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ScannedCode {
    /// The text of an invite, a stall's code or a price code.
    pub code: String,
}

/// Selects a page of a stall's sales.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, IntoParams)]
#[serde(default, deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct SalesQuery {
    /// Defaults to `ascending`.
    #[param(inline)]
    pub order: Order,
    /// As for `entries`.
    pub cursor: Option<u64>,
    /// From 1 to 1000. Defaults to 100.
    pub limit: Option<usize>,
}

impl Client {
    /// Opens a stall under a vendor identity.
    pub async fn open_stall(&self, stall: &NewStall) -> Result<Status> {
        fetch_json(self.build_request(Method::POST, "/v1/stalls").json(stall)).await
    }

    /// Describes an invite, a stall's code or a price code, without joining.
    pub async fn preview_code(&self, code: &ScannedCode) -> Result<CodePreview> {
        fetch_json(self.build_request(Method::POST, "/v1/code-preview").json(code)).await
    }
}

impl GroupClient {
    /// Opens a stall that replaces this one, and returns its status.
    pub async fn reopen_stall(&self) -> Result<Status> {
        fetch_json(self.build_request(Method::POST, "/reopen")).await
    }

    /// Returns the stall at which this one's customers can pay now: this one, or a failover stall if its till is silent.
    pub async fn find_serving_stall(&self) -> Result<Status> {
        fetch_json(self.build_request(Method::POST, "/serving-stall")).await
    }

    /// Returns the stall's code with the price of one order.
    pub async fn create_price_code(&self, price: NewPrice) -> Result<PriceCodeView> {
        fetch_json(self.build_request(Method::POST, "/price-codes").json(&price)).await
    }

    /// Returns a page of the stall's sales and refunds.
    pub async fn read_sales(&self, query: SalesQuery) -> Result<EntryPage> {
        fetch_json(self.build_request(Method::GET, "/sales").query(&query)).await
    }
}

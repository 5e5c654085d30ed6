//! Client calls over a node's HTTP API.

use std::sync::Arc;

use anyhow::{Result, bail};
use huddle_api::{EntryQuery, GroupClient, Order, Scope, StallPayment, StreamQuery, Update};
use huddle_engine::{PageQuery, Request};
use huddle_types::CustomerCode;

use crate::backend::{Command, Outcome};

/// The stall's code and the name with which a customer without a ledger pays.
#[derive(Clone)]
pub(super) struct CustomerProfile {
    pub code: Arc<CustomerCode>,
    pub name: String,
}

/// Executes the client call `command`, and records its outcomes. `client` is `None` while the node is stopped.
pub(super) async fn execute_call(
    client: Option<GroupClient>,
    customer: Option<CustomerProfile>,
    command: Command,
    record_outcome: impl Fn(Outcome),
) -> Result<()> {
    let result = match (client, customer) {
        (Some(client), Some(customer)) => send_customer_request(&client, customer, &command, &record_outcome).await,
        (Some(client), None) => send_request(&client, &command).await,
        (None, _) => Err(huddle_api::Error::StreamClosed.into()),
    };
    let outcome = result.or_else(|error| {
        let code = match error.downcast()? {
            huddle_api::Error::Refused(detail) => detail.code,
            _ => "unreachable".to_owned(),
        };
        anyhow::Ok(Some(Outcome::from_failure(command, &code)))
    });
    outcome.map(|outcome| outcome.into_iter().for_each(record_outcome))
}

/// Returns the last outcome of a call of a customer without a ledger, and records the earlier ones.
async fn send_customer_request(
    client: &GroupClient,
    CustomerProfile { code, name }: CustomerProfile,
    command: &Command,
    record_outcome: impl Fn(Outcome),
) -> Result<Option<Outcome>> {
    let id = match command.clone() {
        Command::Submit(id, Request::Purchase { amount, reference, ticket, timeout_s, .. }) => {
            let (code, is_new_id) = (code.to_string(), true);
            let payment = StallPayment {
                id,
                code,
                amount,
                name,
                reference,
                ticket,
                timeout_s,
                is_new_id,
                is_further_order: true,
            };
            client.get_node_client().pay_stall(&payment).await?;
            record_outcome(Outcome::Accepted(payment.id.clone()));
            payment.id
        }
        Command::AwaitPurchase(id) => id,
        // The stall is unknown until the first purchase.
        Command::Wake => return Ok(client.wake().await.ok().and(None)),
        _ => bail!("{command:?} is not a call of a customer without a ledger"),
    };
    let view = client.wait_for_outcome(&id).await?;
    let Some(position) = view.position else { return Ok(Some(Outcome::from_purchase(view))) };
    record_outcome(Outcome::from_purchase(view));
    let file = match client.export_receipt(position).await {
        Err(huddle_api::Error::Refused(detail)) => Err(detail.code),
        result => Ok(result?),
    };
    Ok(Some(Outcome::Receipt(id, file)))
}

async fn send_request(client: &GroupClient, command: &Command) -> Result<Option<Outcome>> {
    Ok(match command {
        // The stream reports the resulting status, in order with the other changes.
        Command::Sleep => client.sleep().await.map(|_| None)?,
        Command::Wake => client.wake().await.map(|_| None)?,
        Command::Leave => client.leave().await.map(|_| None)?,
        Command::ConfirmDevice => client.get_node_client().confirm_device().await.map(|_| None)?,
        Command::Submit(id, request) => Some(Outcome::from_submission(client.submit(id, request).await?)),
        Command::CreateInvite => Some(Outcome::Invite(Box::new(client.create_invite().await?.invite.parse()?))),
        Command::CreateCustomerCode => {
            let view = client.create_stall_code().await?;
            Some(Outcome::CustomerCode(Arc::new(view.invite.parse()?)))
        }
        Command::ReadStatus => Some(Outcome::Status(Box::new(client.get_status().await?))),
        Command::ReadPrefix(length) => Some(Outcome::Prefix(client.get_log_head(Some(*length)).await?)),
        Command::ReadLog(position) => {
            let (cursor, limit) = (Some(*position), Some(PageQuery::MAX_LIMIT));
            let query = EntryQuery { scope: Scope::All, order: Order::Ascending, cursor, limit };
            Some(Outcome::Log(client.read_entries(query).await?))
        }
        Command::ReadForkProofs => {
            Some(Outcome::ForkProofs(client.list_fork_proofs().await?.into_iter().map(|view| view.proof).collect()))
        }
        Command::ReadMetrics => Some(Outcome::Metrics(client.get_metrics().await?)),
        _ => bail!("{command:?} is not a client call"),
    })
}

/// Reports the node's status changes and its final entries from `cursor` on. When the stream fails, which it does when
/// the node stops, returns the cursor that resumes it and the error.
pub(super) async fn forward_updates(
    client: GroupClient,
    mut cursor: u64,
    record_outcome: impl Fn(Outcome),
) -> (u64, huddle_api::Error) {
    let mut stream = match client.stream_updates(StreamQuery { scope: Scope::Own, cursor }).await {
        Ok(stream) => stream,
        Err(error) => return (cursor, error),
    };
    loop {
        match stream.read_update().await {
            Ok(Update::Entry(entry)) => {
                cursor = entry.position + 1;
                record_outcome(Outcome::Entry(entry));
            }
            Ok(Update::Status(status)) => record_outcome(Outcome::Status(status)),
            Ok(Update::Error(detail)) => return (cursor, detail.into()),
            Err(error) => return (cursor, error),
        }
    }
}

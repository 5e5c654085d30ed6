//! The client of one device as a customer of the stalls on its channel, for one run of its process.

use std::sync::Arc;

use anyhow::Result;
use huddle_api::{Client, NewTicket, StallPayment};
use huddle_engine::{SubmissionId, SubmissionState};
use tokio::task::JoinSet;

use super::journal::{FinalEntry, Observation, Record};
use super::result::CustomerResult;
use super::session::{SUBMIT_TIMEOUT, retry_call};
use super::shard::Shard;

/// Settlement gets the receipt of one in this many purchases.
const RECEIPT_STRIDE: usize = 10;

#[derive(Clone)]
pub(super) struct Customer {
    shard: Arc<Shard>,
    device: usize,
    node: Client,
}

/// A purchase by its stall, and its index in that stall's schedule.
#[derive(Clone, Copy)]
struct Purchase {
    group: usize,
    index: usize,
}

impl Purchase {
    fn create_id(self) -> SubmissionId {
        format!("g{}-t{}", self.group, self.index).parse().expect("the id is valid")
    }
}

impl Customer {
    /// Returns `None` if the plan gives `device` no purchase.
    pub fn new(shard: Arc<Shard>, device: usize, node: &Client) -> Option<Self> {
        Some(Self { shard, device, node: node.clone() }).filter(|customer| customer.iter_purchases().next().is_some())
    }

    fn iter_purchases(&self) -> impl Iterator<Item = Purchase> {
        self.shard.list_visited_stalls(self.device).into_iter().flat_map(|group| {
            let transfers = self.shard.groups[&group].schedule.transfers.iter().enumerate();
            transfers
                .filter(|(_, transfer)| transfer.payer == self.device)
                .map(move |(index, _)| Purchase { group, index })
        })
    }

    /// Makes the purchases that are still due, and waits for the results of the earlier ones. Returns only if the node fails.
    pub async fn follow_plan(self) -> Result<()> {
        if self.node.list_tickets().await?.is_empty() {
            self.node.add_ticket(&NewTicket { ticket: self.shard.plan.derive_ticket(self.device).to_string() }).await?;
        }
        let start_s = self.shard.read_clock_s();
        let mut tasks = JoinSet::from_iter(self.iter_purchases().map(|each| self.clone().run_purchase(each, start_s)));
        while let Some(result) = tasks.join_next().await {
            result??;
        }
        std::future::pending().await
    }

    async fn run_purchase(self, purchase: Purchase, start_s: f64) -> Result<()> {
        let (Purchase { group, index }, shard) = (purchase, &self.shard);
        let (stall, id) = (&shard.groups[&group], purchase.create_id());
        let (transfer, is_due) = (stall.schedule.transfers[index], stall.schedule.transfers[index].time_s >= start_s);
        if is_due {
            shard.sleep_until(transfer.time_s).await;
            let payment = StallPayment {
                id: id.clone(),
                code: stall.customer_code.as_ref().expect("a stall has a code").to_string(),
                amount: transfer.amount,
                name: format!("d{}", self.device),
                reference: String::new(),
                ticket: None,
                timeout_s: None,
                is_new_id: true,
                is_further_order: true,
            };
            if tokio::time::timeout(SUBMIT_TIMEOUT, retry_call(|| self.node.pay_stall(&payment))).await != Ok(true) {
                return self.node.get_node_info().await.map(drop).map_err(Into::into);
            }
            self.record_observation(group, Observation::Accepted(index, shard.measure_latency_ms(transfer.time_s)));
        } else if !shard
            .journal
            .read_history(group, self.device, |history| history.list_pending_transfers().any(|each| each == index))
        {
            return Ok(());
        }
        let view = match self.node.select_group(stall.id).wait_for_outcome(&id).await {
            // The audit reports a lost purchase.
            Err(huddle_api::Error::Refused(_)) => return Ok(()),
            result => result?,
        };
        if let Some(position) = view.position {
            let balance_change =
                if view.state == SubmissionState::Applied { -transfer.amount.cast_signed() } else { 0 };
            let latency_ms = is_due.then(|| shard.measure_latency_ms(transfer.time_s));
            let entry = FinalEntry { position, balance_change, transfer: Some(index), latency_ms };
            self.record_observation(group, Observation::Final(entry));
        }
        Ok(())
    }

    fn record_observation(&self, group: usize, observation: Observation) {
        self.shard.journal.append_record(Record::Member { group, device: self.device, observation });
    }

    /// Reads the ticket's value and the files for settlement, and checks that the node still holds each accepted purchase.
    pub async fn audit_customer(&self) -> Result<CustomerResult> {
        let remaining = self.node.list_tickets().await?.iter().map(|ticket| ticket.remaining).sum();
        let mut files = Vec::from_iter(
            self.node.list_ticket_evidence(Default::default()).await?.into_iter().map(|evidence| evidence.file),
        );
        let mut violations = Vec::new();
        for purchase @ Purchase { group, index } in self.iter_purchases() {
            let (is_accepted, position) =
                self.shard.journal.read_history(group, self.device, |history| history.find_transfer(index));
            let client = self.node.select_group(self.shard.groups[&group].id);
            match client.get_submission(&purchase.create_id(), Default::default()).await {
                Err(huddle_api::Error::Refused(_)) if !is_accepted => {}
                Err(huddle_api::Error::Refused(detail)) => {
                    violations.push(format!(
                        "P6: the acknowledged purchase {index} at group {group} is lost: {}",
                        detail.code
                    ));
                }
                Err(error) => return Err(error.into()),
                Ok(view) if position.is_some() && view.position != position => {
                    violations.push(format!(
                        "P1: purchase {index} at group {group} has moved from {position:?} to {:?}",
                        view.position
                    ));
                }
                Ok(_) => {
                    if let Some(position) = position.filter(|_| index.is_multiple_of(RECEIPT_STRIDE)) {
                        files.push(client.export_receipt(position).await?);
                    }
                }
            }
        }
        Ok(CustomerResult { device: self.device, remaining, files, violations })
    }
}

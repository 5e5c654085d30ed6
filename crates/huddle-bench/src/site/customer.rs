//! The client of one device as a customer of the stalls on its channel, for one run of its process.

use std::sync::Arc;

use anyhow::Result;
use huddle_api::{Client, NewTicket, StallPayment};
use huddle_engine::{SubmissionId, SubmissionState, SubmissionView};
use tokio::task::JoinSet;

use super::journal::{FinalEntry, Observation, Record};
use super::result::CustomerResult;
use super::shard::Shard;
use super::submission::{describe_state, submit_payment};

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
        let mut tasks = JoinSet::from_iter(self.iter_purchases().map(|each| self.clone().run_purchase(each)));
        while let Some(result) = tasks.join_next().await {
            result??;
        }
        std::future::pending().await
    }

    async fn run_purchase(self, purchase: Purchase) -> Result<()> {
        let (Purchase { group, index }, shard) = (purchase, &self.shard);
        let (stall, id) = (&shard.groups[&group], purchase.create_id());
        let transfer = stall.schedule.transfers[index];
        if shard.is_submission_due(group, self.device, index) {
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
            let (call, measure_latency_ms) =
                (|| self.node.pay_stall(&payment), || shard.measure_latency_ms(transfer.time_s));
            submit_payment(index, call, measure_latency_ms, |each| self.record_observation(group, each)).await;
        } else if !shard
            .journal
            .read_history(group, self.device, |history| history.list_pending_transfers().any(|each| each == index))
        {
            return Ok(());
        }
        match self.node.select_group(stall.id).wait_for_outcome(&id).await {
            // The audit reports a lost purchase, and finds one whose call the node executes later.
            Err(huddle_api::Error::Refused(_)) => {}
            result => self.record_purchase(purchase, &result?),
        }
        Ok(())
    }

    /// Records that the node holds `purchase`, and its result if `view` has one.
    fn record_purchase(&self, Purchase { group, index }: Purchase, view: &SubmissionView) {
        let transfer = self.shard.groups[&group].schedule.transfers[index];
        let latency_ms = self.shard.measure_latency_ms(transfer.time_s);
        self.record_observation(group, Observation::Accepted(index, latency_ms));
        if let Some(position) = view.position {
            let balance_change =
                if view.state == SubmissionState::Applied { -transfer.amount.cast_signed() } else { 0 };
            let latency_ms = (transfer.time_s >= self.shard.started_s).then_some(latency_ms);
            let entry = FinalEntry { position, balance_change, transfer: Some(index), latency_ms };
            self.record_observation(group, Observation::Final(entry));
        } else {
            self.record_observation(group, Observation::LastState(index, describe_state(view)));
        }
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
                Ok(view) => {
                    if position.is_none() {
                        self.record_purchase(purchase, &view);
                    }
                    if let Some(position) = view.position.filter(|_| index.is_multiple_of(RECEIPT_STRIDE)) {
                        files.push(client.export_receipt(position).await?);
                    }
                }
            }
        }
        Ok(CustomerResult { device: self.device, remaining, files, violations })
    }
}

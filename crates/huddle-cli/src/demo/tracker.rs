//! Follows each automatic payment from its submission until payer and payee both report it final.

use std::collections::{BTreeMap, VecDeque};
use std::fmt;
use std::time::Instant;

use anyhow::{Result, ensure};
use hdrhistogram::Histogram;
use huddle_engine::{EntryKind, EntryResult, EntryView, SubmissionId};
use huddle_types::PublicKey;
use serde::Serialize;

const MAX_SAMPLE_COUNT: usize = 120;

#[derive(Clone, Copy)]
pub struct Payment {
    pub payer_index: usize,
    pub payee: PublicKey,
    pub amount: u64,
}

/// Time from submission until both ends report a payment final.
#[derive(Clone, Copy, Serialize)]
pub struct Latency {
    p50_ms: u64,
    p99_ms: u64,
}

/// The figures of one second.
#[derive(Clone, Copy, Serialize)]
pub struct Sample {
    latency: Option<Latency>,
    airtime_ratio: f64,
}

/// The figures of the whole run.
#[derive(Serialize)]
pub struct Totals {
    final_count: u64,
    rejected_count: u64,
    pending_count: usize,
    latency: Option<Latency>,
}

impl fmt::Display for Totals {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "{} final, {} pending, {} rejected",
            self.final_count, self.pending_count, self.rejected_count
        )?;
        self.latency
            .map_or(Ok(()), |Latency { p50_ms, p99_ms }| write!(formatter, ", p50 {p50_ms} ms, p99 {p99_ms} ms"))
    }
}

pub struct PaymentTracker {
    submitted_count: u64,
    rejected_count: u64,
    pending: BTreeMap<SubmissionId, (Payment, Instant)>,
    /// Applied transfers that only one end has reported, by position.
    first_reports: BTreeMap<u64, EntryView>,
    run_latency_ms: Histogram<u64>,
    sample_latency_ms: Histogram<u64>,
    samples: VecDeque<Sample>,
}

impl PaymentTracker {
    pub fn new() -> Self {
        let histogram = Histogram::new(3).expect("3 significant digits are in range");
        Self {
            submitted_count: 0,
            rejected_count: 0,
            pending: BTreeMap::new(),
            first_reports: BTreeMap::new(),
            run_latency_ms: histogram.clone(),
            sample_latency_ms: histogram,
            samples: VecDeque::new(),
        }
    }

    /// Starts timing `payment` and returns the id under which to submit it.
    pub fn record_submission(&mut self, payment: Payment) -> SubmissionId {
        self.submitted_count += 1;
        let id: SubmissionId = format!("demo-{}", self.submitted_count).parse().expect("the id is well formed");
        self.pending.insert(id.clone(), (payment, Instant::now()));
        id
    }

    pub fn record_rejection(&mut self, id: &SubmissionId) {
        self.rejected_count += u64::from(self.pending.remove(id).is_some());
    }

    /// Records one node's report of a final entry. Fails if payer, payee and submission disagree.
    pub fn record_entry(&mut self, entry: EntryView) -> Result<()> {
        match (entry.kind, entry.result, &entry.submission_id) {
            (EntryKind::Transfer, EntryResult::Applied, _) => match self.first_reports.remove(&entry.position) {
                Some(first_report) => return self.complete_payment([first_report, entry]),
                None => drop(self.first_reports.insert(entry.position, entry)),
            },
            (_, EntryResult::Rejected, Some(id)) => self.record_rejection(id),
            _ => {}
        }
        Ok(())
    }

    fn complete_payment(&mut self, reports: [EntryView; 2]) -> Result<()> {
        let id = reports.iter().find_map(|entry| entry.submission_id.as_ref());
        // Payments made in a wallet are not tracked.
        let Some((payment, submitted_at)) = id.and_then(|id| self.pending.remove(id)) else { return Ok(()) };
        for entry in reports {
            let payee = entry.counterparty.and_then(|label| label.key);
            let is_expected = (payee, entry.amount) == (Some(payment.payee), Some(payment.amount));
            ensure!(is_expected, "a node reports another payee or amount at position {}", entry.position);
        }
        let latency_ms = submitted_at.elapsed().as_millis() as u64;
        self.run_latency_ms.record(latency_ms)?;
        Ok(self.sample_latency_ms.record(latency_ms)?)
    }

    /// Ends one second's sample.
    pub fn record_sample(&mut self, airtime_ratio: f64) {
        if self.samples.len() == MAX_SAMPLE_COUNT {
            self.samples.pop_front();
        }
        self.samples.push_back(Sample { latency: summarize_latency(&self.sample_latency_ms), airtime_ratio });
        self.sample_latency_ms.reset();
    }

    pub fn list_samples(&self) -> Vec<Sample> {
        self.samples.iter().copied().collect()
    }

    pub fn list_pending_payments(&self) -> Vec<(SubmissionId, Payment)> {
        self.pending.iter().map(|(id, &(payment, _))| (id.clone(), payment)).collect()
    }

    pub fn get_totals(&self) -> Totals {
        Totals {
            final_count: self.run_latency_ms.len(),
            rejected_count: self.rejected_count,
            pending_count: self.pending.len(),
            latency: summarize_latency(&self.run_latency_ms),
        }
    }
}

fn summarize_latency(histogram: &Histogram<u64>) -> Option<Latency> {
    (!histogram.is_empty())
        .then(|| Latency { p50_ms: histogram.value_at_quantile(0.5), p99_ms: histogram.value_at_quantile(0.99) })
}

#[cfg(test)]
mod tests {
    use super::*;

    const PAYMENT: Payment = Payment { payer_index: 0, payee: PublicKey([2; 32]), amount: 100 };

    fn build_report(amount: u64, submission_id: Option<SubmissionId>) -> EntryView {
        let entry = serde_json::json!({
            "position": 7, "unix_time_ms": 0, "kind": "transfer", "result": "applied", "reference": "",
            "counterparty": { "id": 1, "key": PAYMENT.payee, "name": "Ben" },
            "amount": amount, "submission_id": submission_id,
        });
        serde_json::from_value(entry).unwrap()
    }

    #[test]
    fn payment_is_final_only_once_the_payee_reports_the_same_amount() {
        for (payee_amount, is_expected_final) in [(PAYMENT.amount, true), (PAYMENT.amount + 1, false)] {
            let mut tracker = PaymentTracker::new();
            let id = tracker.record_submission(PAYMENT);
            tracker.record_entry(build_report(PAYMENT.amount, Some(id))).unwrap();
            assert_eq!(tracker.get_totals().pending_count, 1);
            assert_eq!(tracker.record_entry(build_report(payee_amount, None)).is_ok(), is_expected_final);
            assert_eq!(tracker.get_totals().final_count, u64::from(is_expected_final));
        }
    }
}

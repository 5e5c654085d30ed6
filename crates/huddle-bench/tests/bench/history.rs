//! Builds synthetic histories.

use huddle_bench::analysis::{Findings, GroupAnalysis};
use huddle_bench::backend::{NodeId, TransferId};
use huddle_bench::history::{Content, FinalTransfer, Payment, Record};
use huddle_bench::scenario::FaultKind;
use huddle_engine::EntryResult;
use huddle_types::{Hash, SecretKey};

/// Every synthetic transfer has this content.
pub const PAYMENT: Payment = Payment { payer: NodeId(0), payee: NodeId(1), amount: 10 };
pub const DISHONEST_NODE: u32 = 3;

pub fn create_key(node: u32) -> SecretKey {
    SecretKey::from_seed([node as u8; 32])
}

pub fn create_transfer(position: u64) -> FinalTransfer {
    FinalTransfer { position, result: EntryResult::Applied, payment: PAYMENT }
}

/// A history of four voters, whose quorum is three.
pub struct History {
    analysis: GroupAnalysis,
    time_us: u64,
}

impl History {
    pub fn new() -> Self {
        let mut history = Self { analysis: GroupAnalysis::default(), time_us: 0 };
        for node in 0..4 {
            let key = create_key(node).get_public_key();
            history.add_record(node, Content::Join { key, is_honest: node != DISHONEST_NODE }).add_head(node, 0);
        }
        history.add_roster(0, 1, &[0, 1, 2, 3]).add_record(0, Content::LoadStart);
        history
    }

    pub fn advance_ms(&mut self, duration_ms: u64) -> &mut Self {
        self.time_us += duration_ms * 1000;
        self
    }

    pub fn add_record(&mut self, node: u32, content: Content) -> &mut Self {
        self.analysis.handle_record(&Record { time_us: self.time_us, group: 0, node: NodeId(node), content });
        self
    }

    pub fn add_submit(&mut self, id: u32) -> &mut Self {
        self.add_record(0, Content::Submit { id: TransferId(id), payment: PAYMENT, is_first: false })
    }

    pub fn add_final(&mut self, node: u32, id: u32, position: u64) -> &mut Self {
        self.add_record(node, Content::Final { id: TransferId(id), transfer: create_transfer(position) })
    }

    pub fn add_head(&mut self, node: u32, position: u64) -> &mut Self {
        self.add_record(node, Content::Head { position, log_root: Hash([position as u8; 32]), pending_count: 0 })
    }

    pub fn add_roster(&mut self, node: u32, epoch: u64, voters: &[u32]) -> &mut Self {
        self.add_record(node, Content::Roster { epoch, voters: voters.iter().copied().map(NodeId).collect() })
    }

    pub fn add_departure(&mut self, node: u32, cause: FaultKind) -> &mut Self {
        self.add_record(node, Content::Depart { cause, is_permanent: false })
    }

    pub fn add_return(&mut self, node: u32, cause: FaultKind) -> &mut Self {
        self.add_record(node, Content::Return { cause })
    }

    pub fn set_side(&mut self, node: u32, side: Option<u32>) -> &mut Self {
        self.add_record(node, Content::Partition { side, one_way: false })
    }

    pub fn compute_findings(&mut self) -> Findings {
        self.add_record(0, Content::End);
        Findings::from_groups(&[&self.analysis])
    }
}

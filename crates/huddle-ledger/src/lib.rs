//! The replicated state machine of one group: it executes ordered events and commits to the result.
//!
//! [`Ledger`] holds accounts, membership and the log's Merkle peaks. [`verify_chain`] and [`Ledger::from_snapshot`]
//! let a node skip ahead, and [`verify_proof_file`] checks exported evidence with no node.
//! The rules are specified in `docs/protocol/ledger.md` and `docs/protocol/membership.md`.

mod admission;
mod archive;
mod audit;
mod block;
mod chain;
mod clearing;
mod clock;
mod conflict;
mod debts;
mod draw_index;
mod draws;
mod execution;
mod expenses;
mod founder_transfers;
mod hosts;
mod identity;
mod known_stalls;
mod ledger;
mod log_conflict;
mod log_suffix;
mod membership;
pub mod merkle;
mod money;
mod prepare;
mod proof_file;
mod provisional;
mod receipt;
mod reconcile;
mod refund;
mod renewal;
mod requests;
mod roster_plan;
mod sale_book;
mod sale_receipt;
#[cfg(feature = "testing")]
pub mod sale_testing;
mod sales;
mod sales_index;
mod snapshot;
mod stall;
mod state;
mod statement;
mod statement_sales;
mod tail;
#[cfg(feature = "testing")]
pub mod testing;

pub use audit::AuditError;
pub use block::BlockOutcome;
pub use chain::{ChainError, select_chain, verify_chain};
pub use clearing::{ClearedAccount, Clearing, Payment};
pub use clock::{CLOCK_TOLERANCE_S, MAX_CLOCK_LEAD_S};
pub use conflict::{Contradiction, HistoryConflict};
pub use debts::{CopyState, CountedExpense, Debts, GroupDebts, NetPosition};
pub use draw_index::DrawIndex;
pub use expenses::{build_expense, check_carried_size};
pub use founder_transfers::{FounderTransfer, ListedTransfer, TransferSelector};
pub use identity::Identity;
pub use known_stalls::{Attestation, KnownStalls};
pub use ledger::Ledger;
pub use log_conflict::LogConflict;
pub use log_suffix::LogSuffix;
pub use membership::Membership;
pub use prepare::{PrepareError, split_expense};
pub use proof_file::{
    MAX_FILE_BYTES, Proof, ProofError, VerifiedProof, add_log_suffix, attest_statement, countersign_statement,
    mark_ticket_evidence, verify_proof_file,
};
pub use provisional::{ProvisionalLedger, affects_debts};
pub use receipt::Receipt;
pub use refund::get_refunded_total;
pub use renewal::{Cut, Renewal, RenewalError, StoreStatus, Support, assess_support, get_max_lost_count};
pub use requests::OpenRequest;
pub use sale_book::{FIRST_SALE_ACCOUNT, SaleBook, UnpaidSales};
pub use sale_receipt::{ConflictingResult, SaleConflict, VerifiedSaleReceipt};
pub use sales::MAX_SALES_INDEX_LENGTH;
pub use sales_index::SalesIndex;
pub use snapshot::{Snapshot, SnapshotError};
pub use statement::{Statement, VerifiedStatement};
pub use tail::Tail;

//! The JSON file format of everything that verifies offline, and its one verification entry point.

use std::fmt;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::Duration;

use huddle_types::{
    CertificateConflict, DoubleDrawProof, ForkProof, Genesis, GroupId, InvalidEvent, PublicKey, Purpose, SaleReceipt,
    SaleResult, SaleTerms, SecretKey, Signature, Verifier,
};
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;

use crate::execution::ensure;
use crate::{
    Attestation, AuditError, ChainError, ConflictingResult, HistoryConflict, Identity, KnownStalls, LogConflict,
    LogSuffix, Receipt, SaleConflict, SnapshotError, Statement, VerifiedSaleReceipt, VerifiedStatement,
};

/// Version 1 lacks the events of a statement and the statement of a receipt.
const VERSION: u32 = 2;
/// The size of the largest proof file that is read.
pub const MAX_FILE_BYTES: u64 = 256 << 20;

/// The content of a proof file. The parameters are those of [`VerifiedProof`] after verification.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Proof<S = Statement, R = SaleReceipt> {
    /// A key signed two conflicting events.
    Fork(Box<ForkProof>),
    /// A ticket's value was signed over twice.
    DoubleDraw(Box<DoubleDrawProof>),
    /// Keys signed two conflicting checkpoints.
    CertificateConflict(Box<CertificateConflict>),
    /// A record is final.
    Receipt(Box<Receipt<S>>),
    /// A group had these balances.
    Statement(Box<S>),
    /// A group's voters made two histories final.
    HistoryConflict(Box<HistoryConflict<S>>),
    /// Keys signed the checkpoints of two different logs.
    LogConflict(Box<LogConflict>),
    /// A stall's voters gave a customer's request this result.
    SaleReceipt(Box<R>),
    /// A stall's voters signed a result that contradicts another, or a statement.
    SaleConflict(Box<SaleConflict<S, R>>),
}

/// A proof that passed [`verify_proof_file`]. `Display` states in one line what it shows.
pub type VerifiedProof = Proof<VerifiedStatement, VerifiedSaleReceipt>;

/// Other fields are ignored, such as the `member_payments` of release 0.4.
#[derive(Serialize, Deserialize)]
struct Envelope<P> {
    version: u32,
    proof: P,
    /// See [`mark_ticket_evidence`].
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    is_ticket_evidence: bool,
    /// See [`Statement::sign_known_stalls`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    known_stalls: Option<KnownStalls>,
    /// See [`add_log_suffix`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    log_suffix: Option<LogSuffix>,
    /// See [`Statement::countersign_known_stalls`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    countersignature: Option<Signature>,
    /// See [`Statement::with_founder_transfers`].
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    founder_transfers: Vec<crate::FounderTransfer>,
}

/// Why a proof is refused.
#[derive(Debug, thiserror::Error)]
pub enum ProofError {
    /// The file does not parse. The message escapes the parts of the file that it quotes.
    #[error("not a Huddle proof file: {}", .0.to_string().escape_debug())]
    Malformed(serde_json::Error),
    /// The file has an unknown format version.
    #[error("proof file version {0} is not supported; this build reads versions 1 to {VERSION}")]
    Version(u32),
    /// The proof is about another group than the caller expects.
    #[error("the proof is not about group {0}")]
    OtherGroup(GroupId),
    /// The certificates do not follow from the group id.
    #[error(transparent)]
    Chain(#[from] ChainError),
    /// The state is not the certified one.
    #[error(transparent)]
    Snapshot(#[from] SnapshotError),
    /// The certified state breaks a rule about money.
    #[error(transparent)]
    Audit(#[from] AuditError),
    /// An event after the checkpoint is forged or malformed.
    #[error("an event after the checkpoint is invalid: {0}")]
    Event(#[from] InvalidEvent),
    /// The events after the checkpoint take too long to order.
    #[error(
        "the events after the checkpoint take over {0:?} of CPU time to order; export the file again after the group's next checkpoint"
    )]
    ReplayTimeout(Duration),
    /// The proof does not show what it claims.
    #[error("{0}")]
    Invalid(&'static str),
}

impl Proof {
    /// Returns the content of the proof's file.
    pub fn to_json(&self) -> String {
        let (known_stalls, founder_transfers) = match self {
            Self::Statement(statement) => (statement.known_stalls.clone(), statement.founder_transfers.clone()),
            _ => Default::default(),
        };
        serde_json::to_string(&Envelope {
            version: VERSION,
            proof: self,
            is_ticket_evidence: false,
            log_suffix: None,
            countersignature: known_stalls.as_ref().and_then(|each| each.countersignature),
            known_stalls,
            founder_transfers,
        })
        .expect("every map key is a number")
    }
}

/// Returns `file` marked as ticket evidence, or `None` if it does not parse. Such a statement ends where value returned to a
/// ticket, so an open one is a customer's file even if its exporter is staff. Releases up to 0.4.0 ignore the mark.
pub fn mark_ticket_evidence(file: &str) -> Option<String> {
    let envelope: Envelope<&RawValue> = serde_json::from_str(file).ok()?;
    serde_json::to_string(&Envelope { is_ticket_evidence: true, ..envelope }).ok()
}

/// Returns the statement `file` with `attestation`, or `None` if it has no [`KnownStalls`]. The device must have had all
/// of `attestation` before it exported `file`. The result needs [`countersign_statement`].
pub fn attest_statement(file: &str, attestation: Attestation, vendor_key: &SecretKey) -> Option<String> {
    let mut envelope: Envelope<&RawValue> = serde_json::from_str(file).ok()?;
    envelope.known_stalls.as_mut()?.add_attestation(attestation, vendor_key);
    serde_json::to_string(&Envelope { countersignature: None, ..envelope }).ok()
}

/// Like [`Statement::countersign_known_stalls`], for the statement `file`. Returns `None` if it has no [`KnownStalls`].
pub fn countersign_statement(file: &str, exporter_key: &SecretKey) -> Option<String> {
    let mut envelope: Envelope<&RawValue> = serde_json::from_str(file).ok()?;
    let known_stalls = envelope.known_stalls.as_mut()?;
    known_stalls.countersign(exporter_key);
    envelope.countersignature = known_stalls.countersignature;
    serde_json::to_string(&envelope).ok()
}

/// Returns the statement `file` with the last records of its log, or `None` if it does not parse. They show whether the group
/// has applied the entries that a continuation has copied. Release 0.5.0 ignores them.
pub fn add_log_suffix(file: &str, log_suffix: LogSuffix) -> Option<String> {
    let envelope: Envelope<&RawValue> = serde_json::from_str(file).ok()?;
    serde_json::to_string(&Envelope { log_suffix: Some(log_suffix), ..envelope }).ok()
}

/// Parses and verifies a proof file of any kind, with no node and no group state.
///
/// Anyone can found a group and certify anything in it, so a receipt or a statement means something only for a known
/// group id: pass it as `expected_group`, or compare the id in the result.
pub fn verify_proof_file(
    content: &[u8],
    expected_group: Option<GroupId>,
    verifier: &dyn Verifier,
) -> Result<VerifiedProof, ProofError> {
    // A founder can certify any state, and execution asserts invariants that only its own states are known to have.
    catch_unwind(AssertUnwindSafe(|| verify_content(content, expected_group, verifier)))
        .unwrap_or(Err(ProofError::Invalid("the certified state violates an invariant of the ledger")))
}

fn verify_content(
    content: &[u8],
    expected_group: Option<GroupId>,
    verifier: &dyn Verifier,
) -> Result<VerifiedProof, ProofError> {
    // Windows programs add a byte order mark when they save the text.
    let content = content.strip_prefix("\u{feff}".as_bytes()).unwrap_or(content);
    let envelope: Envelope<&RawValue> = serde_json::from_slice(content).map_err(ProofError::Malformed)?;
    ensure((1..=VERSION).contains(&envelope.version), ProofError::Version(envelope.version))?;
    let verified = match serde_json::from_str::<Proof>(envelope.proof.get()).map_err(ProofError::Malformed)? {
        Proof::Fork(proof) if proof.verify(verifier) => Proof::Fork(proof),
        Proof::DoubleDraw(proof) if proof.verify(verifier) => Proof::DoubleDraw(proof),
        Proof::CertificateConflict(conflict) if conflict.verify(verifier) => Proof::CertificateConflict(conflict),
        Proof::LogConflict(conflict) if conflict.verify(verifier) => Proof::LogConflict(conflict),
        Proof::Receipt(receipt) => Proof::Receipt(Box::new(receipt.verify(verifier)?)),
        Proof::Statement(mut statement) => {
            statement.is_ticket_evidence = envelope.is_ticket_evidence && !statement.is_closed;
            statement.known_stalls = envelope.known_stalls;
            statement.founder_transfers = envelope.founder_transfers;
            statement.known_stalls.iter_mut().for_each(|each| each.countersignature = envelope.countersignature);
            let mut verified = statement.verify(verifier)?;
            if let Some(log_suffix) = envelope.log_suffix {
                verified.suffix_records = log_suffix.verify(verified.log())?;
            }
            Proof::Statement(Box::new(verified))
        }
        Proof::HistoryConflict(conflict) => Proof::HistoryConflict(Box::new(conflict.verify(verifier)?)),
        Proof::SaleReceipt(receipt) => Proof::SaleReceipt(Box::new(VerifiedSaleReceipt::verify(*receipt, verifier)?)),
        Proof::SaleConflict(conflict) => Proof::SaleConflict(Box::new(conflict.verify(verifier)?)),
        _ => return Err(ProofError::Invalid("the two signed values do not conflict, or a signature does not verify")),
    };
    match expected_group {
        Some(group) if !verified.list_groups().contains(&group) => Err(ProofError::OtherGroup(group)),
        _ => Ok(verified),
    }
}

impl VerifiedProof {
    /// Returns the group that the proof is about, or both groups of a double draw.
    pub fn list_groups(&self) -> Vec<GroupId> {
        match self {
            Self::Fork(proof) => vec![proof.group],
            Self::DoubleDraw(proof) => proof.draws.iter().map(|draw| draw.group).collect(),
            Self::CertificateConflict(conflict) => vec![conflict.group],
            Self::LogConflict(conflict) => vec![conflict.group],
            Self::Receipt(receipt) => vec![receipt.genesis.compute_group_id()],
            Self::Statement(statement) => vec![*statement.group()],
            Self::HistoryConflict(conflict) => vec![*conflict.statements[0].group()],
            Self::SaleReceipt(receipt) => vec![receipt.group],
            Self::SaleConflict(conflict) => vec![conflict.receipt.group],
        }
    }
}

fn describe_purchase(genesis: &Genesis, terms: &SaleTerms) -> String {
    let keys = Vec::from_iter(terms.draws.iter().map(|draw| draw.source.get_key().to_string())).join(" and ");
    let (amount, stall) = (genesis.currency.format_money(terms.get_amount()), genesis.name.as_str());
    format!(
        "purchase of {amount} with reference {:?} from {keys} ({:?}) at {stall:?}",
        terms.memo.as_str(),
        terms.get_customer_name().as_str()
    )
}

fn describe_sale_receipt(verified: &VerifiedSaleReceipt) -> String {
    let SaleReceipt { genesis, request, .. } = &verified.receipt;
    let result = match verified.result {
        SaleResult::Applied { position, refunded: 0 } => format!("applied, final at position {position}"),
        SaleResult::Applied { position, refunded } => {
            format!("applied, final at position {position}, with {} REFUNDED", genesis.currency.format_money(refunded))
        }
        SaleResult::Rejected { position, reason } => format!("REJECTED ({reason}), final at position {position}"),
        SaleResult::Repeated { position, .. } => {
            format!("NOT PAID, because it repeats the purchase at position {position}")
        }
        SaleResult::NeverOrdered => "NOT PAID, because the stall will never order it".to_owned(),
        SaleResult::SourceClosed => "NOT PAID, because the stall has closed one of its tickets or top-ups".to_owned(),
    };
    format!("{}, {result}", describe_purchase(genesis, &request.terms))
}

fn describe_record(receipt: &Receipt<VerifiedStatement>) -> String {
    let result = receipt.record.get_rejection().map_or("applied".to_owned(), |reason| format!("REJECTED ({reason})"));
    if let Some(sale) = receipt.record.as_sale_record() {
        return format!("{}, {result}", describe_purchase(&receipt.genesis, &sale.request.terms));
    }
    if let Some(refund) = receipt.record.as_entry().and_then(|entry| entry.operation.as_sale_refund()) {
        let amount = receipt.genesis.currency.format_money(refund.amount);
        return format!("refund for position {} of {amount}, {result}", refund.position);
    }
    let Some((entry, transfer)) =
        receipt.record.as_entry().and_then(|entry| Some((entry, entry.operation.as_transfer()?)))
    else {
        return "a record that is not a transfer".to_owned();
    };
    let [payer, payee] = [entry.account, transfer.payee].map(|id| {
        let describe = |party: Identity| format!("{} ({:?})", party.key, party.name.as_str());
        receipt.find_party(id).map_or_else(|| format!("account {}", id.0), describe)
    });
    let kind = match transfer.get_purpose() {
        Purpose::Refund(position) => format!("refund for position {position}"),
        Purpose::Payment | Purpose::Request(_) => "transfer".to_owned(),
    };
    let amount = receipt.genesis.currency.format_money(transfer.amount);
    format!("{kind} of {amount} from {payer} to {payee}, {result}")
}

fn describe_statement(statement: &VerifiedStatement) -> String {
    let account_count = statement.list_accounts().len();
    let mut text = format!("{account_count} accounts after {} records", statement.log().length());
    if let missing_count @ 1.. = statement.get_missing_account_count() {
        text += &format!(", INCOMPLETE ({missing_count} archived accounts are missing)");
    }
    if let sale_count @ 1.. = statement.sales().iter_applied_sales().count() {
        text += &format!(", {sale_count} sales");
        if let missing_count @ 1.. = sale_count - statement.list_proven_sales().len() {
            text += &format!(", INCOMPLETE (the signed requests of {missing_count} sales are missing)");
        }
    }
    match statement.uncertified_records().len() {
        _ if statement.is_closed() => text + ", closed",
        0 => text + ", NOT CLOSED",
        count => text + &format!(", NOT CLOSED ({count} later records are not proven)"),
    }
}

fn describe_accusation(keys: &[PublicKey]) -> String {
    let keys: Vec<_> = keys.iter().map(ToString::to_string).collect();
    let scope = "the file accuses only these keys, and does not show that they are voters of the group";
    format!("both are signed by {}; {scope}", keys.join(", "))
}

impl fmt::Display for VerifiedProof {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (kind, claim) = match self {
            Self::Fork(proof) => {
                let sequence = proof.headers[0].header.id.sequence;
                let claim = format!("key {} signed two different events with sequence {sequence}", proof.key);
                ("fork", claim + "; the file does not show that the key is a member")
            }
            Self::DoubleDraw(proof) => {
                let DoubleDrawProof { ticket, draws: [first, second] } = &**proof;
                let amount = ticket.currency.format_money(first.range.get_overlap(&second.range));
                (
                    "double draw",
                    format!("ticket {} was drawn twice for {amount}; its issuer is {}", ticket.key, ticket.issuer),
                )
            }
            Self::CertificateConflict(conflict) => {
                ("conflicting certificates", describe_accusation(&conflict.get_accused_keys()))
            }
            Self::LogConflict(conflict) => {
                let accusation = describe_accusation(&conflict.get_accused_keys());
                (
                    "conflicting certificates",
                    format!("their first {} records differ, and {accusation}", conflict.length),
                )
            }
            Self::Receipt(receipt) => {
                ("receipt", format!("{}, final at position {}", describe_record(receipt), receipt.position))
            }
            Self::SaleReceipt(receipt) => ("receipt", describe_sale_receipt(receipt)),
            Self::SaleConflict(conflict) => {
                let other = match &conflict.other {
                    ConflictingResult::Receipt(other) => format!("another shows a {}", describe_sale_receipt(other)),
                    ConflictingResult::Statement(other) => {
                        format!("its log of {} records does not", other.log().length())
                    }
                };
                let signers =
                    Vec::from_iter(conflict.receipt.list_signers().iter().map(ToString::to_string)).join(", ");
                let receipt = describe_sale_receipt(&conflict.receipt);
                ("conflicting results", format!("a receipt signed by {signers} shows a {receipt}, and {other}"))
            }
            Self::Statement(statement) => ("statement", describe_statement(statement)),
            Self::HistoryConflict(conflict) => {
                let [first, second] = conflict.statements.each_ref().map(|statement| statement.log().length());
                let reason = conflict.find_contradiction().map(|reason| reason.to_string()).unwrap_or_default();
                (
                    "conflicting histories",
                    format!("its voters made logs of {first} and {second} records final, and {reason}"),
                )
            }
        };
        let groups: Vec<_> = self.list_groups().iter().map(|group| format!("group {group}")).collect();
        write!(formatter, "{kind} in {}: {claim}", groups.join(" and "))
    }
}

//! What the device store holds of the stalls that the device has visited. The encodings are stored.

use std::sync::Arc;
use std::time::Duration;

use huddle_customer::TrustedRoster;
use huddle_customer::frame::CREDITED_NET_DRAWN;
use huddle_engine::{Expiry, Request, SubmissionId};
use huddle_types::{
    Amount, GroupId, Instant, Memo, Name, Position, PublicKey, Rejection, SaleRequest, SaleResult, StallCode,
    TimestampMs, TopUp,
};
use serde::{Deserialize, Serialize};

use crate::stored_receipt::{ReceiptInterner, StoredReceipt};

/// A stall whose code the device has scanned.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct VisitRecord {
    /// Rises with each change, and decides between two copies.
    pub revision: u64,
    /// The code with the latest pin.
    pub code: StallCode,
    pub roster: Option<TrustedRoster>,
    pub state: VisitState,
}

/// The device's relation to a stall. Scanning its code again makes it `Open`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum VisitState {
    Open,
    /// The stall has said so, without a signature.
    Dissolved,
    /// Only the phase shows this. Each purchase has its own [`PurchaseRecord::is_left`].
    Left,
    /// Like `Left`, and the stall is not listed.
    Deleted,
}

/// One id at one stall.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct PurchaseRecord {
    pub id: SubmissionId,
    /// Orders the device's purchases at all stalls.
    pub sequence: u64,
    pub order: Order,
    pub submitted_ms: TimestampMs,
    pub progress: Progress,
    /// The result of the purchase's first request, if another device of the key signed that. It moves no value here.
    pub foreign_result: Option<SaleResult>,
    /// Whether the customer has left the stall since it was signed, and so agreed to pay the vendor again elsewhere.
    pub is_left: bool,
    /// See [`Expiry::deadline`].
    #[serde(skip)]
    pub deadline: Option<Instant>,
    /// `None` if an earlier run of the node has submitted it.
    #[serde(skip)]
    pub submitted_at: Option<Instant>,
    /// Until when a purchase can be its retry. It is `None` if that time had passed when this run started.
    #[serde(skip)]
    pub retry_deadline: Option<Instant>,
}

/// What a client asked to pay.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Order {
    /// The client's form of the fields below.
    pub request: Request,
    pub amount: Amount,
    pub memo: Memo,
    pub name: Name,
    /// The only ticket to draw on.
    pub ticket: Option<PublicKey>,
    pub timeout_s: u32,
    /// Whether it is no second attempt of another purchase.
    pub is_independent: bool,
    /// Whether the id is not known to be new, so that another device of the key may have paid under it.
    pub may_be_foreign: bool,
}

impl Order {
    /// Returns whether it pays a price code, which only its own stall accepts, and only once.
    pub fn has_price(&self) -> bool {
        huddle_types::Price::is_reference(self.memo.as_str())
    }

    /// Returns whether another stall may be paid instead. Only its own knows whether another device has paid the id, or anybody the
    /// price code.
    pub fn is_movable(&self) -> bool {
        !self.may_be_foreign && !self.has_price()
    }

    /// Returns whether another device may have paid it in a way that the stall would not recognize.
    pub fn may_be_paid_elsewhere(&self) -> bool {
        self.may_be_foreign && !self.has_price()
    }
}

/// ```text
/// Unsigned ---> Signed ---> Answered
///     +-------> Withdrawn
///     +-------> Moved
/// ```
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Progress {
    /// It holds no value, and nothing of it has left the device.
    Unsigned,
    /// This device will never sign it.
    Withdrawn { reason: Rejection, at_ms: TimestampMs },
    /// It holds its amount. Its record, if it gets one, is at `min_position` or later.
    Signed { request: SaleRequest, min_position: Position },
    /// Only the refunded amount of `result` still changes.
    Answered { result: SaleResult, receipt: Arc<StoredReceipt>, at_ms: TimestampMs },
    /// It was never signed here, and continues under the same id at this other stall of the vendor.
    Moved(GroupId),
}

impl PurchaseRecord {
    /// Returns whether this must not be paid together with `other`, a purchase that is pending at the same stall. A further
    /// order has second attempts too, but only later ones. A transfer has none.
    pub fn is_second_attempt_of(&self, other: &Self) -> bool {
        let is_earlier_purchase =
            other.sequence < self.sequence && matches!(other.order.request, Request::Purchase { .. });
        !self.order.is_independent && (!other.order.is_independent || is_earlier_purchase)
    }

    /// Returns a purchase that is submitted at `now`, when the wall clock reads `submitted_ms`.
    pub fn new(id: SubmissionId, sequence: u64, order: Order, now: Instant, submitted_ms: TimestampMs) -> Self {
        let (progress, deadline) = (Progress::Unsigned, Some(now + Duration::from_secs(order.timeout_s.into())));
        Self {
            id,
            sequence,
            order,
            submitted_ms,
            progress,
            foreign_result: None,
            is_left: false,
            deadline,
            submitted_at: Some(now),
            retry_deadline: Some(now + super::orders::RETRY_WINDOW),
        }
    }

    pub fn intern_receipt(&mut self, interner: &mut ReceiptInterner) {
        if let Progress::Answered { receipt, .. } = &mut self.progress {
            interner.intern_receipt(receipt);
        }
    }

    pub fn get_expiry(&self) -> Expiry {
        Expiry { submitted_ms: self.submitted_ms, timeout_s: self.order.timeout_s, deadline: self.deadline }
    }

    /// Returns whether it is signed and has no result.
    pub fn is_unanswered(&self) -> bool {
        matches!(self.progress, Progress::Signed { .. })
    }

    /// Returns whether the device is still working toward a result.
    pub fn is_open(&self) -> bool {
        matches!(self.progress, Progress::Unsigned | Progress::Signed { .. })
    }

    pub fn get_request(&self) -> Option<&SaleRequest> {
        match &self.progress {
            Progress::Signed { request, .. } => Some(request),
            Progress::Answered { receipt, .. } => Some(&receipt.request),
            Progress::Unsigned | Progress::Withdrawn { .. } | Progress::Moved(_) => None,
        }
    }

    /// Returns the result of this device's request.
    pub fn get_result(&self) -> Option<SaleResult> {
        if let Progress::Answered { result, .. } = self.progress { Some(result) } else { None }
    }

    /// Returns the position of the record that decided the purchase, and why that rejected it.
    pub fn get_outcome(&self) -> Option<(Position, Option<Rejection>)> {
        match self.foreign_result.or(self.get_result())? {
            SaleResult::Applied { position, .. } => Some((position, None)),
            SaleResult::Rejected { position, reason } => Some((position, Some(reason))),
            SaleResult::Repeated { position, rejection } => Some((position, rejection)),
            SaleResult::NeverOrdered | SaleResult::SourceClosed => None,
        }
    }

    /// Returns why this device has given the purchase up, while another device of the key can still pay it.
    pub fn get_withdrawal_reason(&self) -> Option<Rejection> {
        match self.progress {
            _ if self.foreign_result.is_some() => None,
            Progress::Withdrawn { reason, .. } => Some(reason),
            Progress::Answered { result: SaleResult::SourceClosed, .. } => Some(Rejection::TicketVisitLimit),
            _ => None,
        }
    }

    /// Returns the sum of the refunds, if the purchase is paid.
    pub fn get_refunded_amount(&self) -> Option<Amount> {
        match self.foreign_result.or(self.get_result())? {
            SaleResult::Applied { refunded, .. } => Some(refunded),
            SaleResult::Repeated { rejection: None, .. } => Some(0),
            _ => None,
        }
    }

    /// Returns whether another device's request can change what this device shows, by a payment or by its refund.
    pub fn depends_on_other_device(&self) -> bool {
        let is_own_sale = matches!(self.get_result(), Some(SaleResult::Applied { .. }));
        self.get_withdrawal_reason().is_some()
            || !is_own_sale && self.get_refunded_amount().is_some_and(|refunded| refunded < self.order.amount)
    }

    /// Returns how much of the signed value is back with its sources.
    pub fn get_returned_amount(&self) -> Amount {
        self.get_result().map_or(0, |result| result.get_returned_amount(self.order.amount))
    }

    /// Returns whether the purchase is paid or may turn out to be, here or by another device of the key.
    pub fn may_be_paid(&self) -> bool {
        self.is_open()
            || matches!(self.get_withdrawal_reason(), Some(Rejection::StoreRestored | Rejection::AmbiguousId))
            || matches!(self.get_outcome(), Some((_, None)))
    }

    /// Returns a value that rises with each change.
    pub fn get_rank(&self) -> (u8, bool, Option<Amount>) {
        let stage = match self.progress {
            Progress::Unsigned => 0,
            Progress::Withdrawn { .. } => 1,
            Progress::Moved(_) => 2,
            Progress::Signed { .. } => 3,
            Progress::Answered { .. } => 4,
        };
        (stage, self.foreign_result.is_some(), self.get_refunded_amount())
    }

    pub fn withdraw(&self, reason: Rejection, at_ms: TimestampMs) -> Self {
        Self { progress: Progress::Withdrawn { reason, at_ms }, ..self.clone() }
    }
}

/// A top-up, which is a ticket that one stall accepts.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct TopUpRecord {
    pub id: SubmissionId,
    pub top_up: TopUp,
    /// Whether the stall, while it was open, has told a device of the key that it accepts it.
    pub is_confirmed: bool,
    /// What other devices of the key have drawn. Nothing is drawn until the stall has told that.
    pub foreign_use: Option<ForeignUse>,
}

impl TopUpRecord {
    /// Returns why the stall's first answer has refused it.
    pub fn get_refusal(&self) -> Option<Rejection> {
        let used = self.foreign_use.filter(|_| !self.is_confirmed)?;
        Some(if used.net_drawn == CREDITED_NET_DRAWN { Rejection::DepositUsed } else { Rejection::Dissolved })
    }

    pub fn is_pending(&self) -> bool {
        !self.is_confirmed && self.foreign_use.is_none()
    }
}

/// The draws on a top-up that this device has not made.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct ForeignUse {
    pub next_offset: Amount,
    pub net_drawn: Amount,
}

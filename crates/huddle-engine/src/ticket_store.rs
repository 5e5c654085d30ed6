//! The prepaid tickets of a device, which all its engines share.

use huddle_types::{Amount, BearerTicket, GroupId, SignedRange};
use serde::{Deserialize, Serialize};

use crate::Result;

/// A ticket, and how far this device has signed it over to groups.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HeldTicket {
    /// The ticket and its secret key.
    pub bearer: BearerTicket,
    /// The group for which the last range was signed, and that range's start.
    last_range: Option<(GroupId, Amount)>,
    /// No value from here on has been signed.
    signed_end: Amount,
}

impl HeldTicket {
    /// Wraps a ticket of which no part has been signed.
    pub fn new(bearer: BearerTicket) -> Self {
        Self { bearer, last_range: None, signed_end: 0 }
    }

    /// Returns the value that any group can still receive.
    pub fn get_remaining_value(&self) -> Amount {
        self.bearer.ticket.value.saturating_sub(self.signed_end)
    }

    /// Returns the lowest offset from which nothing is signed for a group other than `group`. Signing a part again for
    /// the same group is no double draw, which recovers the value of a rejected payment.
    pub(crate) fn get_cursor(&self, group: &GroupId) -> Amount {
        self.last_range.filter(|(last_group, _)| last_group == group).map_or(self.signed_end, |(_, start)| start)
    }

    pub(crate) fn record_range(&mut self, group: GroupId, range: &SignedRange) {
        (self.last_range, self.signed_end) = (Some((group, range.start)), self.signed_end.max(range.end));
    }
}

/// Durable storage of a device's tickets. An engine calls it synchronously, before a draw leaves the device.
pub trait TicketStore: Send + Sync {
    /// Returns the tickets, oldest first.
    fn list_tickets(&self) -> Vec<HeldTicket>;

    /// Runs `update` with exclusive access and syncs its changes. On an error the changes must not be used.
    fn update_tickets(&self, update: &mut dyn FnMut(&mut Vec<HeldTicket>)) -> Result<()>;
}

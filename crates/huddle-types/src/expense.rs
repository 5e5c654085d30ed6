//! Expenses, whose shares count toward who owes whom, and the entries that a later group repeats for an earlier one.

use serde::{Deserialize, Serialize};

use crate::{Amount, EntryTag, GroupId, Memo, Name, Nonce, Position, PublicKey, Split};

/// The content of [`crate::Operation::Expense`]. Its sender paid `split.total` outside the ledger.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Expense {
    /// The total, and the shares of other accounts. Those may be closed, and there may be none.
    pub split: Split,
    /// The shares of people who have no account.
    pub guest_shares: Vec<GuestShare>,
}

/// The part of an [`Expense`] that a person without an account owes.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct GuestShare {
    /// Names with an equal [`crate::fold_name`] are one guest.
    pub name: Name,
    /// The amount owed.
    pub amount: Amount,
}

/// Somebody who can owe, identified in the same way in every group.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Party {
    /// The holder of this key.
    Member(PublicKey),
    /// A person without an account.
    Guest(Name),
}

/// Identifies an entry across groups.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct EntryOrigin {
    /// The group to which it was submitted first.
    pub group: GroupId,
    /// The key of its sender.
    pub author: PublicKey,
    /// Its tag in `group`.
    pub tag: EntryTag,
}

/// The content of [`crate::Operation::Carried`]. It affects who owes whom over several groups, and never a balance.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct CarriedEntry {
    /// The entry that this one repeats or cancels.
    pub origin: EntryOrigin,
    /// What it does.
    pub action: CarriedAction,
}

impl CarriedEntry {
    /// Returns the *link* that names `group`, of this `generation`, as another group of the lineage. It cancels nothing,
    /// because no expense lacks a tag.
    pub fn new_link(group: GroupId, generation: u8) -> Self {
        let origin = EntryOrigin { group, author: PublicKey([generation; 32]), tag: EntryTag::NONE };
        Self { origin, action: CarriedAction::Cancel }
    }

    /// Returns the arguments of [`Self::new_link`], if this is a link.
    pub fn as_link(&self) -> Option<(GroupId, u8)> {
        let (group, generation) = (self.origin.group, self.origin.author.0[0]);
        (*self == Self::new_link(group, generation)).then_some((group, generation))
    }
}

/// What a [`CarriedEntry`] does.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum CarriedAction {
    /// From the origin's author: counts in place of the original, unless that is applied.
    Copy(EntryCopy),
    /// Declines the sender's unpaid share of an expense. From its author, it withdraws every unpaid share.
    Cancel,
}

/// A payment or an expense that had no result in its group.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct EntryCopy {
    /// The original cannot execute with a lower nonce.
    pub min_nonce: Nonce,
    /// The original cannot have a lower position.
    pub min_position: Position,
    /// The original's memo.
    pub memo: Memo,
    /// The original's effect.
    pub content: CopiedContent,
}

/// The effect of an [`EntryCopy`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum CopiedContent {
    /// The author owes `amount` to `payee`.
    Payment {
        /// The credited key.
        payee: PublicKey,
        /// From 1 to [`crate::MAX_AMOUNT`].
        amount: Amount,
    },
    /// Each party owes its share to the author.
    Expense {
        /// The expense, which includes the author's own part.
        total: Amount,
        /// The shares of the other participants.
        shares: Vec<(Party, Amount)>,
    },
}

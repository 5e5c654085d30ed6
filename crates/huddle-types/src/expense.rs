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
    /// Returns the *link* with which `sender` names `group`, of this `generation`, as another group of the lineage. It is the
    /// copy of a payment to its own author, which changes no debt. So release 0.5.0, too, shows no sum without `group` as final.
    pub fn new_link(sender: PublicKey, group: GroupId, generation: u8) -> Self {
        let copy = EntryCopy {
            min_nonce: Nonce::MAX,
            min_position: Position::MAX,
            memo: format!("Also sum group {group:.8}").parse().expect("the memo is short"),
            content: CopiedContent::Payment { payee: sender, amount: generation.into() },
        };
        Self { origin: EntryOrigin { group, author: sender, tag: EntryTag::NONE }, action: CarriedAction::Copy(copy) }
    }

    /// Returns the group and the generation of [`Self::new_link`], if this is a link.
    pub fn as_link(&self) -> Option<(GroupId, u8)> {
        let EntryOrigin { group, author, tag } = self.origin;
        let CarriedAction::Copy(EntryCopy { content: CopiedContent::Payment { amount, .. }, .. }) = self.action else {
            return None;
        };
        let generation = u8::try_from(amount).ok().filter(|_| tag == EntryTag::NONE)?;
        (*self == Self::new_link(author, group, generation)).then_some((group, generation))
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

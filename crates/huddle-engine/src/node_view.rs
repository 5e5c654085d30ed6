//! The read-only view of the replica that every component gets, and the facts that follow from it alone.

use std::borrow::Cow;

use huddle_ledger::{CLOCK_TOLERANCE_S, Ledger, MAX_CLOCK_LEAD_S, get_refunded_total};
use huddle_store::{Result as StoreResult, Store};
use huddle_types::{
    Account, AccountId, Amount, EventId, EventRef, Instant, LogRecord, Nonce, Operation, Position, PublicKey, Purpose,
    SecretKey, Sequence, TimestampMs, TopUp, Verifier, Voter, VoterId,
};

use crate::clock::WallClock;
use crate::outbox::ChainHead;
use crate::presence::Progress;
use crate::tables::LocalState;
use crate::{AccountLabel, Error, Fault, Request, Result};

/// The number of bytes of the Merkle root in [`crate::Status::new_id_prefix`].
const ID_PREFIX_BYTES: usize = 8;

/// What other components have decided about this node, copied at the start of a call.
#[derive(Clone, Copy)]
pub(crate) struct NodeStatus {
    pub is_radio_on: bool,
    /// This node's id in the roster, unless it must never sign under that id.
    pub voter: Option<VoterId>,
    /// `voter`, if this node may sign now.
    pub signing_voter: Option<VoterId>,
    /// Whether this node may submit entries.
    pub is_ready: bool,
    /// Whether the ledger holds every entry that was final anywhere when recovery started.
    pub is_fresh: bool,
    /// Whether a salted entry has completed the running proof of freshness.
    pub has_ordered_entry: bool,
    /// Whether the ledger has reached the log lengths that a quorum has signed since recovery started.
    pub is_attested: bool,
    /// Whether clients see this node's state as the group's.
    pub is_current: bool,
    /// Whether this store was restored, or has replaced a lost one.
    pub is_restored: bool,
    /// Whether this store is known to be the latest one of its key.
    pub is_verified: bool,
    /// Whether another store of this key has asked for the vote.
    pub is_replaced: bool,
    /// Whether the ledger has a change that only the end of a block completes.
    pub needs_blocks: bool,
    /// The length of the log that is durable and visible to clients.
    pub reported_length: Position,
    /// By how much this voter's reading by the ledger may lead the group's clock.
    pub clock_excess_s: i64,
}

/// The time, the replica and this node's identity during one call.
#[derive(Clone, Copy)]
pub(crate) struct NodeView<'a> {
    pub now: Instant,
    pub wall_clock: WallClock,
    pub key: PublicKey,
    pub secret_key: &'a SecretKey,
    pub verifier: &'a dyn Verifier,
    pub ledger: &'a Ledger,
    pub store: &'a Store,
    pub local: &'a LocalState,
    /// `None` until the ledger has the account.
    pub own_account: Option<AccountId>,
    pub progress: &'a Progress,
    pub fault: Option<&'a Fault>,
    pub status: NodeStatus,
}

impl<'a> NodeView<'a> {
    /// Returns whether the group's version precedes 5.
    pub fn is_archive(&self) -> bool {
        !self.ledger.genesis().is_v5()
    }

    /// Returns whether this device can submit nothing more.
    pub fn has_ended(&self) -> bool {
        self.check_can_submit().is_err()
    }

    /// Returns whether nothing becomes final without this node.
    pub fn is_sole_voter(&self) -> bool {
        self.ledger.roster().voters.len() == 1 && self.status.signing_voter.is_some()
    }

    pub fn has_wall_clock_jumped(&self) -> bool {
        let usable_leads_s = -i64::from(CLOCK_TOLERANCE_S)..=MAX_CLOCK_LEAD_S.into();
        self.get_clock_lead_s().is_some_and(|lead_s| !usable_leads_s.contains(&lead_s))
    }

    /// Returns how far this voter's reading of the group's clock is ahead of the last block, if it can order a purchase.
    pub fn get_clock_lead_s(&self) -> Option<i64> {
        let is_ordering = self.status.signing_voter.is_some() && !self.ledger.is_dissolved();
        let account = self.own_account.filter(|_| is_ordering)?;
        Some(
            self.ledger.get_voter_clock_s(account, self.get_wall_time_ms())
                - i64::from(self.ledger.get_block_clock_s()),
        )
    }

    /// Returns the group's clock that this voter tells a customer, if it can order a purchase.
    pub fn read_announced_clock_s(&self) -> Option<i64> {
        let lead_s = self.get_clock_lead_s()?.saturating_sub(self.status.clock_excess_s);
        Some(i64::from(self.ledger.get_block_clock_s()) + lead_s.max(0))
    }

    /// Returns whether this is a staff device that awaits backfill, so that its statement may lack sales.
    pub fn awaits_stall_records(&self) -> bool {
        self.ledger.genesis().get_takings_account().is_some()
            && !self.is_customer()
            && !self.store.get_log_gaps().is_empty()
            && !self.store.are_foreign_records_discarded()
    }

    /// Returns whether the roster and its pending additions hold no key but the own one.
    pub fn is_only_renewal_voter(&self) -> bool {
        self.has_ledger() && find_sole_voter(self.ledger).is_some_and(|voter| voter.key == self.key)
    }

    /// Returns whether the account has a voter id or is about to get one.
    pub fn has_voter_claim(&self) -> bool {
        let membership = self.ledger.find_account_id(&self.key).map(|account| self.ledger.get_membership(account));
        membership.is_some_and(|membership| membership.voter.is_some() || membership.is_resuming)
    }

    pub fn get_last_event(&self, voter: VoterId) -> Option<EventRef> {
        self.local.last_event.filter(|event| event.id.voter == voter)
    }

    /// Returns the id of the last event that this node signed as `voter`, with sequence 0 if there is none.
    pub fn get_last_event_id(&self, voter: VoterId) -> EventId {
        self.get_last_event(voter).map_or(EventId { voter, sequence: 0 }, |event| event.id)
    }

    /// Returns whether this device is the only member of a stall, so that its events have no receiver.
    pub fn holds_only_copy(&self) -> bool {
        self.ledger.genesis().accepts_sale_requests()
            && self.status.voter.is_some()
            && self.ledger.roster().voters.len() == 1
            && self.ledger.iter_accounts().all(|account| account.key == self.key || !account.is_open())
    }

    /// Returns the group's clock by this device's wall clock, if it is a voter.
    pub fn read_voter_clock_s(&self) -> Option<i64> {
        let voter = self.ledger.roster().find_voter_by_key(&self.key)?;
        Some(self.ledger.get_voter_clock_s(voter.account, self.get_wall_time_ms()))
    }

    /// Returns the id of this voter's next event.
    pub fn get_next_event_id(&self) -> Option<EventId> {
        let voter = self.status.signing_voter?;
        Some(EventId { voter, sequence: self.get_last_event_id(voter).sequence + 1 })
    }

    pub fn get_vendor_key(&self) -> Option<PublicKey> {
        self.ledger.genesis().extension.vendor.as_ref().map(|proof| proof.key)
    }

    pub fn check_not_archive(&self) -> Result<()> {
        if self.is_archive() { Err(Error::GroupArchived) } else { Ok(()) }
    }

    /// Returns this node's account, unless it is not open yet or is archived.
    pub fn get_own_account(&self) -> Option<&'a Account> {
        self.ledger.get_account(self.own_account?)
    }

    /// Returns false for a joiner until its first checkpoint, during which `ledger` is only the genesis state.
    pub fn has_ledger(&self) -> bool {
        self.local.min_voter_id.is_some() || self.store.get_certified_state().is_some()
    }

    /// Returns this account's id. Before the join is final it returns an id that no account has.
    pub fn get_own_id(&self) -> AccountId {
        self.own_account.unwrap_or(AccountId(u32::MAX))
    }

    /// Returns the present state of account `id`, whether active or archived. Returns `None` if there is no such account,
    /// or this node has not fetched its archived state.
    pub fn find_account_state(&self, id: AccountId) -> StoreResult<Option<Cow<'a, Account>>> {
        if !self.ledger.is_archived(id) {
            return Ok(self.ledger.get_account(id).map(Cow::Borrowed));
        }
        Ok(self.store.find_revival_proof(self.ledger, id)?.map(|archived| Cow::Owned(archived.account)))
    }

    /// Returns [`Self::find_account_state`] of this node's account. An unreadable state counts as not fetched.
    pub fn find_own_account_state(&self) -> Option<Cow<'a, Account>> {
        self.find_account_state(self.own_account?).ok().flatten()
    }

    pub fn has_open_account(&self) -> bool {
        self.get_own_account().is_some_and(Account::is_open)
    }

    pub fn is_account_closed(&self) -> bool {
        self.local.join.is_none() && self.find_own_account_state().is_some_and(|account| !account.is_open())
    }

    /// Returns the account's next nonce in the ledger.
    pub fn get_final_nonce(&self) -> Nonce {
        self.get_chain_head().nonce
    }

    pub fn get_chain_head(&self) -> ChainHead {
        ChainHead::from_account(self.get_own_account())
    }

    pub fn check_not_halted(&self) -> Result<()> {
        self.fault.map_or(Ok(()), |fault| Err(Error::Halted(fault.message.clone())))
    }

    pub fn check_can_submit(&self) -> Result<()> {
        self.check_not_archive()?;
        self.check_not_halted()?;
        if self.ledger.is_dissolved() {
            return Err(Error::Dissolved);
        }
        if self.local.is_leaving || self.is_account_closed() { Err(Error::NotMember) } else { Ok(()) }
    }

    pub fn is_customer(&self) -> bool {
        match (self.own_account, &self.local.join) {
            (Some(account), _) if self.ledger.is_archived(account) => {
                let archived = self.store.get_archived_account(account).ok().flatten();
                archived.is_some_and(|archived| archived.account.extension.is_customer) && !self.ledger.is_host(account)
            }
            (Some(account), None) => self.ledger.is_customer(account),
            // No join changes the role of an open account that is not a customer's.
            (Some(account), _)
                if !self.ledger.is_customer(account) && self.get_own_account().is_some_and(Account::is_open) =>
            {
                false
            }
            (_, Some(join)) => self.ledger.genesis().admits_as_customer(&join.admission.credential),
            (None, None) => false,
        }
    }

    pub fn get_host_account(&self) -> Result<AccountId> {
        match self.own_account.filter(|&account| self.ledger.is_host(account)) {
            Some(account) => Ok(account),
            None if self.status.is_current => Err(Error::PermissionDenied { role: "host" }),
            None => Err(Error::NotCaughtUp),
        }
    }

    /// Returns whether the ledger may have executed an entry of this account whose tag this node has not seen.
    pub fn has_unknown_entries(&self) -> bool {
        self.local.missed_ranges.first().is_some_and(|range| range.start < self.local.unknown_entries_end)
    }

    /// Returns [`crate::Status::new_id_prefix`].
    pub fn compute_new_id_prefix(&self) -> Option<String> {
        // A customer skips backfill, so it would never fetch a result that a later checkpoint covers.
        if !self.has_unknown_entries() || self.is_customer() {
            return None;
        }
        let root = self.store.compute_log_root(self.local.unknown_entries_end).ok()??;
        Some(format!("{:016x}-", u64::from_be_bytes(root.truncate::<ID_PREFIX_BYTES>())))
    }

    pub fn get_ordered_sequence(&self, voter: VoterId) -> Sequence {
        self.ledger.ordering().frontier.get(&voter).copied().unwrap_or(0)
    }

    pub fn get_wall_time_ms(&self) -> TimestampMs {
        self.wall_clock.get_event_timestamp_ms(self.now)
    }

    pub fn get_certified_length(&self) -> u64 {
        self.store.get_certified_state().map_or(0, |certified| certified.certificate.checkpoint.log_length)
    }

    pub fn get_final_record(&self, position: Position) -> Result<LogRecord> {
        let length = self.ledger.log().length();
        match self.status.is_current || self.is_archive() {
            true if position >= length => Err(Error::PositionOutOfRange { position, length }),
            false if position >= self.status.reported_length => Err(Error::NotCaughtUp),
            _ => self.store.get_record(position)?.ok_or(Error::LogUnavailable { position }),
        }
    }

    pub fn get_account_label(&self, id: AccountId) -> StoreResult<AccountLabel> {
        let archived = if self.ledger.is_archived(id) { self.store.get_archived_account(id)? } else { None };
        let account = self.ledger.get_account(id).or(archived.as_ref().map(|archived| &archived.account));
        let name = account.map(|account| account.name.as_str().to_owned()).unwrap_or_default();
        Ok(AccountLabel { id: id.0, key: account.map(|account| account.key), name })
    }

    /// Returns the sum of the refunds of `record` at `position`, if it is an applied payment.
    pub fn find_refunded_amount(&self, position: Position, record: &LogRecord) -> StoreResult<Option<Amount>> {
        if let Some(sale) = record.as_sale_record() {
            return Ok(sale.rejection.is_none().then(|| self.ledger.sales().get_refunded_total(position)));
        }
        let payment = record.as_applied_transfer().filter(|(_, transfer)| transfer.get_original().is_none());
        let Some((payer, _)) = payment else { return Ok(None) };
        Ok(self.find_account_state(payer)?.and_then(|account| get_refunded_total(&account, position).ok()))
    }

    /// Returns the request that gives `operation`, if the operation determines it.
    pub fn restate_request(&self, operation: &Operation) -> StoreResult<Option<Request>> {
        if let Some(transfer) = operation.as_transfer().filter(|transfer| transfer.get_purpose() == Purpose::Payment) {
            let (amount, reference) = (transfer.amount, transfer.get_memo().to_owned());
            return Ok(self.get_account_label(transfer.payee)?.key.map(|payee| Request::Transfer {
                payee,
                amount,
                reference,
            }));
        }
        Ok(match operation {
            Operation::Deposit(deposit) if deposit.signed_total.series != 0 => Some(Request::TopUp {
                top_up: TopUp { group: *self.ledger.group(), deposit: (**deposit).clone(), currency: None },
            }),
            Operation::Deposit(deposit) => Some(Request::Deposit { account: deposit.payee, amount: deposit.amount }),
            Operation::AppointHost(host) => {
                self.get_account_label(*host)?.key.map(|account| Request::AppointHost { account })
            }
            _ => None,
        })
    }
}

/// Returns the roster's voter, if the roster and its pending additions hold only one key.
pub(crate) fn find_sole_voter(ledger: &Ledger) -> Option<&Voter> {
    ledger.roster().voters.first().filter(|first| ledger.iter_renewal_voters().all(|voter| voter.key == first.key))
}

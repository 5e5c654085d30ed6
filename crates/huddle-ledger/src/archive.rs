//! Keeps snapshots small by moving dormant accounts into the log.

use std::collections::BTreeMap;

use huddle_types::{
    Account, AccountId, ArchivedAccount, Fingerprint, Hash, Height, InclusionProof, Item, Operation, RecordBody,
    RevivalPart, TimestampMs, VoterId, codec,
};
use serde::{Deserialize, Serialize};

use crate::admission::MAX_ACTIVE_ACCOUNTS;
use crate::merkle::Accumulator;
use crate::sales::TAKINGS;
use crate::{Identity, Ledger, merkle};

const SEGMENT_LENGTH: usize = 32;
/// Nothing is archived up to this many active accounts, so a group of 80 with some turnover never needs a revival.
const RETAINED_ACTIVE_COUNT: usize = 112;
/// Beyond this many accounts in all, the archive needs that room in the snapshot, and the exemption ends.
const SMALL_GROUP_ACCOUNT_COUNT: u32 = 512;
/// This many of the most recently active dormant accounts are never archived.
const RETAINED_DORMANT_COUNT: usize = 4;
/// An account outside the roster is dormant once no record has involved it for this many blocks.
const DORMANCY_BLOCK_COUNT: u64 = 32;
/// Revivals are refused from this many active accounts on, so that they cannot take the capacity that joins need.
const MAX_ACTIVE_FOR_REVIVAL: usize = MAX_ACTIVE_ACCOUNTS / 2;
/// A revival of this size fits into a payload beside its creator's own entries. A larger one is divided into parts.
const MAX_REVIVAL_ITEM_BYTES: usize = 950;
/// From version 4 on a larger account stays active, because all parts must be ordered between two checkpoints.
const MAX_ARCHIVED_BYTES: usize = 16 * 1024;

/// The bytes of each [`RevivalPart`] by index, for each carrier and account.
pub(crate) type RevivalParts = BTreeMap<(VoterId, AccountId), BTreeMap<u8, Vec<u8>>>;

/// A newcomer fetches every active account, so a customer is archived after one to two such intervals without a record.
const CUSTOMER_INTERVAL_MS: u64 = 30_000;
/// This many of the most recently active customers are exempt. A revival costs more than a few accounts in a snapshot.
const RETAINED_CUSTOMER_COUNT: usize = 8;
/// A segment's root is worth storing for this many accounts.
const MIN_SEGMENT_LENGTH: usize = 4;

/// The checkpoint at which accounts were last archived, or customers considered for it.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct CustomerSweep {
    height: Height,
    block_time_ms: TimestampMs,
}

/// What a snapshot retains of archived accounts.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Archive {
    segments: Vec<Segment>,
    /// The sum of their [`Account::get_net_transfers`].
    pub net_transfers: i128,
}

/// Accounts that were archived together: enough of them to refuse a second use of a key, an invite or a ticket.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
struct Segment {
    root: Hash,
    /// By leaf index: the account id less the previous leaf's, and the key's fingerprint.
    leaves: Vec<(u32, Fingerprint)>,
    /// One bit per leaf index.
    revived_mask: u32,
    credentials: Vec<Fingerprint>,
}

impl Segment {
    /// Returns the leaf index, id and key fingerprint of each account that is not revived.
    fn iter_accounts(&self) -> impl Iterator<Item = (u8, AccountId, Fingerprint)> {
        let accounts = (0..SEGMENT_LENGTH as u8).zip(&self.leaves).scan(0u32, |id, (index, &(id_delta, key))| {
            *id = id.saturating_add(id_delta);
            Some((index, AccountId(*id), key))
        });
        accounts.filter(|(index, ..)| self.revived_mask >> index & 1 == 0)
    }

    /// Returns whether `archived`, whose `segment_root` is this segment's, is one of its accounts and is not revived.
    fn holds_account(&self, archived: &ArchivedAccount) -> bool {
        self.iter_accounts().any(|(index, id, _)| (index, id) == (archived.index, archived.account.id))
            && is_in_segment(archived)
    }
}

pub(crate) fn hash_account(account: &Account) -> Hash {
    Hash::compute("huddle/archived-account", account)
}

/// Returns a segment's leaf in version 4, which proves `identity` without the rest of the account.
pub(crate) fn hash_identified_leaf(identity: &Identity, account_hash: &Hash) -> Hash {
    Hash::compute("huddle/archived-identity", &(identity, account_hash))
}

pub(crate) fn is_segment_leaf(leaf: Hash, index: u8, proof: &InclusionProof, segment_root: &Hash) -> bool {
    merkle::verify_proof(proof, leaf, index.into(), SEGMENT_LENGTH as u64, segment_root)
}

/// Returns whether the proof of `archived` leads to its `segment_root`. The two forms of a leaf have different hash
/// domains, so no version is needed to tell them apart.
pub(crate) fn is_in_segment(archived: &ArchivedAccount) -> bool {
    let ArchivedAccount { account, segment_root, index, proof } = archived;
    let account_hash = hash_account(account);
    let leaves = [hash_identified_leaf(&account.into(), &account_hash), account_hash];
    leaves.into_iter().any(|leaf| is_segment_leaf(leaf, *index, proof, segment_root))
}

impl Archive {
    pub fn iter_segment_roots(&self) -> impl Iterator<Item = Hash> {
        self.segments.iter().map(|segment| segment.root)
    }

    pub fn iter_account_ids(&self) -> impl Iterator<Item = AccountId> {
        self.segments.iter().flat_map(Segment::iter_accounts).map(|(_, id, _)| id)
    }

    pub fn iter_key_fingerprints(&self) -> impl Iterator<Item = (AccountId, Fingerprint)> {
        self.segments.iter().flat_map(Segment::iter_accounts).map(|(_, id, key)| (id, key))
    }

    pub fn find_account_id(&self, key: Fingerprint) -> Option<AccountId> {
        self.segments.iter().flat_map(Segment::iter_accounts).find_map(|(_, id, other)| (other == key).then_some(id))
    }

    pub fn contains_credential(&self, credential: Fingerprint) -> bool {
        self.segments.iter().any(|segment| segment.credentials.contains(&credential))
    }

    /// Returns the index of the segment that proves `archived` to be the current state of an archived account.
    pub fn find_segment(&self, archived: &ArchivedAccount) -> Option<usize> {
        let segment_index = self.segments.iter().position(|segment| segment.root == archived.segment_root)?;
        self.segments[segment_index].holds_account(archived).then_some(segment_index)
    }

    /// Returns the `candidates` that [`Self::find_segment`] accepts, without a scan of the segments for each.
    pub fn filter_current<'a>(
        &self,
        candidates: impl IntoIterator<Item = &'a ArchivedAccount>,
    ) -> impl Iterator<Item = &'a ArchivedAccount> {
        let segments = BTreeMap::from_iter(self.segments.iter().rev().map(|segment| (segment.root, segment)));
        (candidates.into_iter())
            .filter(move |each| segments.get(&each.segment_root).is_some_and(|segment| segment.holds_account(each)))
    }

    pub fn iter_credentials(&self) -> impl Iterator<Item = Fingerprint> {
        self.segments.iter().flat_map(|segment| &segment.credentials).copied()
    }
}

impl Ledger {
    /// Runs only while no checkpoint is pending, so no account in a pending roster is archived.
    pub(crate) fn archive_dormant_accounts(&mut self) {
        self.archive_departed_customers();
        let is_dormant = |account: &&Account| {
            let membership = self.get_membership(account.id);
            let inactive_block_count = self.state.height.saturating_sub(account.last_active_height);
            membership.voter.is_none() && !membership.is_resuming && inactive_block_count >= DORMANCY_BLOCK_COUNT
        };
        let mut dormant: Vec<&Account> =
            self.iter_accounts().filter(is_dormant).filter(|account| self.can_archive(account)).collect();
        // Hosts go last: in a stall they are the payees.
        dormant.sort_by_key(|account| (self.is_host(account.id), account.last_active_height));
        dormant.truncate(dormant.len().saturating_sub(RETAINED_DORMANT_COUNT));
        let mut ids: Vec<AccountId> = dormant.iter().map(|account| account.id).collect();
        for segment_ids in ids.chunks_exact_mut(SEGMENT_LENGTH) {
            if self.state.accounts.len() > RETAINED_ACTIVE_COUNT || self.state.account_count > SMALL_GROUP_ACCOUNT_COUNT
            {
                segment_ids.sort_unstable();
                self.archive_segment(segment_ids);
                self.restart_customer_sweep();
            }
        }
    }

    /// A customer with a balance stays, so that members keep seeing it.
    fn archive_departed_customers(&mut self) {
        let (previous, block_time_ms) = (self.state.extension.customer_sweep, self.state.ordering.block_time_ms);
        let is_spent = |account: &&Account| {
            account.balance == 0 && self.is_customer(account.id) && !self.is_vendor_account(account.id)
        };
        let mut customers = Vec::from_iter(self.iter_accounts().filter(is_spent));
        if customers.is_empty() || block_time_ms.abs_diff(previous.block_time_ms) < CUSTOMER_INTERVAL_MS {
            return;
        }
        customers.sort_by_key(|account| account.last_active_height);
        customers.truncate(customers.len().saturating_sub(RETAINED_CUSTOMER_COUNT));
        let departed = customers
            .iter()
            .filter(|account| account.last_active_height < previous.height && self.can_archive(account));
        let mut ids = Vec::from_iter(departed.map(|account| account.id));
        ids.sort_unstable();
        for segment_ids in ids.chunks(SEGMENT_LENGTH).filter(|chunk| chunk.len() >= MIN_SEGMENT_LENGTH) {
            self.archive_segment(segment_ids);
        }
        self.restart_customer_sweep();
    }

    fn can_archive(&self, account: &Account) -> bool {
        // A sale request cannot ask for a revival of the takings.
        let receives_sales = self.genesis.accepts_sale_requests() && account.id == TAKINGS;
        !receives_sales && (!self.genesis.is_v4() || codec::get_encoded_size(account) <= MAX_ARCHIVED_BYTES)
    }

    fn restart_customer_sweep(&mut self) {
        if self.genesis.is_v3() {
            let (height, block_time_ms) = (self.state.height, self.state.ordering.block_time_ms);
            self.state.extension.customer_sweep = CustomerSweep { height, block_time_ms };
        }
    }

    fn archive_segment(&mut self, ids: &[AccountId]) {
        for &id in ids {
            if self.genesis.is_v5() && self.get_account(id).is_some_and(|account| self.is_open_member(account)) {
                self.state.v5_extension.archived_members.insert(id);
            }
        }
        let mut accounts: Vec<Account> = ids.iter().filter_map(|id| self.state.accounts.remove(id)).collect();
        for account in &mut accounts {
            // `append_record` cannot count the `Archived` record, which contains the count.
            account.record_count = account.record_count.saturating_add(1);
        }
        let hash_leaf = |account: &Account| match self.genesis.is_v4() {
            true => hash_identified_leaf(&account.into(), &hash_account(account)),
            false => hash_account(account),
        };
        let mut leaves: Vec<Hash> = accounts.iter().map(hash_leaf).collect();
        leaves.resize(SEGMENT_LENGTH, Hash::ZERO);
        let root = leaves.iter().copied().collect::<Accumulator>().compute_root();
        let mut segment = Segment { root, leaves: Vec::new(), revived_mask: 0, credentials: Vec::new() };
        let mut previous_id = 0;
        for (index, account) in (0u8..).zip(accounts) {
            let id_delta = account.id.0 - std::mem::replace(&mut previous_id, account.id.0);
            segment.leaves.push((id_delta, self.compute_fingerprint(&account.key)));
            segment.credentials.extend(&account.credentials);
            self.state.archive.net_transfers += account.get_net_transfers();
            self.drop_v2_requests(account.id);
            let proof = merkle::build_proof_from_leaves(index.into(), &leaves).expect("index is below leaves.len()");
            self.append_record(RecordBody::Archived(Box::new(ArchivedAccount {
                account,
                segment_root: root,
                index,
                proof,
            })));
        }
        self.state.archive.segments.push(segment);
    }

    /// Returns whether `archived` proves the present state of an archived account.
    pub fn is_archived_state(&self, archived: &ArchivedAccount) -> bool {
        self.state.archive.find_segment(archived).is_some()
    }

    /// Returns the items that one voter orders to revive `archived`.
    pub fn build_revival_items(archived: ArchivedAccount) -> Vec<Item> {
        let (account, bytes) = (archived.account.id, codec::encode(&archived));
        if bytes.len() <= MAX_REVIVAL_ITEM_BYTES {
            return vec![Item::Revive(Box::new(archived))];
        }
        // An account at all of its limits takes under 200 parts.
        let part_count = u8::try_from(bytes.len().div_ceil(MAX_REVIVAL_ITEM_BYTES)).unwrap_or(0);
        let build_part = |(index, bytes): (u8, &[u8])| {
            Item::RevivalPart(Box::new(RevivalPart { account, index, part_count, bytes: bytes.to_vec() }))
        };
        (0..part_count).zip(bytes.chunks(MAX_REVIVAL_ITEM_BYTES)).map(build_part).collect()
    }

    /// Returns the archived accounts that must be revived before `operation` of `sender` executes.
    pub fn list_archived_parties(&self, sender: AccountId, operation: &Operation) -> Vec<AccountId> {
        let mut parties = match operation {
            Operation::Deposit(deposit) => Vec::from_iter(self.find_account_id(&deposit.payee)),
            Operation::AppointHost(host) => vec![*host],
            // The other parties' histories record the cancellation only while their accounts are active.
            Operation::CancelRequest(position) => {
                self.list_cancellable_shares(*position, sender).into_iter().map(|(party, _)| party).collect()
            }
            _ => operation.as_request().iter().flat_map(|request| &request.shares).map(|share| share.debtor).collect(),
        };
        if let Some(transfer) = operation.as_transfer() {
            parties.push(transfer.payee);
            parties.extend(self.iter_refundable_payees(sender).filter(|_| transfer.get_original().is_some()));
        }
        parties.retain(|&party| self.is_archived(party));
        parties
    }

    /// Returns whether another account can be revived. If not, further checkpoints archive the dormant ones.
    pub fn has_revival_capacity(&self) -> bool {
        let active_count = self.state.accounts.len();
        active_count < MAX_ACTIVE_FOR_REVIVAL
            || active_count < MAX_ACTIVE_ACCOUNTS
                && self.iter_accounts().filter(|account| self.can_archive(account)).count() < MAX_ACTIVE_FOR_REVIVAL
    }

    pub(crate) fn can_add_revival_part(&self, part: &RevivalPart) -> bool {
        part.index < part.part_count && self.is_archived(part.account) && self.has_revival_capacity()
    }

    pub(crate) fn add_revival_part(&mut self, carrier: VoterId, part: &RevivalPart) {
        let parts = self.revival_parts.entry((carrier, part.account)).or_default();
        parts.insert(part.index, part.bytes.clone());
        if parts.len() >= part.part_count.into() {
            let bytes = Vec::from_iter(std::mem::take(parts).into_values().flatten());
            if let Some(archived) = codec::decode(&bytes).ok().filter(|archived| self.can_revive(archived)) {
                self.revive_account(&archived);
            }
        }
    }

    pub(crate) fn can_revive(&self, archived: &ArchivedAccount) -> bool {
        // Restoring a snapshot audits only active accounts, so an archived one is audited when it becomes active.
        self.has_revival_capacity()
            && self.state.archive.find_segment(archived).is_some()
            && self.get_auditor().audit_account(&archived.account).is_ok()
    }

    pub(crate) fn revive_account(&mut self, archived: &ArchivedAccount) {
        let archive = &mut self.state.archive;
        let Some(segment_index) = archive.find_segment(archived) else { return };
        let segment = &mut archive.segments[segment_index];
        segment.revived_mask |= 1 << archived.index;
        segment.credentials.retain(|credential| !archived.account.credentials.contains(credential));
        archive.segments.retain(|segment| segment.iter_accounts().next().is_some());
        archive.net_transfers -= archived.account.get_net_transfers();
        self.state.v5_extension.archived_members.remove(&archived.account.id);
        self.state.accounts.insert(archived.account.id, archived.account.clone());
        self.append_record(RecordBody::Revived(archived.account.id));
    }
}

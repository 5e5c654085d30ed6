//! A customer's receipts in memory, where they share the parts that they have in common.

use std::collections::BTreeMap;
use std::sync::Arc;

use huddle_types::{Certificate, Genesis, ResultShare, SaleReceipt, SaleRequest, Signature};
use serde::{Deserialize, Serialize};

/// A [`SaleReceipt`] with the same binary encoding. Only `request` belongs to one purchase alone.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct StoredReceipt {
    genesis: Arc<Genesis>,
    chain: Box<[Arc<Certificate>]>,
    pub request: SaleRequest,
    shares: Box<[Arc<ResultShare>]>,
    endorsement: Option<Signature>,
}

impl From<SaleReceipt> for StoredReceipt {
    fn from(SaleReceipt { genesis, chain, request, shares, endorsement }: SaleReceipt) -> Self {
        let (chain, shares) = (chain.into_iter().map(Arc::new).collect(), shares.into_iter().map(Arc::new).collect());
        Self { genesis: Arc::new(genesis), chain, request, shares, endorsement }
    }
}

impl StoredReceipt {
    pub fn to_receipt(&self) -> SaleReceipt {
        SaleReceipt {
            genesis: Genesis::clone(&self.genesis),
            chain: self.chain.iter().map(|certificate| Certificate::clone(certificate)).collect(),
            request: self.request.clone(),
            shares: self.shares.iter().map(|share| ResultShare::clone(share)).collect(),
            endorsement: self.endorsement,
        }
    }
}

/// One copy of each part of a set of receipts, by 8 of its bytes that are random.
#[derive(Default)]
pub(crate) struct ReceiptInterner {
    geneses: InternedParts<Genesis>,
    certificates: InternedParts<Certificate>,
    shares: InternedParts<ResultShare>,
}

type InternedParts<T> = BTreeMap<[u8; 8], Arc<T>>;

/// Replaces `part` with its equal in `parts`. If another value has the same first bytes of `key`, `part` stays a separate copy.
fn intern_part<T: Eq>(parts: &mut InternedParts<T>, key: &[u8], part: &mut Arc<T>) {
    let interned = parts.entry(std::array::from_fn(|index| key[index])).or_insert_with(|| part.clone());
    if interned == part {
        *part = interned.clone();
    }
}

impl ReceiptInterner {
    /// Makes `receipt` share its parts with the earlier arguments. Its value does not change.
    pub fn intern_receipt(&mut self, receipt: &mut Arc<StoredReceipt>) {
        let (mut genesis, mut chain, mut shares) =
            (receipt.genesis.clone(), receipt.chain.clone(), receipt.shares.clone());
        intern_part(&mut self.geneses, &receipt.genesis.salt, &mut genesis);
        for (certificate, original) in chain.iter_mut().zip(&receipt.chain) {
            intern_part(&mut self.certificates, &original.checkpoint.snapshot_hash.0, certificate);
        }
        for (share, original) in shares.iter_mut().zip(&receipt.shares) {
            intern_part(&mut self.shares, &original.signature.0, share);
        }
        // A receipt that is interned already must not be copied.
        if !(Arc::ptr_eq(&genesis, &receipt.genesis)
            && have_same_pointers(&chain, &receipt.chain)
            && have_same_pointers(&shares, &receipt.shares))
        {
            let receipt = Arc::make_mut(receipt);
            (receipt.genesis, receipt.chain, receipt.shares) = (genesis, chain, shares);
        }
    }
}

fn have_same_pointers<T>(left: &[Arc<T>], right: &[Arc<T>]) -> bool {
    left.iter().zip(right).all(|(left, right)| Arc::ptr_eq(left, right))
}

#[cfg(test)]
mod tests {
    use huddle_engine::Request;
    use huddle_ledger::testing::{TestGroup, create_genesis};
    use huddle_types::{GroupId, IndexMark, Instant, PublicKey, PurchaseTag, SaleResult, SaleTerms, codec};

    use super::*;
    use crate::customer::{Order, Progress, PurchaseRecord};
    use crate::device_store::tests::Directories;
    use crate::device_store::{DeviceStore, Row};

    const GROUP: GroupId = GroupId([3; 32]);

    /// Returns three receipts of one stall. All have the first share. The second ones differ, but not in their signatures.
    fn create_receipts() -> [SaleReceipt; 3] {
        let mut group = TestGroup::new(create_genesis(0));
        group.join_by_invite();
        group.certify_checkpoint();
        let chain = group.select_chain(&create_genesis(0).get_initial_roster());
        let create_share = |signer_index, clock_s| ResultShare {
            signer_index,
            mark: IndexMark { length: 1, salt: [0; 8] },
            clock_s,
            results: Vec::new(),
            signature: Signature([signer_index; 64]),
        };
        [0, 1, 2].map(|index| {
            let (tag, memo, name) = (PurchaseTag([index; 8]), "taco".parse().unwrap(), "Ann".parse().unwrap());
            let terms = SaleTerms { tag, memo, name, deadline_s: 9, draws: Vec::new() };
            SaleReceipt {
                genesis: create_genesis(0),
                chain: chain.clone(),
                request: SaleRequest { terms, authorizations: Vec::new() },
                shares: vec![create_share(0, 0), create_share(1, index.into())],
                endorsement: (index == 1).then_some(Signature([7; 64])),
            }
        })
    }

    fn create_row(index: usize, receipt: &SaleReceipt) -> Row {
        let payee = PublicKey([4; 32]);
        let order = Order::new(Request::Transfer { payee, amount: 1, reference: String::new() }, "Ann", payee, true);
        let id = index.to_string().parse().unwrap();
        let record = PurchaseRecord::new(id, index as u64, order.unwrap(), Instant::default(), 0);
        let receipt = Arc::new(receipt.clone().into());
        let progress = Progress::Answered { result: SaleResult::NeverOrdered, receipt, at_ms: 0 };
        Row::Purchase(GROUP, Box::new(PurchaseRecord { progress, ..record }))
    }

    fn assert_shared_parts(store: &DeviceStore, expected_receipts: &[SaleReceipt]) {
        let tables = store.lock_tables();
        let receipts = Vec::from_iter(tables.customer.get_purchases(GROUP).by_id.values().map(|record| {
            let Progress::Answered { receipt, .. } = &record.progress else { panic!("expected a receipt: {record:?}") };
            receipt
        }));
        assert_eq!(Vec::from_iter(receipts.iter().map(|receipt| receipt.to_receipt())), expected_receipts);
        for receipt in &receipts[1..] {
            assert!(Arc::ptr_eq(&receipt.genesis, &receipts[0].genesis));
            assert!(!receipt.chain.is_empty() && have_same_pointers(&receipt.chain, &receipts[0].chain));
            assert!(Arc::ptr_eq(&receipt.shares[0], &receipts[0].shares[0]));
        }
    }

    #[test]
    fn encoding_is_that_of_a_sale_receipt() {
        for receipt in create_receipts() {
            let stored = StoredReceipt::from(receipt.clone());
            assert_eq!(codec::encode(&stored), codec::encode(&receipt));
            assert_eq!(codec::decode(&codec::encode(&receipt)), Ok(stored));
        }
    }

    #[test]
    fn either_file_restores_more_receipts_than_one_transaction_holds() {
        let (directories, [receipt, ..]) = (Directories::create(), create_receipts());
        let rows = Vec::from_iter((0..2100).map(|index| create_row(index, &receipt)));
        directories.open_store().commit_rows(&rows).unwrap();
        let [primary, export] = directories.get_replica_paths();
        for path in [&primary, &export, &primary] {
            std::fs::remove_file(path).unwrap();
            assert_shared_parts(&directories.open_store(), &vec![receipt.clone(); rows.len()]);
        }
    }

    #[test]
    fn store_holds_each_common_part_once_also_after_a_restart_with_either_file() {
        let (directories, receipts) = (Directories::create(), create_receipts());
        let store = directories.open_store();
        let rows = Vec::from_iter(receipts.iter().enumerate().map(|(index, receipt)| create_row(index, receipt)));
        store.commit_rows(&rows).unwrap();
        assert_shared_parts(&store, &receipts);
        drop(store);

        assert_shared_parts(&directories.open_store(), &receipts);
        for path in directories.get_replica_paths() {
            std::fs::remove_file(path).unwrap();
            assert_shared_parts(&directories.open_store(), &receipts);
        }
    }
}

//! The accumulator and its proofs against the recursive definition of the tree.

use std::collections::BTreeMap;

use huddle_ledger::merkle::{Accumulator, build_proof, build_proof_from_leaves, hash_parent, verify_proof};
use huddle_types::Hash;

fn compute_reference_root(leaves: &[Hash]) -> Hash {
    if let [leaf] = leaves {
        return *leaf;
    }
    let (left, right) = leaves.split_at(leaves.len().next_power_of_two() / 2);
    hash_parent(&compute_reference_root(left), &compute_reference_root(right))
}

#[test]
fn every_leaf_of_every_length_proves_only_its_own_position() {
    let (mut accumulator, mut nodes, mut leaves) = (Accumulator::default(), BTreeMap::new(), Vec::new());
    for length in 1..=70u64 {
        let leaf = Hash::compute("test", &length);
        leaves.push(leaf);
        accumulator.append_leaf_with(leaf, |level, index, hash| assert!(nodes.insert((level, index), *hash).is_none()));
        let root = accumulator.compute_root();
        assert_eq!(root, compute_reference_root(&leaves));
        assert_eq!(build_proof_from_leaves(length, &leaves), None);
        for (position, &leaf) in (0..).zip(&leaves) {
            let mut proof = build_proof(position, length, |level, index| nodes.get(&(level, index)).copied()).unwrap();
            assert_eq!(Some(&proof), build_proof_from_leaves(position, &leaves).as_ref());
            for claimed in 0..=length {
                assert_eq!(verify_proof(&proof, leaf, claimed, length, &root), claimed == position);
            }
            proof.0.push(Hash::ZERO);
            assert!(!verify_proof(&proof, leaf, position, length, &root));
        }
    }
}

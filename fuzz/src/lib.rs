//! Fixtures that the fuzz targets share. Decoders that are private to a crate are included by path.

#[path = "../../crates/huddle-ledger/tests/ledger/support.rs"]
pub mod ledger_support;
#[path = "../../crates/huddle-link/src/seal.rs"]
#[expect(dead_code, reason = "the targets do not read the group hint")]
mod seal;
pub mod session;

use std::fs;
use std::path::Path;
use std::sync::LazyLock;

use huddle_ledger::split_expense;
use huddle_ledger::testing::{TestGroup, issue_ticket};
use huddle_types::{Item, Memo, Operation};

use self::ledger_support::{ALICE, BOB, CAROL, create_fork_proof, create_funded_group};

/// A certified group whose history has joins, deposits, a draw, a request, an expulsion and a transfer.
pub static SAMPLE_GROUP: LazyLock<TestGroup> = LazyLock::new(|| {
    let mut group = create_funded_group(5);
    group.pay_from_ticket(CAROL, &issue_ticket(0, 100), 0..50, 50).unwrap();
    let request = split_expense(ALICE, 90, &[(BOB, 1), (CAROL, 2)], Memo::default()).unwrap();
    group.submit_operation(ALICE, Operation::Request(Box::new(request))).unwrap();
    group.carry_item(Item::Expel(create_fork_proof(&group, CAROL)));
    group.run_until_idle();
    group.submit_operation(ALICE, Operation::new_transfer(BOB, 123)).unwrap();
    group.certify_checkpoint();
    group
});

/// Adds the valid inputs `seeds` to the corpus of `target_name`.
pub fn write_seeds(target_name: &str, seeds: Vec<Vec<u8>>) {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("corpus").join(target_name);
    fs::create_dir_all(&directory).unwrap();
    for (index, seed) in seeds.iter().enumerate() {
        fs::write(directory.join(format!("seed-{index}")), seed).unwrap();
    }
}

/// Defines a fuzz target that starts from the result of `$list_seeds` and passes each input to `$check_input`.
#[macro_export]
macro_rules! define_target {
    ($list_seeds:ident, $check_input:ident) => {
        libfuzzer_sys::fuzz_target!(
            init: $crate::write_seeds(env!("CARGO_BIN_NAME"), $list_seeds()),
            |input: &[u8]| $check_input(input)
        );
    };
}

//! Who owes whom, with a pending expense that names an archived account.

use huddle_engine::{DebtsView, Participant, Request};

use super::get_key;
use crate::network::Network;

/// Bug 2312.
#[test]
fn expense_with_an_archived_member_counts_without_a_quorum() {
    let mut network = Network::form_group(5);
    network.suspend_device(4);
    network.archive_accounts(4..5, &[]);
    let participants = [1, 4].map(|index| Participant { account: get_key(index), weight: 1 }).into();
    network.start_request(1, "taxi", Request::Split { total: 30, participants, reference: String::new() });
    network.run_except(&[2, 3], 10_000);
    let view = DebtsView::sum_groups(&[network.devices[1].engine.build_debt_report(&[]).unwrap()], None);
    let position = view.positions.iter().find(|position| position.party.key == Some(get_key(4))).unwrap();
    assert_eq!((position.unsigned_shares, view.is_provisional), (-15, true));
}

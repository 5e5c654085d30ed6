//! A customer without a ledger shows a result only with the signatures of a quorum of the stall's staff.

use std::collections::BTreeSet;

use huddle_engine::{SubmissionState, SubmissionView};
use huddle_types::{SaleReceipt, SaleResult};

use super::requests::list_held_requests;
use crate::history::Submission;
use crate::world::{DeviceId, GroupIndex, World};

const ORACLE: &str = "receipts";

fn matches_view(result: SaleResult, view: &SubmissionView) -> bool {
    let (state, position) = match result {
        SaleResult::Applied { position, .. } | SaleResult::Repeated { position, rejection: None } => {
            (SubmissionState::Applied, Some(position))
        }
        SaleResult::Rejected { position, .. } | SaleResult::Repeated { position, .. } => {
            (SubmissionState::Rejected, Some(position))
        }
        SaleResult::NeverOrdered => (SubmissionState::Failed, None),
        SaleResult::SourceClosed => (SubmissionState::Pending, None),
    };
    (state, position) == (view.state, view.position)
}

/// Checks the terminal answer `view` that `device` has shown at the visited stall `group`.
pub fn check_answer(world: &mut World, device: DeviceId, group: GroupIndex, view: &SubmissionView) {
    let receipts = match world.query_node(device, |node| node.list_sale_receipts(false)) {
        Some(Ok(receipts)) => receipts,
        Some(Err(error)) if !world.is_disk_error(device, &error) => {
            return world.report_violation(ORACLE, format_args!("device{device} lists no receipts: {error}"));
        }
        _ => return,
    };
    let group_id = world.groups[group].id;
    let is_own = |receipt: &SaleReceipt| {
        receipt.genesis.compute_group_id() == group_id && receipt.request.terms.memo.as_str() == view.id.as_str()
    };
    let Some(receipt) = receipts.into_iter().find(is_own) else {
        // The result is that of another device's request. `executions` compares it with the stall's log.
        let request = (group_id, view.id.to_string());
        let is_foreign = !list_held_requests(world, device).contains(&request)
            && world.history.sent_requests.held_requests.values().any(|held| held.contains(&request));
        // A backup from before the signing has the id on another device without a second call.
        let has_changed_device =
            |each: &Submission| each.id == view.id && (each.has_other_sender || each.has_lost_device);
        if is_foreign && world.history.submissions.iter().any(has_changed_device) {
            return world.count("answer.without_own_request");
        }
        return world.report_violation(ORACLE, format_args!("device{device} has no receipt of {}", view.id));
    };
    let (voters, sale_id) = (receipt.get_voters(), receipt.request.terms.compute_sale_id(&group_id));
    let is_staff = |key| world.groups[group].members.iter().any(|&user| world.users[user].key == key);
    let shares = receipt.shares.iter().filter(|share| {
        share.verify(&group_id, &voters, &*world.verifier)
            && share.find_answer(&sale_id).is_some_and(|result| matches_view(result, view))
    });
    let signers =
        BTreeSet::from_iter(shares.filter_map(|share| share.get_signer(&voters)).filter(|&&key| is_staff(key)));
    let (signer_count, voter_count) = (signers.len(), voters.as_slice().len());
    world.count(if voter_count > 1 { "checked.receipt.several_voters" } else { "checked.receipt.one_voter" });
    if 3 * signer_count <= 2 * voter_count {
        let message =
            format!("{} is {:?} with the shares of {signer_count} of {voter_count} voters", view.id, view.state);
        world.report_violation(ORACLE, message);
    }
}

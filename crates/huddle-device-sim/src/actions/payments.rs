//! Purchases, transfers, refunds, and their repetition under the same id.

use huddle_engine::{Phase, Request, ScannedCode, Status, SubmissionId, SubmissionState};
use huddle_node::{Group, PurchaseOptions};
use huddle_types::{CustomerCode, PaymentCode, Price, PublicKey};
use rand::RngExt;

use super::{membership, stalls, tickets};
use crate::history::Submission;
use crate::observation::record_answer;
use crate::world::{GroupIndex, UserId, World};

pub fn buy(world: &mut World) -> Option<()> {
    let (user, _) = world.choose_user(|world, user| !world.users[user].tickets.is_empty())?;
    let vendor = world.choose(0..world.vendors.len())?;
    let group = stalls::choose_stall(world, vendor)?;
    let payee = world.groups[group].stall_code.as_ref()?.genesis.founder;
    let (amount, timeout_s) = (world.rng.random_range(1..900), world.choose([Some(5), Some(15), None])?);
    tickets::ensure_ticket(world, user);
    let mut keys = world.users[user].tickets.iter().map(|(bearer, _)| bearer.ticket.key);
    let ticket = keys.find(|key| world.history.cloned_tickets.contains(key)).filter(|_| world.rng.random_bool(0.7));
    send_new_submission(world, user, group, |reference| Request::Purchase {
        payee,
        amount,
        reference,
        ticket,
        timeout_s,
    })
}

/// Each of `users` starts a purchase with `ticket` at the same stall, before any of them has a result.
pub fn buy_concurrently(world: &mut World, users: [UserId; 2], ticket: PublicKey) -> Option<()> {
    let vendor = world.choose(0..world.vendors.len())?;
    let group = stalls::choose_stall(world, vendor)?;
    let payee = world.groups[group].stall_code.as_ref()?.genesis.founder;
    users.into_iter().try_for_each(|user| {
        let (amount, ticket) = (world.rng.random_range(1..500), Some(ticket));
        let build_request = |reference| Request::Purchase { payee, amount, reference, ticket, timeout_s: None };
        send_new_submission(world, user, group, build_request)
    })
}

pub fn pay(world: &mut World) -> Option<()> {
    let (user, _, group) = world.choose_membership(|group, _| group.vendor.is_none())?;
    let payee =
        world.choose(Vec::from_iter(world.groups[group].members.iter().copied().filter(|&each| each != user)))?;
    let (payee, amount) = (world.users[payee].key, world.rng.random_range(1..2000));
    send_new_submission(world, user, group, |reference| Request::Transfer { payee, amount, reference })
}

/// Staff refund a sale, or a kitty's member a payment to it.
pub fn refund(world: &mut World) -> Option<()> {
    let is_member = |_: &_, status: &Status| !status.is_customer && status.phase != Phase::Dissolved;
    let (user, _, group) = world.choose_membership(is_member)?;
    let (key, is_stall) = (world.users[user].key, world.groups[group].vendor.is_some());
    let payments = world.history.iter_applied_transfers().filter(|(each, entry)| {
        let is_payee = is_stall || entry.counterparty.as_ref().is_some_and(|payee| payee.key == Some(key));
        *each == group && entry.refunded_position.is_none() && is_payee
    });
    let payments = Vec::from_iter(payments.filter_map(|(_, entry)| Some((entry.position, entry.amount?))));
    let (position, paid_amount) = world.choose(payments)?;
    let amount = world.rng.random_bool(0.5).then(|| world.rng.random_range(1..=paid_amount));
    send_new_submission(world, user, group, |reference| Request::Refund { position, amount, reference })
}

/// A customer without a ledger asks a stall again for its results and refunds.
pub fn revisit_stall(world: &mut World) -> Option<()> {
    let (_, device, group) = world.choose_membership(|_, status| status.is_visit)?;
    world.call_group(device, "wake", group, Group::wake).map(drop)
}

/// Sends some of a user's ids again, at times to another stall of the same vendor.
pub fn repeat_submission(world: &mut World) -> Option<()> {
    let list_indices = |world: &World, user| {
        Vec::from_iter(
            (0..world.history.submissions.len()).filter(|&index| world.history.submissions[index].user == user),
        )
    };
    let (user, device) = world.choose_user(|world, user| !list_indices(world, user).is_empty())?;
    for _ in 0..world.rng.random_range(1..=3) {
        let indices = list_indices(world, user);
        let start = if world.rng.random_bool(0.5) { indices.len().saturating_sub(2) } else { 0 };
        let index = world.choose(indices[start..].to_vec())?;
        let Submission { mut group, request, has_lost_device, answers, .. } = world.history.submissions[index].clone();
        if matches!(request, Request::Purchase { .. }) {
            tickets::ensure_ticket(world, user);
            // A new device cannot know what its key has paid at other stalls (bug 271).
            if !has_lost_device && world.rng.random_bool(0.4) {
                group = stalls::choose_stall(world, world.groups[group].vendor?)?;
            } else if has_lost_device && answers.len() > 1 {
                continue;
            }
        } else if !world.list_statuses(device).iter().any(|(each, _)| *each == group) {
            membership::join_group_as(world, user, group)?;
        }
        count_repetition(world, index, group);
        send_submission(world, index, group)?;
    }
    Some(())
}

fn count_repetition(world: &mut World, index: usize, group: GroupIndex) {
    let submission = &world.history.submissions[index];
    let user = &world.users[submission.user];
    let is_paid = submission.answers.values().flatten().any(|answer| answer.state == SubmissionState::Applied);
    let cases = [
        ("at_other_stall", group != submission.group),
        ("on_other_device", user.device != submission.device),
        ("after_store_loss", submission.has_lost_store),
    ];
    for (case, _) in cases.into_iter().filter(|(_, has_occurred)| *has_occurred) {
        world.count(format!("repeat.{}.{case}", if is_paid { "paid" } else { "unpaid" }));
    }
}

/// Sends the request that `build_request` makes from a new id, which must become its `reference`.
pub fn send_new_submission(
    world: &mut World,
    user: UserId,
    group: GroupIndex,
    build_request: impl FnOnce(String) -> Request,
) -> Option<()> {
    let id = generate_id(world);
    let request = build_request(id.to_string());
    send_submission_with_id(world, user, group, id, request)
}

/// Sends a purchase of `amount` with `is_new_id`, as the wallet does. No other purchase follows a redirect.
pub fn send_new_id_purchase(
    world: &mut World,
    user: UserId,
    group: GroupIndex,
    payee: huddle_types::PublicKey,
    amount: u64,
) {
    let id = generate_id(world);
    let request = Request::Purchase { payee, amount, reference: id.to_string(), ticket: None, timeout_s: None };
    let index = add_submission(world, user, group, id, request);
    world.history.submissions[index].is_new_id = true;
    send_submission(world, index, group);
}

fn generate_id(world: &World) -> SubmissionId {
    format!("id{}", world.history.submissions.len()).parse().expect("the id is valid")
}

/// Sends `request` under the new `id`, which must be its `reference`.
pub fn send_submission_with_id(
    world: &mut World,
    user: UserId,
    group: GroupIndex,
    id: SubmissionId,
    request: Request,
) -> Option<()> {
    let index = add_submission(world, user, group, id, request);
    send_submission(world, index, group)
}

/// Adds the submission `id` to the history, and returns its index.
fn add_submission(world: &mut World, user: UserId, group: GroupIndex, id: SubmissionId, request: Request) -> usize {
    let (index, device) = (world.history.submissions.len(), world.users[user].device);
    world.history.submissions.push(Submission {
        user,
        request,
        id,
        group,
        device,
        has_lost_store: false,
        has_lost_device: false,
        is_new_id: world.rng.random_bool(0.5),
        has_other_sender: false,
        is_withdrawn: false,
        first_store_state: None,
        answers: Default::default(),
    });
    index
}

/// Returns the code of the stall `group` that `user` scans for `request`. It has a price if the reference is a price code's.
fn build_code(world: &World, user: UserId, group: GroupIndex, request: &Request) -> Option<ScannedCode> {
    let Request::Purchase { amount, reference, .. } = request else { return None };
    let build_price =
        || Price { amount: *amount, reference: reference.parse().expect("the reference is a valid memo") };
    let (price, stall) = (Price::is_reference(reference).then(build_price), &world.groups[group]);
    Some(match world.users[user].is_light {
        true => ScannedCode::Customer(CustomerCode { price, ..stall.customer_code.clone()? }),
        false => ScannedCode::Member(PaymentCode { invite: stall.stall_code.clone()?, price }),
    })
}

fn send_submission(world: &mut World, index: usize, group: GroupIndex) -> Option<()> {
    let submission = &mut world.history.submissions[index];
    submission.answers.entry(group).or_default();
    submission.has_other_sender |= world.users[submission.user].device != submission.device;
    let is_new_id = submission.is_new_id && !submission.has_other_sender;
    let Submission { user, id, request, .. } = submission.clone();
    let (device, group_id) = (world.users[user].device, world.groups[group].id);
    let (name, details) = match &request {
        Request::Purchase { amount, timeout_s, .. } => {
            ("buy", format!("{amount}, timeout {timeout_s:?}, is_new_id {is_new_id}"))
        }
        Request::Transfer { amount, .. } => ("pay", amount.to_string()),
        Request::Refund { position, amount, .. } => ("refund", format!("{amount:?} of position {position}")),
        request => ("submit", format!("{request:?}")),
    };
    let arguments = format!("{id} in {}: {details}", world.format_group(group));
    let code = build_code(world, user, group, &request);
    let is_further_order = world.users[user].is_light && world.rng.random_bool(0.3);
    let result = world.call_node(device, name, arguments, |node| match (request, code) {
        (Request::Purchase { amount, reference, ticket, timeout_s, .. }, Some(code)) => {
            let options = PurchaseOptions { ticket, timeout_s, is_new_id, is_further_order };
            let reference = if code.get_price().is_some() { String::new() } else { reference };
            node.pay_code(&code, &format!("user{user}"), id, amount, reference, options)
        }
        (request, _) => node.get_group(group_id)?.submit(id, request),
    });
    if name == "buy" {
        world.count(if is_new_id { "purchase.new_id" } else { "purchase.chosen_id" });
        // A purchase joins again, unless its id is known.
        world.history.intents.remove(&(user, group));
    }
    if result.as_ref().is_none_or(Result::is_ok) {
        crate::oracles::late_marks::record_purchase(world, index, group, result.is_none());
    }
    if let Ok(view) = result? {
        record_answer(world, device, group, index, &view);
    }
    Some(())
}

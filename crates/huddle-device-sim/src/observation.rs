//! Reads every device as a client that polls would, and passes what it sees to the oracles.

use std::collections::btree_map::Entry;

use huddle_engine::{EntryPage, PageQuery, Phase, Status, SubmissionState, SubmissionView};
use huddle_node::{Group, Node};

use crate::oracles;
use crate::store_facts::StoreFacts;
use crate::world::{DeviceId, GroupIndex, KnownGroup, World};

pub fn observe_devices(world: &mut World) {
    for device in 0..world.devices.len() {
        if world.devices[device].node.is_none() {
            world.history.observations.retain(|&(id, _), _| id != device);
        }
        let list_groups = |node: &Node| [node.list_groups(), node.list_visited_stalls()].concat();
        for group in world.query_node(device, list_groups).unwrap_or_default() {
            match world.query_node(device, |_| group.get_status()) {
                Some(Ok(status)) => observe_group(world, device, &status),
                // A store does not open while its disk fails.
                Some(Err(error)) if world.is_disk_error(device, &error) => {}
                Some(Err(error)) => world.report_violation("availability", format_args!("device{device}: {error}")),
                None => {}
            }
        }
        let user = world.devices[device].owner;
        if world.users[user].device == device && world.is_responsive(device) {
            world.history.unobserved_losses.remove(&user);
        }
    }
    oracles::requests::check_sent_frames(world);
}

/// Returns the index of the group of `status`, and adds the group if it is new.
pub fn register_group(world: &mut World, status: &Status) -> GroupIndex {
    world.groups.iter().position(|group| group.id == status.group_id).unwrap_or_else(|| {
        let vendor_key = status.stall.as_ref().and_then(|stall| stall.vendor);
        // A customer can show a failover stall before its till is observed.
        let founder = status.stall.as_ref().map_or(status.key, |stall| stall.till);
        let mut store_facts = StoreFacts::default();
        world.history.unobserved_losses.iter().for_each(|&user| store_facts.record_loss(user));
        world.groups.push(KnownGroup {
            id: status.group_id,
            vendor: world.vendors.iter().position(|vendor| Some(vendor.get_key()) == vendor_key),
            stall_code: None,
            customer_code: None,
            invite: None,
            member_devices: Default::default(),
            store_facts,
            roster: (status.epoch, status.voters.clone()),
            members: world.users.iter().position(|user| user.key == founder).into_iter().collect(),
        });
        world.groups.len() - 1
    })
}

fn observe_group(world: &mut World, device: DeviceId, status: &Status) {
    let group = register_group(world, status);
    let user = world.devices[device].owner;
    let running_count = world.devices.iter().filter(|each| each.owner == user && each.node.is_some()).count();
    let known_group = &mut world.groups[group];
    known_group.store_facts.record_status(
        user,
        device,
        world.users[user].device == device && running_count == 1,
        status,
    );
    if status.is_current && !status.is_customer {
        known_group.member_devices.insert(device);
    }
    if status.epoch > known_group.roster.0 && !status.is_visit {
        known_group.roster = (status.epoch, status.voters.clone());
    }
    // Staff open and join a failover stall with no call.
    if !status.is_customer && status.stall.as_ref().is_some_and(|stall| stall.failover_for.is_some()) {
        world.groups[group].members.insert(user);
        if status.phase == Phase::Voting {
            crate::actions::stalls::publish_codes(world, device, group);
        }
    }
    let text = describe_status(world, status);
    let observation = world.history.observations.entry((device, group)).or_default();
    if observation.status_text != text {
        observation.status_text.clone_from(&text);
        world.trace(format_args!("  {} in {}: {text}", world.format_device(device), world.format_group(group)));
        if let Some(notice) = &status.store_notice {
            world.count(format!("notice.{}", notice.code));
        }
    }
    oracles::accusations::check_status(world, device, group, status);
    crate::storage_workload::oracles::observe_stall(world, device, group, status);
    oracles::late_marks::observe_sales(world, device, group);
    observe_entries(world, device, group);
    for index in 0..world.history.submissions.len() {
        let submission = &world.history.submissions[index];
        if submission.user == world.devices[device].owner
            && submission.answers.contains_key(&group)
            && let Some(result) = world.query_group(device, group, |each| Ok(each.get_submission(&submission.id)))
        {
            match result {
                Ok(view) => record_answer(world, device, group, index, &view),
                Err(_) => {
                    oracles::finality::check_durability(world, device, group, index, None);
                    oracles::finality::check_lookup(world, device, group, index);
                }
            }
        }
    }
}

pub fn describe_status(world: &World, status: &Status) -> String {
    let find_user = |key| world.users.iter().position(|user| user.key == key);
    let voters = Vec::from_iter(status.voters.iter().copied().filter_map(find_user));
    let mut parts = vec![format!("{:?}, voters {voters:?}", status.phase)];
    parts.extend((!status.is_current).then(|| "not current".to_owned()));
    parts.extend((status.missing_entry_count > 0).then(|| "lacks entries".to_owned()));
    parts.extend(status.store_notice.iter().map(|notice| notice.code.clone()));
    parts.extend(status.fault.iter().map(|fault| fault.code.clone()));
    parts.join(", ")
}

fn observe_entries(world: &mut World, device: DeviceId, group: GroupIndex) {
    let read_page = |cursor, read: fn(&Group, PageQuery) -> huddle_node::Result<EntryPage>| {
        let query = PageQuery { cursor, limit: PageQuery::MAX_LIMIT, is_descending: false };
        let page = world.query_group(device, group, |each| read(each, query));
        page.map_or((cursor, Vec::new()), |page| (page.next_cursor, page.entries))
    };
    let observation = &world.history.observations[&(device, group)];
    let (log_cursor, log_entries) =
        read_page(observation.log_cursor, |each, query| each.read(|engine, _| engine.read_log(query)));
    let (history_cursor, own_entries) = read_page(observation.history_cursor.max(log_cursor), Group::read_history);
    let observation = world.history.observations.entry((device, group)).or_default();
    (observation.log_cursor, observation.history_cursor) = (log_cursor, history_cursor);
    for entry in log_entries.into_iter().chain(own_entries) {
        oracles::late_marks::check_entry(world, device, group, &entry);
        oracles::late_sales::record_entry(world, device, group, &entry);
        oracles::finality::record_entry(world, device, group, entry);
    }
}

/// Records that `device` has shown `view` for the submission at `index` of the history.
pub fn record_answer(world: &mut World, device: DeviceId, group: GroupIndex, index: usize, view: &SubmissionView) {
    if let Some(failover_id) = view.failover_group_id {
        let Some(Ok(status)) = world.query_node(device, |node| node.get_group(failover_id)?.get_status()) else {
            return;
        };
        let failover = register_group(world, &status);
        if let Entry::Vacant(entry) = world.history.submissions[index].answers.entry(failover) {
            entry.insert(None);
            world.count("answer.moved");
        }
        return record_answer(
            world,
            device,
            failover,
            index,
            &SubmissionView { failover_group_id: None, ..view.clone() },
        );
    }
    let mut parts = vec![format!("{:?}", view.state)];
    parts.extend(view.is_withdrawn.then(|| "withdrawn".to_owned()));
    parts.extend(view.position.map(|position| format!("at {position}")));
    parts.extend(view.reason.clone());
    parts.extend(view.waiting_for.map(|reason| format!("waits for {reason:?}")));
    let text = parts.join(" ");
    let answer_texts = &mut world.history.observations.entry((device, group)).or_default().answer_texts;
    if answer_texts.insert(index, text.clone()).as_ref() != Some(&text) {
        let (device_name, group_name) = (world.format_device(device), world.format_group(group));
        world.trace(format_args!("  {device_name} in {group_name}: {} is {text}", view.id));
        oracles::finality::check_answer(world, device, group, index, view);
        if view.state != SubmissionState::Pending
            && world.query_group(device, group, |each| Ok(each.is_visit())) == Some(true)
        {
            oracles::receipts::check_answer(world, device, group, view);
        }
    }
}

//! Each new stall's statement names all earlier stalls of its till, and the stall inherits their ticket blocks.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::PathBuf;

use huddle_node::engine::{Engine, Phase, Request, SubmissionState};
use huddle_node::types::{GroupId, Item, PublicKey, SecretKey, TicketRevocation};
use huddle_node::{Group, KEY_FILE_NAME};
use rand::prelude::*;

use crate::stalls::{dissolve_group, export_known_stalls, hand_over_vote, join_staff, wait_for_engine};
use crate::support::*;
use crate::tickets::{complete_purchase, get_issuer, issue_ticket, issue_vendor_identity};

#[derive(Debug, Clone, Copy)]
enum Action {
    Open,
    Reopen,
    Draw,
    Sell,
    Dissolve,
    Delete,
    RemoveStore,
    CorruptStore,
    Restore,
    Move,
    TakeOver,
    Block,
}

struct Scenario {
    till: Device,
    /// In the order of creation.
    stall_ids: Vec<GroupId>,
    /// The stalls that other staff reopened while they were active.
    replaced_by_staff_ids: Vec<GroupId>,
    /// The contents of the data directory after each creation.
    backups: Vec<BTreeMap<PathBuf, Vec<u8>>>,
    customer_count: u8,
    blocked_keys: Vec<PublicKey>,
    rng: StdRng,
}

impl Scenario {
    fn new(seed: u64) -> Self {
        let (till, rng) = (Device::open(open_transport(LOOPBACK_UNICAST)), StdRng::seed_from_u64(seed));
        let (stall_ids, replaced_by_staff_ids, backups, blocked_keys) = Default::default();
        Self { till, stall_ids, replaced_by_staff_ids, backups, customer_count: 0, blocked_keys, rng }
    }

    /// Closes the till, and lists the files of its data directory.
    fn close_and_list_files(&self) -> Vec<PathBuf> {
        self.till.node.close();
        let list_entries = |name| fs::read_dir(self.till.directory.path().join(name)).unwrap();
        let paths = ["data", "data/groups"].into_iter().flat_map(list_entries).map(|entry| entry.unwrap().path());
        paths.filter(|path| path.is_file() && !path.ends_with(KEY_FILE_NAME)).collect()
    }

    /// Returns the till's group `stall_id` if it takes payments.
    fn find_active_stall(&self, stall_id: Option<&GroupId>) -> Option<Group> {
        let stall = self.till.node.get_group(*stall_id?).ok()?;
        let status = stall.get_status().ok()?;
        (status.phase == Phase::Voting && status.store_notice.is_none()).then_some(stall)
    }

    /// Reopens `reopened`, or opens a stall. Asserts that the result is a refusal, the latest stall, one that other staff
    /// replaced while it was active, or a new one that names all others and has every block. An active stall is replaced
    /// only if it is `reopened`, and not the till's own replacement.
    async fn check_opening(&mut self, reopened: Option<Group>) {
        let latest_id = self.stall_ids.last().copied();
        let expects_latest = self.find_active_stall(latest_id.as_ref()).is_some_and(|latest| {
            let stall = latest.get_status().unwrap().stall.unwrap();
            reopened.as_ref().map(Group::get_id) != latest_id
                || stall.till == self.till.node.get_public_key() && stall.previous_group.is_some()
        });
        let result = match reopened {
            Some(stall) => self.till.node.reopen_stall(&stall),
            None => self.till.node.open_stall(&issue_vendor_identity()),
        };
        let group = match result {
            Ok(group) if Some(group.get_id()) == latest_id => return,
            result if expects_latest => panic!("expected the active stall, got {result:?}"),
            Ok(group) if self.stall_ids.contains(&group.get_id()) => {
                assert!(self.replaced_by_staff_ids.contains(&group.get_id()));
                return assert!(self.find_active_stall(Some(&group.get_id())).is_some());
            }
            Ok(group) => group,
            Err(error) => return assert_eq!(error.get_code(), "group_unavailable", "{error}"),
        };
        assert_eq!(export_known_stalls(&group), BTreeSet::from_iter(self.stall_ids.iter().copied()));
        let previous_id = group.get_status().unwrap().stall.unwrap().previous_group;
        assert!(previous_id == latest_id || previous_id.is_some_and(|id| self.replaced_by_staff_ids.contains(&id)));
        wait_for_engine(&group, |engine, _| self.blocked_keys.iter().all(|key| engine.is_ticket_blocked(key))).await;
        self.stall_ids.push(group.get_id());
        let files = self.close_and_list_files().into_iter().map(|path| (path.clone(), fs::read(path).unwrap()));
        self.backups.push(files.collect());
        self.till.restart_node(LOOPBACK_UNICAST);
    }

    /// Has a new staff device replace `stall`, add the till to its staff, and leave.
    async fn take_over_replacement(&mut self, stall: &Group) {
        let staff = Device::open(open_transport(LOOPBACK_UNICAST));
        join_staff(&staff, stall).await;
        let replacement = match self.rng.random() {
            true => {
                dissolve_group(stall).await;
                wait_for_phase(&staff.get_group(), Phase::Dissolved).await;
                staff.node.open_stall(&issue_vendor_identity()).unwrap()
            }
            false => {
                self.replaced_by_staff_ids.push(stall.get_id());
                staff.node.reopen_stall(&staff.get_group()).unwrap()
            }
        };
        assert_eq!(replacement.get_status().unwrap().stall.unwrap().previous_group, Some(stall.get_id()));
        hand_over_vote(&replacement, &join_staff(&self.till, &replacement).await).await;
        self.stall_ids.push(replacement.get_id());
    }

    async fn block_ticket(&mut self, stall: &Group) {
        let key = SecretKey::from_seed(self.rng.random()).get_public_key();
        let item = Item::RevokeTicket(Box::new(TicketRevocation::sign(key, &get_issuer())));
        let queue_block = |engine: &mut Engine, now| {
            engine.queue_ticket_blocks(now, vec![item]);
            Ok(())
        };
        stall.update(queue_block).unwrap();
        self.blocked_keys.push(key);
        // The node copies a block out of the store at its next scan.
        let path = self.till.directory.path().join("data/device-export.redb");
        let has_key = |bytes: Vec<u8>| bytes.windows(32).any(|window| window == key.0);
        wait_for_engine(stall, |_, _| fs::read(&path).is_ok_and(has_key)).await;
    }

    fn create_customer(&mut self) -> Device {
        let customer = Device::open(open_transport(LOOPBACK_UNICAST));
        self.customer_count += 1;
        customer.node.add_ticket(issue_ticket(self.customer_count)).unwrap();
        customer
    }

    /// Applies `action` to the latest stall or to a random one, unless that stall's state excludes it.
    async fn apply_action(&mut self, action: Action) {
        let stall_id = if self.rng.random() { self.stall_ids.last() } else { self.stall_ids.choose(&mut self.rng) };
        let stall = stall_id.and_then(|&id| self.till.node.get_group(id).ok());
        let is_active = self.find_active_stall(stall_id).is_some();
        println!("{action:?}, is_active {is_active}, {stall_id:?}");
        match (action, stall) {
            (Action::Open, _) => self.check_opening(None).await,
            (Action::Reopen, Some(stall)) => self.check_opening(Some(stall)).await,
            (Action::TakeOver, Some(stall)) if is_active && stall_id == self.stall_ids.last() => {
                self.take_over_replacement(&stall).await;
            }
            (Action::Block, Some(stall)) if is_active => self.block_ticket(&stall).await,
            (Action::Move, _) => {
                self.till.node.close();
                fs::remove_dir_all(self.till.directory.path().join("state")).unwrap();
                self.till.restart_node(LOOPBACK_UNICAST);
            }
            (Action::Sell, Some(stall)) if is_active => {
                complete_purchase(&self.create_customer(), &stall.create_stall_code().unwrap(), "order").await;
            }
            (Action::Draw, Some(stall)) if is_active => {
                let customer = self.create_customer();
                let payer = customer.node.join_group(&stall.create_stall_code().unwrap(), "customer").unwrap();
                wait_for_phase(&payer, Phase::Following).await;
                let (id, payee) = ("draw".parse().unwrap(), stall.get_status().unwrap().stall.unwrap().till);
                let id = payer.submit(id, Request::Transfer { payee, amount: 5, reference: String::new() }).unwrap().id;
                let submission = await_with_timeout(payer.wait_for_submission(&id)).await.unwrap();
                assert_eq!(submission.state, SubmissionState::Applied);
            }
            (Action::Dissolve | Action::Delete, Some(stall)) => {
                if is_active {
                    dissolve_group(&stall).await;
                }
                if let Action::Delete = action
                    && let Err(error) = self.till.node.delete_last_copy(stall.get_id())
                {
                    assert!(!is_active && error.get_code() == "group_active", "{error}");
                }
            }
            (Action::RemoveStore | Action::CorruptStore, Some(stall)) => {
                let content = matches!(action, Action::CorruptStore).then_some(&b"damaged"[..]);
                crate::stalls::replace_store(&mut self.till, stall.get_id(), content);
            }
            (Action::Restore, _) if !self.backups.is_empty() => {
                self.close_and_list_files().iter().for_each(|path| fs::remove_file(path).unwrap());
                let backup = self.backups.choose(&mut self.rng).unwrap();
                backup.iter().for_each(|(path, contents)| fs::write(path, contents).unwrap());
                self.till.restart_node(LOOPBACK_UNICAST);
            }
            _ => {}
        }
    }
}

#[tokio::test]
async fn every_new_stall_names_all_earlier_ones_in_random_sequences() {
    use Action::*;
    let actions = [
        Open,
        Open,
        Reopen,
        Reopen,
        Draw,
        Sell,
        Dissolve,
        Delete,
        RemoveStore,
        CorruptStore,
        Restore,
        Move,
        TakeOver,
        Block,
    ];
    for seed in 0..16 {
        println!("seed {seed}");
        let mut scenario = Scenario::new(seed);
        for _ in 0..50 {
            let action = *actions.choose(&mut scenario.rng).unwrap();
            scenario.apply_action(action).await;
        }
    }
}

#[test]
fn concurrent_calls_create_one_successor() {
    let till = Device::open(open_transport(LOOPBACK_UNICAST));
    let run_concurrently = |open_stall: &(dyn Fn() -> huddle_node::Result<Group> + Sync)| {
        std::thread::scope(|scope| (0..4).for_each(|_| _ = scope.spawn(|| open_stall().unwrap())));
        till.node.list_groups().len()
    };
    assert_eq!(run_concurrently(&|| till.node.open_stall(&issue_vendor_identity())), 1);
    let first = till.get_group();
    assert_eq!(run_concurrently(&|| till.node.reopen_stall(&first)), 2);
}

//! The `previous_group` links from a till's latest stall reach all its earlier stalls. Settlement detects a missing
//! statement only through those links.

use std::collections::BTreeMap;
use std::fs;
use std::path::PathBuf;

use huddle_node::Group;
use huddle_node::engine::{Phase, Request};
use huddle_node::types::GroupId;
use rand::prelude::*;

use crate::support::*;
use crate::tickets::{complete_purchase, issue_ticket, issue_vendor_identity};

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
}

struct Scenario {
    till: Device,
    /// In the order of creation.
    stall_ids: Vec<GroupId>,
    /// The contents of the groups directory after each creation.
    backups: Vec<BTreeMap<PathBuf, Vec<u8>>>,
    customer_count: u8,
    rng: StdRng,
}

impl Scenario {
    fn new(seed: u64) -> Self {
        let (till, rng) = (Device::open(open_transport(LOOPBACK_UNICAST)), StdRng::seed_from_u64(seed));
        Self { till, stall_ids: Vec::new(), backups: Vec::new(), customer_count: 0, rng }
    }

    /// Closes the till, and lists the files of its groups.
    fn close_and_list_files(&self) -> Vec<PathBuf> {
        self.till.node.close();
        let entries = fs::read_dir(self.till.directory.path().join("data/groups")).unwrap();
        entries.map(|entry| entry.unwrap().path()).collect()
    }

    /// Asserts that `result` is a refusal, the latest stall or a new one that names it.
    fn check_opening(&mut self, result: huddle_node::Result<Group>) {
        let status = match result {
            Ok(group) => group.get_status().unwrap(),
            Err(error) => return assert_eq!(error.get_code(), "group_unavailable", "{error}"),
        };
        let latest_id = self.stall_ids.last().copied();
        if Some(status.group_id) != latest_id {
            assert_eq!(status.stall.unwrap().previous_group, latest_id, "{:?}", self.stall_ids);
            self.stall_ids.push(status.group_id);
            let files = self.close_and_list_files().into_iter().map(|path| (path.clone(), fs::read(path).unwrap()));
            self.backups.push(files.collect());
            self.till.restart_node(LOOPBACK_UNICAST);
        }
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
        let status = stall.as_ref().and_then(|stall| stall.get_status().ok());
        let is_active = status.is_some_and(|status| status.phase == Phase::Voting && status.store_notice.is_none());
        println!("{action:?}, is_active {is_active}, {stall_id:?}");
        match (action, stall) {
            (Action::Open, _) => self.check_opening(self.till.node.open_stall(&issue_vendor_identity())),
            (Action::Reopen, Some(stall)) => self.check_opening(self.till.node.reopen_stall(&stall)),
            (Action::Sell, Some(stall)) if is_active => {
                complete_purchase(&self.create_customer(), &stall.create_stall_code().unwrap(), "order").await;
            }
            (Action::Draw, Some(stall)) if is_active => {
                let (customers, code) = ([(); 2].map(|()| self.create_customer()), stall.create_stall_code().unwrap());
                let [payer, payee] = customers.each_ref().map(|each| each.node.join_group(&code, "customer").unwrap());
                for group in [&payee, &payer] {
                    wait_for_phase(group, Phase::Following).await;
                }
                complete_transfer(&payer, &payee, 5).await;
            }
            (Action::Dissolve | Action::Delete, Some(stall)) => {
                if is_active {
                    stall.submit("end".parse().unwrap(), Request::Dissolve {}).unwrap();
                    wait_for_phase(&stall, Phase::Dissolved).await;
                }
                if let Action::Delete = action
                    && let Err(error) = self.till.node.delete_group(stall.get_id(), true)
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
async fn every_new_stall_names_the_latest_one_in_random_sequences() {
    use Action::*;
    let actions = [Open, Open, Reopen, Reopen, Draw, Sell, Dissolve, Delete, RemoveStore, CorruptStore, Restore];
    for seed in 0..16 {
        println!("seed {seed}");
        let mut scenario = Scenario::new(seed);
        for _ in 0..40 {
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

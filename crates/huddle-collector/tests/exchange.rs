//! A collector and staff devices on a seeded channel that loses, repeats, delays and corrupts frames.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use huddle_collector::{Collector, Inventory, Report, Request, Response, Server, StallSummary, issue_identity};
use huddle_types::{
    BlockList, Challenge, CollectorIdentity, DirectVerifier, GroupId, Hash, Instant, KeySeed, PeerId, PublicKey,
    SecretKey, Transmit, get_key_prefix,
};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

const BITRATE_BPS: u64 = 1_000_000;
const CHALLENGE: Challenge = Challenge([7; 10]);
const COLLECTOR: usize = 0;

fn derive_issuer() -> SecretKey {
    SecretKey::from_seed([1; 32])
}

struct Staff {
    server: Server,
    inventory: Inventory,
    stored_block_count: usize,
    file: String,
    /// It accepts calls, and never completes one.
    is_hung: bool,
    /// It misses each longer frame.
    max_received_bytes: usize,
}

impl Staff {
    fn answer_request(&mut self, request: Request) -> Response {
        match request {
            Request::GetInventory => Response::Inventory(self.inventory.clone()),
            Request::StoreBlocks(list) => {
                self.inventory.revoked_keys.extend(list.revocations.iter().map(|each| get_key_prefix(&each.key)));
                self.inventory.segment_ids.extend(list.segments.iter().map(|each| each.compute_id().truncate::<8>()));
                self.stored_block_count += list.count_blocks();
                Response::Done
            }
            Request::ListStalls => {
                Response::Stalls(vec![StallSummary { group: GroupId([0; 32]), unordered_keys: BTreeSet::new() }])
            }
            Request::ExportStatement(_, challenge) => {
                assert_eq!(challenge, CHALLENGE);
                Response::Statement(format!("{} {}", self.stored_block_count, self.file))
            }
            Request::Finish | Request::ConfirmSaved(_) => Response::Done,
            Request::GetDeviceToken => Response::DeviceToken(Hash::compute("test", &self.file)),
        }
    }
}

struct Site {
    rng: StdRng,
    now: Instant,
    max_payload_bytes: usize,
    /// Station `index + 1` is `staff[index]`.
    staff: Vec<Staff>,
    /// The receiver, sender and payload, by arrival time and serial number.
    frames: BTreeMap<(Instant, usize), (usize, usize, Vec<u8>)>,
    frame_count: usize,
    sent_bytes: usize,
}

impl Site {
    fn new(seed: u64, max_payload_bytes: usize, staff_count: usize, file_bytes: usize) -> Self {
        let mut rng = StdRng::seed_from_u64(seed);
        let create_staff = |_| Staff {
            server: Server::new(rng.random(), max_payload_bytes),
            inventory: Inventory::default(),
            stored_block_count: 0,
            is_hung: false,
            max_received_bytes: usize::MAX,
            file: (0..rng.random_range(file_bytes / 2..file_bytes)).map(|_| rng.random_range('0'..='z')).collect(),
        };
        let staff = (0..staff_count).map(create_staff).collect();
        Self {
            rng,
            now: Instant::default(),
            max_payload_bytes,
            staff,
            frames: BTreeMap::new(),
            frame_count: 0,
            sent_bytes: 0,
        }
    }

    fn send_frames(&mut self, sender: usize, transmits: Vec<Transmit>) {
        for Transmit { payload, .. } in transmits {
            assert!(payload.len() <= self.max_payload_bytes);
            self.sent_bytes += payload.len();
            for receiver in (0..=self.staff.len()).filter(|&receiver| receiver != sender) {
                let copy_count =
                    if self.rng.random_bool(0.2) { 0 } else { 1 + usize::from(self.rng.random_bool(0.05)) };
                for copy in 0..copy_count {
                    let delay = Duration::from_millis(self.rng.random_range(if copy == 0 { 50..70 } else { 50..3000 }));
                    let mut payload = payload.clone();
                    if self.rng.random_bool(0.01) {
                        *payload.last_mut().unwrap() ^= 1;
                    }
                    self.frame_count += 1;
                    self.frames.insert((self.now + delay, self.frame_count), (receiver, sender, payload));
                }
            }
        }
    }

    fn create_collector(&mut self, identity: CollectorIdentity, blocks: BlockList) -> Collector {
        let properties = (self.max_payload_bytes, BITRATE_BPS.try_into().unwrap());
        Collector::new(identity, (blocks, CHALLENGE), self.rng.random(), properties).unwrap()
    }

    /// Runs until each device has reported, or for `timeout_s`. No frame arrives during `outage_s`.
    fn run_collector(
        &mut self,
        identity: CollectorIdentity,
        blocks: BlockList,
        timeout_s: u64,
        outage_s: Range<u64>,
    ) -> Vec<Report> {
        let mut collector = self.create_collector(identity, blocks);
        self.continue_collector(&mut collector, timeout_s, outage_s)
    }

    fn continue_collector(&mut self, collector: &mut Collector, timeout_s: u64, outage_s: Range<u64>) -> Vec<Report> {
        let (start, mut reports, issuer) = (self.now, Vec::new(), derive_issuer().get_public_key());
        while reports.len() < self.staff.len() && (self.now - start).as_secs() < timeout_s {
            let deadline = collector.get_deadline().max(self.now);
            let Some(entry) = self.frames.first_entry().filter(|entry| entry.key().0 <= deadline) else {
                self.now = deadline;
                self.send_frames(COLLECTOR, collector.handle_timeout(deadline));
                continue;
            };
            let ((now, _), (receiver, sender, payload)) = entry.remove_entry();
            self.now = now;
            let source = PeerId(sender as u64);
            if outage_s.contains(&(now - start).as_secs()) {
                continue;
            } else if receiver == COLLECTOR {
                let (transmits, report) = collector.handle_frame(now, source, &payload);
                reports.extend(report);
                self.send_frames(receiver, transmits);
            } else if payload.len() <= self.staff[receiver - 1].max_received_bytes {
                let staff = &mut self.staff[receiver - 1];
                let (transmits, call) =
                    staff.server.handle_frame(now, (source, &payload), |key| *key == issuer, &DirectVerifier);
                if let Some(call) = call.filter(|_| !staff.is_hung) {
                    let response = Server::encode_response(&staff.answer_request(call.request));
                    staff.server.complete_call(call.id, response);
                }
                self.send_frames(receiver, transmits);
            }
        }
        reports
    }

    /// Asserts that `reports` has each file once, exported after the device had stored `block_count` blocks in all.
    #[track_caller]
    fn assert_collected(&self, reports: &[Report], block_count: usize) {
        let files = reports.iter().map(|report| match report {
            Report::Statement { file, missing_block_count: 0, has_stored_blocks: true } => file.clone(),
            _ => panic!("unexpected report {report:?}"),
        });
        let expected = BTreeSet::from_iter(self.staff.iter().map(|staff| format!("{block_count} {}", staff.file)));
        assert!(BTreeSet::from_iter(files) == expected, "{} of {} files", reports.len(), expected.len());
    }
}

fn sign_blocks(ordered_count: usize, bulk_count: usize) -> BlockList {
    let mut rng = StdRng::seed_from_u64(0);
    let keys = Vec::from_iter((0..ordered_count + bulk_count).map(|_| PublicKey(rng.random())));
    BlockList::sign(&keys[..ordered_count], &keys[ordered_count..], &derive_issuer())
}

fn issue_collector() -> CollectorIdentity {
    issue_identity(KeySeed([2; 32]), &derive_issuer())
}

#[test]
fn each_device_stores_each_block_once_before_its_statement_is_fetched() {
    let blocks = sign_blocks(200, 512);
    for seed in 0..40 {
        let mut site = Site::new(seed, [1400, 180][seed as usize % 2], 1 + seed as usize % 5, 60_000);
        let outage_start_s = site.rng.random_range(0..10);
        let reports = site.run_collector(issue_collector(), blocks.clone(), 500, outage_start_s..outage_start_s + seed);
        site.assert_collected(&reports, 712);
        let elapsed_s = (site.now - Instant::default()).as_secs_f64();
        assert!(site.sent_bytes as f64 * 8.0 < 0.6 * BITRATE_BPS as f64 * elapsed_s, "seed {seed}");
        let reports = site.run_collector(issue_collector(), sign_blocks(200, 600), 500, 0..0);
        site.assert_collected(&reports, 800);
    }
}

#[test]
fn list_of_60000_blocks_and_a_days_statement_are_transferred() {
    for (block_count, timeout_s) in [(0, 30), (60_000, 240)] {
        let mut site = Site::new(0, 1400, 1, 700_000);
        let reports = site.run_collector(issue_collector(), sign_blocks(0, block_count), timeout_s, 0..0);
        println!(
            "{block_count} blocks and {} bytes took {:?}",
            site.staff[0].file.len(),
            site.now - Instant::default()
        );
        site.assert_collected(&reports, block_count);
    }
}

#[test]
fn collector_without_the_issuers_grant_or_its_secret_makes_no_call() {
    let mut forged = issue_identity(KeySeed([2; 32]), &SecretKey::from_seed([3; 32]));
    let other_issuers = forged.clone();
    forged.grant.issuer = derive_issuer().get_public_key();
    for identity in [other_issuers, forged, CollectorIdentity { seed: KeySeed([4; 32]), ..issue_collector() }] {
        let mut site = Site::new(0, 1400, 1, 100);
        assert_eq!(site.run_collector(identity, sign_blocks(1, 0), 60, 0..0), []);
        assert_eq!(site.staff[0].stored_block_count, 0);
    }
}

#[test]
fn device_that_restarts_during_its_transfer_counts_once() {
    for seed in 0..10 {
        let mut site = Site::new(seed, 1400, 1, 1000);
        let mut collector = site.create_collector(issue_collector(), sign_blocks(0, 20_000));
        assert_eq!(site.continue_collector(&mut collector, 15, 0..0), []);
        assert_eq!(collector.count_unfinished_devices(), 1);
        site.staff[0].server = Server::new(site.rng.random(), 1400);
        assert_eq!(site.continue_collector(&mut collector, 500, 0..0).len(), 1);
        assert_eq!(collector.count_unfinished_devices(), 0, "seed {seed}");
    }
}

#[test]
fn device_that_only_offers_or_never_completes_a_call_stops_counting_as_active() {
    let wrong_secret = CollectorIdentity { seed: KeySeed([4; 32]), ..issue_collector() };
    for (identity, is_hung, timeout_s) in [(wrong_secret, false, 15), (issue_collector(), true, 315)] {
        let mut site = Site::new(0, 1400, 1, 100);
        site.staff[0].is_hung = is_hung;
        let mut collector = site.create_collector(identity, BlockList::default());
        site.continue_collector(&mut collector, timeout_s, 0..0);
        for _ in 0..30 {
            site.continue_collector(&mut collector, 1, 0..0);
            assert_eq!([collector.count_active_devices(site.now), collector.count_unfinished_devices()], [0, 1]);
        }
    }
}

#[test]
fn repeated_collection_of_a_device_does_not_count_as_activity() {
    let mut site = Site::new(0, 1400, 1, 300_000);
    let mut collector = site.create_collector(issue_collector(), BlockList::default());
    let mut report_count = site.continue_collector(&mut collector, 100, 0..0).len();
    for _ in 0..700 {
        report_count += site.continue_collector(&mut collector, 1, 0..0).len();
        assert_eq!([collector.count_active_devices(site.now), collector.count_unfinished_devices()], [0, 0]);
    }
    assert_eq!(report_count, 2);
}

#[test]
fn replayed_hello_does_not_use_up_a_collectors_offers() {
    let mut site = Site::new(0, 1400, 1, 100);
    let hello = site.create_collector(issue_collector(), BlockList::default()).handle_timeout(site.now).remove(0);
    for index in 0..60_000 {
        let time = site.now + Duration::from_micros(index * 499);
        site.frames.insert((time, usize::MAX), (1, 7, hello.payload.clone()));
    }
    let reports = site.run_collector(issue_collector(), BlockList::default(), 30, 0..0);
    site.assert_collected(&reports, 0);
}

#[test]
fn device_that_misses_each_long_frame_stops_counting_as_active() {
    let mut site = Site::new(0, 1400, 1, 100);
    site.staff[0].max_received_bytes = 600;
    let mut collector = site.create_collector(issue_collector(), sign_blocks(200, 0));
    site.continue_collector(&mut collector, 320, 0..0);
    assert_eq!([collector.count_active_devices(site.now), collector.count_unfinished_devices()], [0, 1]);
}

/// Bug 3335. The sessions of earlier runs fill the table, and each collector repeats its hello before it polls.
#[test]
fn two_new_collectors_keep_their_offers() {
    let mut site = Site::new(0, 1400, 1, 100);
    for _ in 0..4 {
        let reports = site.run_collector(issue_collector(), BlockList::default(), 30, 0..0);
        site.assert_collected(&reports, 0);
    }
    let hellos = [1, 2].map(|source| {
        (source, site.create_collector(issue_collector(), BlockList::default()).handle_timeout(site.now).remove(0))
    });
    let [first_offers, second_offers] = [1, 2].map(|delay_s| {
        hellos.each_ref().map(|(source, hello)| {
            let (now, frame) = (site.now + Duration::from_secs(delay_s), (PeerId(*source), &hello.payload[..]));
            site.staff[0].server.handle_frame(now, frame, |_| true, &DirectVerifier).0.remove(0).payload
        })
    });
    assert_eq!(first_offers, second_offers);
}

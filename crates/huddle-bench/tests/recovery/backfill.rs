//! The log outlives a group's first members, on the simulator.

use std::sync::LazyLock;
use std::time::Duration;

use huddle_bench::backend::NodeId;
use huddle_bench::driver::Driver;
use huddle_bench::scenario::Scenario;
use huddle_bench::sim::{Simulation, create_driver};
use huddle_engine::{PageQuery, Phase};

/// Returns the voters' node numbers, each with whether it holds the whole log.
fn list_voters(driver: &Driver<Simulation>) -> Vec<(u32, bool)> {
    let nodes = driver.groups()[0].list_nodes();
    let engines = nodes.into_iter().filter_map(|node| Some((node.0, driver.backend.get_engine(node)?)));
    let voters = engines.filter(|(_, engine)| engine.get_phase() == Phase::Voting);
    voters.map(|(node, engine)| (node, engine.find_log_gap().is_none())).collect()
}

#[test]
fn later_members_hold_the_whole_log_under_load_after_the_first_have_left() {
    const MEMBER_COUNT: u32 = 8;
    let text = format!(
        "name = 'backfill'\nduration_s = 100000\ngroup.members = {MEMBER_COUNT}\n\
         load.transfers_per_s = 10\nchurn = {{hourly_ratio = 120.0, silent_ratio = 0.0}}"
    );
    let mut driver = create_driver(&Scenario::parse(&text, &[]).unwrap()).unwrap();
    driver.form_groups().unwrap();
    let has_turned_over =
        |driver: &mut Driver<Simulation>| list_voters(driver).iter().all(|(node, _)| *node >= MEMBER_COUNT);
    assert!(driver.run_until(Duration::from_secs(600), has_turned_over).unwrap());
    driver.run_for(Duration::from_secs(20)).unwrap();

    let voters = list_voters(&driver);
    let holders: Vec<u32> = voters.iter().filter(|(_, has_log)| *has_log).map(|(node, _)| *node).collect();
    assert!(holders.len() >= 2, "{voters:?}");
    let query = PageQuery { cursor: 0, limit: 100, is_descending: false };
    assert_eq!(driver.backend.get_engine(NodeId(holders[0])).unwrap().read_log(query).unwrap().entries.len(), 100);
    assert!(driver.finish_run().unwrap().is_clean());
}

/// The gaps of a group's members at one time.
#[derive(Clone, Copy, Debug)]
struct GapSample {
    missing_count: u64,
    log_length: u64,
    /// The first position that a voter lacks.
    first_gap: Option<u64>,
}

/// The samples of seeds 1 to 8.
static PEAK_LOAD_SAMPLES: LazyLock<[[GapSample; 2]; 8]> = LazyLock::new(|| {
    std::thread::scope(|scope| {
        let threads = std::array::from_fn(|index| scope.spawn(move || sample_gaps_at_peak_load(index as u64 + 1)));
        threads.map(|thread| thread.join().unwrap())
    })
});

/// Returns samples after 90 s and 180 s of peak load, with a fifth of the members asleep.
fn sample_gaps_at_peak_load(seed: u64) -> [GapSample; 2] {
    let text = "name = 'backfill'\nduration_s = 100000\ngroup = {members = 30, initial_balance = 10000000000}\n\
                load.transfers_per_s = 150\nchurn = {asleep_ratio = 0.2, sleep_mean_s = 10.0, silent_ratio = 0.0}";
    let mut driver = create_driver(&Scenario { seed, ..Scenario::parse(text, &[]).unwrap() }).unwrap();
    driver.form_groups().unwrap();
    [90, 90].map(|duration_s| {
        driver.run_for(Duration::from_secs(duration_s)).unwrap();
        let engines = driver.groups()[0].list_nodes().into_iter().filter_map(|node| driver.backend.get_engine(node));
        let engines = Vec::from_iter(engines);
        let voters = engines.iter().filter(|engine| engine.get_phase() == Phase::Voting);
        GapSample {
            missing_count: engines.iter().map(|engine| engine.get_status(driver.get_time()).missing_entry_count).sum(),
            log_length: engines.iter().map(|engine| engine.get_log_head().length).max().unwrap(),
            first_gap: voters.filter_map(|engine| engine.find_log_gap()).min(),
        }
    })
}

fn has_backfill_kept_up([earlier, later]: &[GapSample; 2]) -> bool {
    2 * later.missing_count <= 3 * earlier.missing_count
}

/// The gaps grow on about half of the seeds. On each, the 30 members must still lack at most a tenth of the log on average.
#[test]
fn backfill_keeps_up_with_sleeping_members_at_peak_load() {
    let runs = &*PEAK_LOAD_SAMPLES;
    for [_, later] in runs {
        assert!(later.missing_count / 30 <= later.log_length / 10, "missing_count exceeds its bound: {later:?}");
    }
    assert!(has_backfill_kept_up(&runs[1]), "the gaps of seed 2 grow: {:?}", runs[1]);
    assert!(runs.iter().filter(|samples| has_backfill_kept_up(samples)).count() >= 2, "the gaps grow: {runs:?}");
}

#[test]
#[should_panic(expected = "bug 120: the missing entries grow")]
fn backfill_keeps_up_at_peak_load_on_every_seed() {
    for samples in &*PEAK_LOAD_SAMPLES {
        assert!(has_backfill_kept_up(samples), "bug 120: the missing entries grow: {samples:?}");
    }
}

#[test]
#[should_panic(expected = "bug 120")]
fn every_gap_closes_within_90_s_at_peak_load() {
    // Only some seeds show it, and each change of the protocol redraws them.
    for [earlier, later] in PEAK_LOAD_SAMPLES.into_iter().chain((9..12).map(sample_gaps_at_peak_load)) {
        let is_closed = later.first_gap.is_none_or(|position| position >= earlier.log_length);
        assert!(is_closed, "bug 120: a gap of {earlier:?} remains in {later:?}");
    }
}

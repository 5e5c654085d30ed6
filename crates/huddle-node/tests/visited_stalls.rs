//! Descriptors and threads belong to the process, so this test has a program of its own.

use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use huddle_node::engine::{GroupSettings, Phase, Request, SubmissionId, SubmissionState};
use huddle_node::transport::{HostTransport, TransportProperties};
use huddle_node::types::{BearerTicket, Currency, KeySeed, Medium, PeerId, SecretKey};
use huddle_node::{Node, NodeConfig, PurchaseOptions};
use rustix::time::{ClockId, clock_gettime};

/// `HUDDLE_STALL_COUNT` overrides it. The till's work takes about 0.1 s per stall.
const DEFAULT_STALL_COUNT: usize = 200;
/// How many of the first and of the last purchases are compared.
const SAMPLE_COUNT: usize = 50;

fn read_thread_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap()
}

/// Returns the process's numbers of descriptors and threads.
fn count_resources() -> [usize; 2] {
    ["/proc/self/fd", "/proc/self/task"].map(|path| std::fs::read_dir(path).unwrap().count())
}

/// Opens a stall on `till`, has `customer` pay it, and deletes it. Returns the CPU time of the customer's call.
async fn visit_new_stall(till: &Node, customer: &Node, issuer: &SecretKey) -> Duration {
    let stall =
        till.create_group(GroupSettings { issuer: Some(issuer.get_public_key()), ..Default::default() }).unwrap();
    let (code, id) = (stall.create_payment_code(false).unwrap(), "order".parse::<SubmissionId>().unwrap());
    let start = read_thread_time();
    customer.pay_code(&code, "", id.clone(), 1, String::new(), PurchaseOptions::default()).unwrap();
    let cpu_time = read_thread_time() - start;
    let view = customer.get_group(stall.get_id()).unwrap().wait_for_submission(&id).await.unwrap();
    assert_eq!(view.state, SubmissionState::Applied);
    stall.submit(id, Request::Dissolve {}).unwrap();
    stall.wait_for_phase(|phase| phase == Phase::Dissolved).await.unwrap();
    till.delete_last_copy(stall.get_id()).unwrap();
    cpu_time
}

#[tokio::test]
#[cfg(target_os = "linux")]
async fn device_that_has_visited_many_stalls_is_as_cheap_as_a_new_one() {
    let (directory, transports) = (tempfile::tempdir().unwrap(), Arc::new(OnceLock::<[Arc<HostTransport>; 2]>::new()));
    let create_transport = |source: usize| {
        let (transports, properties) =
            (transports.clone(), TransportProperties { medium: Medium::Broadcast, max_payload_bytes: 1400 });
        Arc::new(HostTransport::new(properties, move |transmit| {
            transports.wait()[1 - source].deliver_frame(PeerId(source as u64), transmit.payload.clone());
        }))
    };
    let transports = transports.get_or_init(|| std::array::from_fn(create_transport));
    let [till, customer] = [0, 1].map(|index: usize| {
        let config = NodeConfig::new(directory.path().join(index.to_string()));
        Node::open(
            NodeConfig { state_directory: Some(directory.path().join("state")), ..config },
            transports[index].clone(),
        )
        .unwrap()
    });
    let issuer = SecretKey::from_seed([1; 32]);
    customer.add_ticket(BearerTicket::issue(Currency::default(), 5000, KeySeed([2; 32]), &issuer)).unwrap();
    let stall_count = std::env::var("HUDDLE_STALL_COUNT").map_or(DEFAULT_STALL_COUNT, |count| count.parse().unwrap());
    let (initial_counts, mut cpu_times) = (count_resources(), Vec::new());
    for _ in 0..stall_count {
        cpu_times.push(
            tokio::time::timeout(Duration::from_secs(60), visit_new_stall(&till, &customer, &issuer)).await.unwrap(),
        );
    }

    let [first, last] = [&cpu_times[..SAMPLE_COUNT], &cpu_times[stall_count - SAMPLE_COUNT..]]
        .map(|times| *times.iter().min().unwrap());
    println!("least CPU time of a call: {first:?} at the first stalls, {last:?} at the last");
    assert!(last < 2 * first, "{last:?} against {first:?}");
    assert_eq!((customer.list_visited_stalls().len(), customer.list_groups().len()), (stall_count, 0));
    // A worker ends with its group, or a second after a lone job.
    let deadline = Instant::now() + Duration::from_secs(60);
    while count_resources() != initial_counts {
        assert!(Instant::now() < deadline, "{:?} against {initial_counts:?}", count_resources());
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
}

use super::*;

const AIRTIME_S: f64 = 0.007;
const HONEST_COUNT: u64 = 53;
const TURN_SHARE: f64 = 0.0085;
/// The max-min share beside 26 flooders.
const FLOODED_SHARE: f64 = (CAPACITY - HONEST_COUNT as f64 * TURN_SHARE) / 27.0;
const TIMEOUT: Duration = Duration::from_millis(300);

/// A channel with [`HONEST_COUNT`] senders of [`TURN_SHARE`] each, and `flooder_count` senders of `flooder_share` each.
#[derive(Clone, Copy)]
struct Channel {
    flooder_count: u64,
    flooder_share: f64,
    /// The fraction of the channel that the device's other groups send.
    sibling_share: f64,
    /// How many of the senders belong to this group.
    neighbor_count: u64,
    /// When the overheard traffic begins to include turns of this group.
    first_turn_at: Instant,
    first_unacknowledged_at: Option<Instant>,
}

const FLOODED: Channel = Channel {
    flooder_count: 26,
    flooder_share: 0.02,
    sibling_share: 0.0,
    neighbor_count: 79,
    first_turn_at: Instant(0),
    first_unacknowledged_at: None,
};
const OVERDUE: Channel = Channel { first_unacknowledged_at: Some(Instant(0)), ..FLOODED };

/// Runs a sender that uses every grant for 35 s. Returns its queue, and its fraction of `channel` in the last 20 s.
fn run_sender(channel: Channel) -> (TransportQueue, f64) {
    let Channel { first_unacknowledged_at, .. } = channel;
    let (mut queue, mut sent_count) = (TransportQueue::new(Instant(0)), 0);
    queue.set_acknowledgements(TurnAcknowledgements {
        first_unacknowledged_at,
        timeout: TIMEOUT,
        ..Default::default()
    });
    for step in 1..=35_000 {
        let now = Instant(step * 1000);
        queue.record_sibling_airtime(0.001 * channel.sibling_share);
        for peer in 0..HONEST_COUNT + channel.flooder_count {
            let share = if peer < HONEST_COUNT { TURN_SHARE } else { channel.flooder_share };
            queue.record_overheard(now, PeerId(peer), 0.001 * share, 1.0);
            queue.record_member_airtime(if peer < channel.neighbor_count { 0.001 * share } else { 0.0 });
        }
        if now >= channel.first_turn_at {
            queue.record_overheard_turn(now);
        }
        if step % 200 == 0 {
            queue.update_shares(now, 0.2, 1.0, channel.neighbor_count as usize);
        }
        if queue.get_idle_time() <= now + Duration::from_millis(20) {
            queue.record_sent(now, AIRTIME_S);
            sent_count += u32::from(step > 15_000);
        }
    }
    (queue, f64::from(sent_count) * AIRTIME_S / 20.0)
}

#[track_caller]
fn assert_share(channel: Channel, expected: f64) {
    let (_, share) = run_sender(channel);
    assert!((share / expected - 1.0).abs() < 0.07, "share is {share}, expected {expected}");
}

#[test]
fn own_share_is_the_idle_airtime_or_the_max_min_share() {
    assert_share(Channel { flooder_count: 0, ..FLOODED }, 27.0 * FLOODED_SHARE);
    assert_share(FLOODED, FLOODED_SHARE);
    assert_share(Channel { flooder_count: 3, flooder_share: 0.15, ..FLOODED }, 27.0 * FLOODED_SHARE / 4.0);
}

#[test]
fn a_member_among_other_groups_keeps_an_equal_share_of_its_own_group() {
    let channel = Channel { neighbor_count: 19, ..OVERDUE };
    assert_share(channel, CAPACITY / 20.0);
    assert!(!run_sender(channel).0.is_channel_full() && run_sender(FLOODED).0.is_channel_full());
}

#[test]
fn other_groups_of_the_device_take_up_to_half_of_its_share() {
    assert_share(Channel { sibling_share: 0.004, ..FLOODED }, FLOODED_SHARE - 0.004);
    assert_share(Channel { sibling_share: FLOODED_SHARE, ..FLOODED }, FLOODED_SHARE / 2.0);
}

#[test]
fn overdue_acknowledgement_lowers_the_share_only_on_a_busy_channel() {
    assert_share(OVERDUE, OVERDUE_SHARE_FRACTION * CAPACITY / 80.0);
    assert_share(Channel { flooder_count: 0, ..OVERDUE }, 27.0 * FLOODED_SHARE);
}

#[test]
fn no_acknowledgement_is_due_in_an_idle_group_or_after_an_absence() {
    assert_share(Channel { first_turn_at: Instant(u64::MAX), ..OVERDUE }, FLOODED_SHARE);
    assert_share(Channel { first_turn_at: Instant(2_000_000), ..OVERDUE }, FLOODED_SHARE);
}

#[test]
fn no_acknowledgement_is_overdue_before_a_later_turn_has_been_read() {
    let (mut queue, _) = run_sender(FLOODED);
    let (sent_at, now) = (queue.updated_at, queue.updated_at + 3 * TIMEOUT);
    let first_unacknowledged_at = Some(sent_at);
    queue.set_acknowledgements(TurnAcknowledgements {
        first_unacknowledged_at,
        timeout: TIMEOUT,
        ..Default::default()
    });
    assert!(!queue.is_overdue(now));
    queue.record_overheard_turn(sent_at + 2 * TIMEOUT);
    assert!(queue.is_overdue(now));
}

#[test]
fn citation_removes_the_datagrams_before_the_cited_turn() {
    let (mut queue, _) = run_sender(FLOODED);
    let turn_at = queue.updated_at + Duration::from_millis(1);
    queue.record_sent(queue.updated_at, 0.1);
    queue.record_sent(turn_at, 0.002);
    assert!(queue.get_idle_time() > turn_at + Duration::from_millis(100));
    queue.set_acknowledgements(TurnAcknowledgements { last_cited_at: turn_at, ..Default::default() });
    assert_eq!(queue.own_backlog_s, 0.002);
}

#[test]
fn only_a_sender_with_timely_acknowledgements_and_no_flooder_exceeds_the_estimate() {
    let (mut queue, _) = run_sender(FLOODED);
    assert!(queue.own_backlog_s > PROBING_BACKLOG_S - AIRTIME_S);
    queue.has_flooders = true;
    assert!(queue.get_idle_time() > queue.updated_at + Duration::from_millis(70));

    let (mut queue, _) = run_sender(OVERDUE);
    assert!(queue.own_backlog_s < 2.0 * AIRTIME_S);
    queue.set_acknowledgements(TurnAcknowledgements::default());
    for (elapsed_s, is_delayed) in [(MAX_PROBING_BACKOFF_S - 1.0, true), (2.0, false)] {
        let now = queue.updated_at + Duration::from_secs_f64(elapsed_s);
        queue.record_sent(now, AIRTIME_S);
        assert_eq!(queue.get_idle_time() > now, is_delayed);
    }
}

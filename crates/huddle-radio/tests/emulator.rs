//! The emulator against its settings, measured from UDP sockets on loopback.
//!
//! A loaded machine can only delay frames. So lower bounds hold for every frame, and upper bounds for the fastest one.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::net::UdpSocket;
use std::num::NonZeroU64;
use std::time::{Duration, Instant};

use huddle_radio::emulator::wire::{FrameFilter, HintSet, MAX_DEFERRAL, Message};
use huddle_radio::{Emulator, RadioConfig, RadioFault};
use huddle_types::{Destination, Medium, PeerId};

struct Station {
    id: PeerId,
    bitrate_bps: u64,
    socket: UdpSocket,
    held_frames: RefCell<VecDeque<(Instant, Vec<u8>)>>,
}

impl Station {
    fn attach(emulator: &Emulator, id: PeerId, bitrate_bps: u64) -> Self {
        let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
        socket.connect(emulator.get_address()).unwrap();
        socket.set_read_timeout(Some(Duration::from_secs(30))).unwrap();
        let station = Self { id, bitrate_bps, socket, held_frames: RefCell::default() };
        station.await_welcome();
        station
    }

    /// Returns once the emulator has processed everything that this station sent before.
    fn await_welcome(&self) {
        self.socket.send(&Message::Attach { station: self.id }.encode()).unwrap();
        let bitrate_bps = NonZeroU64::new(self.bitrate_bps);
        let expected = Message::Welcome { medium: Medium::Broadcast, max_payload_bytes: 1400, bitrate_bps };
        assert_eq!(Message::decode(&self.receive_datagram()), Some(expected));
    }

    fn send_frame(&self, payload: &[u8]) {
        let message = Message::Transmit { station: self.id, destination: Destination::Broadcast, payload };
        self.socket.send(&message.encode()).unwrap();
    }

    fn receive_datagram(&self) -> Vec<u8> {
        let mut buffer = [0; 16_384];
        let length = self.socket.recv(&mut buffer).unwrap();
        buffer[..length].to_vec()
    }

    /// Returns the arrival time and payload of each frame in the next datagram.
    fn receive_bundle(&self) -> VecDeque<(Instant, Vec<u8>)> {
        let (datagram, received_at) = (self.receive_datagram(), Instant::now());
        let Some(Message::Deliver(frames)) = Message::decode(&datagram) else {
            panic!("expected frames: {datagram:?}")
        };
        assert!(frames.iter().all(|frame| frame.source == PeerId(1)));
        frames.iter().map(|frame| (frame.compute_arrival_time(received_at), frame.payload.to_vec())).collect()
    }

    /// Returns the next frame at its arrival time.
    fn receive_frame(&self) -> Vec<u8> {
        let mut held_frames = self.held_frames.borrow_mut();
        if held_frames.is_empty() {
            *held_frames = self.receive_bundle();
        }
        let (arrival_time, payload) = held_frames.pop_front().unwrap();
        std::thread::sleep(arrival_time.saturating_duration_since(Instant::now()));
        payload
    }
}

fn start_emulator(config: RadioConfig) -> (Emulator, Station, Station) {
    let bitrate_bps = config.bitrate_bps;
    let emulator =
        Emulator::start("127.0.0.1:0".parse().unwrap(), RadioConfig { jitter_ms: 0.0, ..config }, 1).unwrap();
    let [sender, receiver] = [1, 2].map(|id| Station::attach(&emulator, PeerId(id), bitrate_bps));
    (emulator, sender, receiver)
}

#[test]
fn latency_is_the_airtime_plus_the_configured_delay() {
    let (_emulator, sender, receiver) = start_emulator(RadioConfig { loss: 0.0, ..RadioConfig::default() });
    let measure_latency = |index| {
        let sent_at = Instant::now();
        sender.send_frame(&[index; 150]);
        assert_eq!(receiver.receive_frame(), [index; 150]);
        sent_at.elapsed().as_micros()
    };
    let min_latency_us = (0..60).map(measure_latency).min().unwrap();
    assert!((51_999..62_000).contains(&min_latency_us), "expected 52,000 us, got {min_latency_us}");
}

#[test]
fn frames_share_datagrams_of_bounded_size_and_keep_their_spacing() {
    let config = RadioConfig { loss: 0.0, latency_ms: 1000.0, bitrate_bps: 100_000, ..RadioConfig::default() };
    let (_emulator, sender, receiver) = start_emulator(RadioConfig { frame_overhead_bytes: 0, ..config });
    (0..12).for_each(|index| sender.send_frame(&[index; 1000]));
    let mut bundles = Vec::new();
    while bundles.iter().map(VecDeque::len).sum::<usize>() < 12 {
        bundles.push(receiver.receive_bundle());
    }
    assert!(bundles.len() < 12 && bundles.iter().all(|bundle| bundle.len() <= 8), "{} bundles", bundles.len());
    for bundle in &bundles {
        for (earlier, later) in bundle.iter().zip(bundle.iter().skip(1)) {
            assert!(later.0 - earlier.0 >= Duration::from_millis(80) && later.1[0] == earlier.1[0] + 1);
        }
    }
}

#[test]
fn backlog_drains_at_the_configured_bitrate() {
    let config = RadioConfig { loss: 0.0, latency_ms: 0.0, bitrate_bps: 200_000, ..RadioConfig::default() };
    let (_emulator, sender, receiver) = start_emulator(config);
    let measure_bitrate = |_| {
        let sent_at = Instant::now();
        (0..50).for_each(|index| sender.send_frame(&[index; 150]));
        (0..50).for_each(|index| assert_eq!(receiver.receive_frame(), [index; 150]));
        (50.0 * 250.0 * 8.0 / sent_at.elapsed().as_secs_f64()) as u64
    };
    let max_bitrate_bps = (0..8).map(measure_bitrate).max().unwrap();
    assert!((180_000..=200_000).contains(&max_bitrate_bps), "expected 200,000 bit/s, got {max_bitrate_bps}");
}

#[test]
fn loss_has_the_configured_rate() {
    let config = RadioConfig { latency_ms: 0.0, bitrate_bps: 100_000_000, ..RadioConfig::default() };
    let (emulator, sender, receiver) = start_emulator(config);
    let mut received_count = 0;
    // Batches fit the socket buffers. Each ends with an empty marker frame, sent without loss.
    for batch_index in 0..40 {
        (0..50).for_each(|index| sender.send_frame(&[index]));
        while emulator.get_statistics().radio.total.frame_count < batch_index * 51 + 50 {
            sender.await_welcome();
        }
        emulator.set_fault(receiver.id, RadioFault::Degrade(Some(0.0)));
        sender.send_frame(&[]);
        received_count +=
            std::iter::repeat_with(|| receiver.receive_frame()).take_while(|frame| !frame.is_empty()).count();
        emulator.set_fault(receiver.id, RadioFault::Degrade(None));
    }
    assert!((1540..=1660).contains(&received_count), "expected 1,600 of 2,000 frames, got {received_count}");
    assert_eq!(emulator.get_statistics().radio.lost_count, 2000 - received_count as u64);
}

#[test]
fn malformed_and_oversized_datagrams_are_counted_and_dropped() {
    let (emulator, sender, receiver) = start_emulator(RadioConfig { loss: 0.0, ..RadioConfig::default() });
    for datagram in [&b""[..], b"R", b"R\x01\x00\x01", b"R\x02\x02\x01\x00\x7f"] {
        sender.socket.send(datagram).unwrap();
    }
    sender.send_frame(&[0; 1401]);
    sender.send_frame(b"valid");
    assert_eq!(receiver.receive_frame(), b"valid");
    let statistics = emulator.get_statistics();
    assert_eq!((statistics.rejected_count, statistics.radio.oversized_count, statistics.dispatched_count), (4, 1, 1));
}

#[test]
fn filter_defers_shortens_or_drops_the_frames_that_do_not_wake_a_station() {
    let (_emulator, sender, receiver) = start_emulator(RadioConfig { loss: 0.0, ..RadioConfig::default() });
    let set_filter = |wake, whole| {
        let message = Message::SetFilter { station: receiver.id, filter: FrameFilter { wake, whole } };
        receiver.socket.send(&message.encode()).unwrap();
        receiver.await_welcome();
    };
    set_filter(HintSet::from_hint(1), HintSet::from_hint(2));
    let sent_at = Instant::now();
    sender.send_frame(&[3; 500]);
    let datagram = receiver.receive_datagram();
    let Some(Message::DeliverWithHeaders(frames, headers)) = Message::decode(&datagram) else { panic!("{datagram:?}") };
    assert!(frames.is_empty() && sent_at.elapsed() > MAX_DEFERRAL * 3 / 4);
    assert_eq!(Vec::from_iter(headers.iter().map(|header| (header.first_bytes, header.length))), [([3, 3], 500)]);
    assert!(headers[0].delay_us < -(MAX_DEFERRAL.as_micros() as i32) / 2, "the header keeps its arrival time");

    (1..=2).for_each(|hint| sender.send_frame(&[32 + hint; 100]));
    assert_eq!([receiver.receive_frame(), receiver.receive_frame()], [[33; 100], [34; 100]]);

    set_filter(HintSet::EMPTY, HintSet::from_hint(2));
    (1..=2).for_each(|hint| sender.send_frame(&[hint; 100]));
    assert_eq!(receiver.receive_frame(), [2; 100]);

    // A transmission replaces a filter that was lost.
    receiver.send_frame(&[1; 10]);
    receiver.await_welcome();
    sender.send_frame(&[1; 100]);
    assert_eq!(receiver.receive_frame(), [1; 100]);
}

//! The receive thread runs the timers while it polls for frames.

use std::io;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::{Duration, Instant};

use huddle_node::Transport;
use huddle_node::engine::GroupSettings;
use huddle_node::transport::{FrameHandler, NextRead, ReceivedFrame, TransportProperties};
use huddle_node::types::{GroupId, Medium, PeerId, Transmit};
use parking_lot::Mutex;

use crate::support::*;

const PAUSE: Duration = Duration::from_secs(8);

/// Delivers 10 frames, stops the receive thread as a paused process would, and delivers 100 from before the pause.
struct PausingTransport {
    started: Mutex<Receiver<()>>,
    finished: Sender<NextRead>,
}

impl Transport for PausingTransport {
    fn get_properties(&self) -> TransportProperties {
        TransportProperties { medium: Medium::Broadcast, max_payload_bytes: 1400 }
    }

    fn send_frame(&self, _: GroupId, _: &Transmit) -> io::Result<()> {
        Ok(())
    }

    fn receive_frames(&self, handle_frames: &mut FrameHandler) {
        let Ok(()) = self.started.lock().recv() else { return };
        let frame = ReceivedFrame { source: PeerId(1), arrival_time: Instant::now(), payload: &[0xff; 20] };
        let next_read = handle_frames(&[frame; 10]);
        std::thread::sleep(PAUSE);
        let _ = handle_frames(&[frame; 100]);
        self.finished.send(next_read).unwrap();
    }

    fn close(&self) {}
}

#[test]
fn frames_from_before_a_pause_are_skipped() {
    let host = Device::open(open_transport(LOOPBACK_UNICAST));
    let invite = host.node.create_group(GroupSettings::default()).unwrap().create_invite().unwrap();
    let ((start, started), (finished, finish)) = (channel(), channel());
    let joiner = Device::open(Arc::new(PausingTransport { started: Mutex::new(started), finished }));
    let group = joiner.node.join_group(&invite, "joiner").unwrap();
    start.send(()).unwrap();
    assert_eq!(finish.recv().unwrap(), NextRead::Immediate);
    let counters = group.read(|engine, _| Ok(engine.get_metrics().counters)).unwrap();
    assert_eq!(counters["link_drops_unknown_version"], 10);
}

//! Decodes the datagrams of the radio emulator and of unicast discovery. It opens no socket.

#![no_main]

#[allow(dead_code, reason = "only the message handler is fuzzed")]
#[path = "../../crates/huddle-node/src/transport/unicast"]
mod unicast {
    mod peers;

    pub fn handle_discovery(mut input: &[u8]) {
        let now = std::time::Instant::now();
        let mut table = peers::PeerTable::new(now);
        while let Ok((source, message)) = huddle_types::codec::decode_prefix(&mut input) {
            table.handle_message(now, source, message);
            assert!(table.take_messages().iter().all(|&(address, _)| address == source), "no cookie was echoed");
        }
    }
}

use huddle_radio::emulator::wire::{Message, ScheduledFrame};
use huddle_types::PeerId;

fn list_seeds() -> Vec<Vec<u8>> {
    let frame = ScheduledFrame { source: PeerId(1), delay_us: 20_000, payload: b"frame" };
    vec![Message::Deliver(vec![frame]).encode(), vec![0; 32]]
}

fn check_input(input: &[u8]) {
    if let Some(message) = Message::decode(input) {
        assert_eq!(Message::decode(&message.encode()), Some(message));
    }
    unicast::handle_discovery(input);
}

huddle_fuzz::define_target!(list_seeds, check_input);

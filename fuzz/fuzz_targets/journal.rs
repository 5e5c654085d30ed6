//! Decodes the store's stream of events. Encoding and decoding the result again must give the same events.

#![no_main]

use huddle_store::testing::generate_events;
use huddle_types::{Event, EventCodec, GroupId};

const GROUP: GroupId = GroupId([0; 32]);

fn encode_events(events: &[Event]) -> Vec<u8> {
    let (mut encoder, mut bytes) = (EventCodec::default(), Vec::new());
    events.iter().for_each(|event| encoder.encode_event(event, &mut bytes));
    bytes
}

fn decode_events(mut bytes: &[u8]) -> Vec<Event> {
    let mut decoder = EventCodec::default();
    std::iter::from_fn(|| decoder.decode_event(&GROUP, &mut bytes).ok()).collect()
}

fn list_seeds() -> Vec<Vec<u8>> {
    vec![encode_events(&Vec::from_iter(generate_events(GROUP, 5).take(20)))]
}

fn check_input(input: &[u8]) {
    let events = decode_events(input);
    assert_eq!(decode_events(&encode_events(&events)), events);
}

huddle_fuzz::define_target!(list_seeds, check_input);

//! An attack on coded repair and on retransmission.

use huddle_engine::{Hook, HookContext};
use huddle_gossip::wire::{Repair, Section};
use huddle_link::LinkEvent;
use huddle_types::Destination;
use rand::seq::IndexedMutRandom;
use rand::{Rng, RngExt};

use super::AttackContext;

/// Publishes its own events intact, corrupts every symbol and retransmission, and volunteers a symbol in each turn.
#[derive(Default)]
pub(super) struct RepairCorrupter {
    /// Another member's latest repair data, whose coverage is what receivers lack now.
    overheard_repair: Option<Repair>,
}

/// Changes one byte only, so that the result still parses and only a signature check can reject it.
fn corrupt_byte(bytes: &mut [u8], rng: &mut impl Rng) {
    let mask = rng.random_range(1..=u8::MAX);
    bytes.choose_mut(rng).into_iter().for_each(|byte| *byte ^= mask);
}

impl Hook for RepairCorrupter {
    fn observe_input(&mut self, context: &mut HookContext, input: &LinkEvent) {
        if let LinkEvent::Gossip { frame, .. } = input
            && let Some(repair) = context.parse_frame(frame).and_then(|frame| frame.repair)
        {
            self.overheard_repair = Some(repair);
        }
    }

    fn filter_frame(&mut self, context: &mut HookContext, destination: Destination, frame: &[u8]) -> bool {
        let Some(mut frame) = context.parse_frame(frame) else { return true };
        if frame.event.is_some() && frame.repair.is_none() {
            frame.repair = self.overheard_repair.take();
        }
        for symbol in frame.repair.iter_mut().flat_map(|repair| &mut repair.symbols) {
            corrupt_byte(symbol, context.rng);
            context.increment_counter("attack_corrupt_symbols");
        }
        for section in &mut frame.sections {
            match section {
                Section::CompactEvent(bytes) => corrupt_byte(bytes, context.rng),
                Section::ExplicitEvent(event) => event.coin = !event.coin,
                _ => {}
            }
        }
        context.send_frame(destination, &frame);
        false
    }
}

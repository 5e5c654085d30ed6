//! Attacks that send less than an honest member.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use huddle_engine::{Hook, HookContext};
use huddle_gossip::wire::{Frame, Section};
use huddle_link::Link;
use huddle_types::{Destination, EventBody, Instant, Item, Transmit};
use rand::RngExt;

use super::AttackContext;

/// Long enough to miss elections, and short enough to stay in the roster.
const DELAY: Range<Duration> = Duration::from_millis(100)..Duration::from_millis(1500);

/// Publishes events late, cites only itself, and repairs, carries and serves nothing. It sends each event once, so
/// only the subset of members that hears that frame has it.
#[derive(Default)]
pub(super) struct Withholder {
    delayed_frames: VecDeque<(Instant, Destination, Frame)>,
}

impl Hook for Withholder {
    fn edit_event(&mut self, context: &mut HookContext, body: &mut EventBody) {
        body.parents.retain(|parent| parent.id.voter == body.id.voter);
        body.payload.items.retain(|item| matches!(item, Item::Own(_)));
        context.count_ordered_events(|body| body.parents.len() == 1 && body.get_self_parent().is_some());
    }

    fn filter_frame(&mut self, context: &mut HookContext, destination: Destination, frame: &[u8]) -> bool {
        let Some(mut frame) = context.parse_frame(frame) else { return false };
        frame.sections.retain(|section| matches!(section, Section::Pull(_)));
        if !frame.sections.is_empty() {
            context.send_frame(destination, &Frame { sections: frame.sections, ..Frame::default() });
        }
        if frame.event.is_some() {
            let send_time = context.now + context.rng.random_range(DELAY);
            self.delayed_frames.push_back((
                send_time,
                destination,
                Frame { is_turn: true, event: frame.event, ..Frame::default() },
            ));
        }
        false
    }

    fn should_serve_requests(&self) -> bool {
        false
    }

    fn run_timers(&mut self, context: &mut HookContext) -> Option<Instant> {
        while let Some((_, destination, frame)) = self.delayed_frames.pop_front_if(|delayed| delayed.0 <= context.now) {
            context.send_frame(destination, &frame);
        }
        self.delayed_frames.front().map(|&(send_time, ..)| send_time)
    }
}

/// Listens and sends nothing.
pub(super) struct Silence;

impl Hook for Silence {
    fn run_timers(&mut self, context: &mut HookContext) -> Option<Instant> {
        let is_suspended = context.get_own_voter().is_none();
        context.counters.insert("attack_suspensions", is_suspended.into());
        None
    }

    fn poll_transmit(&mut self, link: &mut Link) -> Option<Transmit> {
        while link.poll_transmit().is_some() {}
        None
    }
}

//! Attacks that state false measurements in valid events and frames.

use huddle_engine::{Hook, HookContext};
use huddle_gossip::wire::{Section, Summary};
use huddle_types::{Destination, EventBody, TimestampMs, Voter};
use rand::RngExt;

use super::AttackContext;

const DAY_MS: TimestampMs = 86_400_000;

/// Tries to move block time, on which suspension depends. All such members lie in the same direction at once.
pub(super) struct FalseTimestamps;

impl Hook for FalseTimestamps {
    fn edit_event(&mut self, context: &mut HookContext, body: &mut EventBody) {
        let true_ms = body.timestamp_ms;
        let choices = [TimestampMs::MAX, true_ms + 2 * DAY_MS, 0];
        body.timestamp_ms = choices[(context.ledger.height() / 16) as usize % choices.len()];
        context.count_ordered_events(|body| body.timestamp_ms.abs_diff(true_ms) > DAY_MS);
    }
}

/// A group ignores a loss that it cannot afford to repair, so the lower claims cost it more than total loss.
const CLAIMED_LOSS_PERCENTS: [u8; 3] = [100, 62, 55];

/// Claims a high loss, the longest period and fade, a backlog, and events that do not exist, to make the group
/// waste its airtime.
pub(super) struct FalseFeedback;

impl Hook for FalseFeedback {
    fn edit_event(&mut self, context: &mut HookContext, _: &mut EventBody) {
        context.count_ordered_events(|_| true);
    }

    fn filter_frame(&mut self, context: &mut HookContext, destination: Destination, frame: &[u8]) -> bool {
        let Some(mut frame) = context.parse_frame(frame) else { return true };
        frame.has_backlog = true;
        if frame.sections.iter().any(|section| matches!(section, Section::Feedback(_))) {
            let (roster, frontier) = (context.ledger.roster(), &context.ledger.ordering().frontier);
            let inflate =
                |voter: &Voter| frontier.get(&voter.id).copied().unwrap_or(0) + context.rng.random_range(2..24);
            let sequences = Vec::from_iter(roster.voters.iter().map(inflate));
            let epoch = roster.epoch + context.rng.random_range(0..2) * 3;
            frame.sections.push(Section::Summary(Summary::new(epoch, &sequences)));
        }
        for section in &mut frame.sections {
            if let Section::Feedback(feedback) = section {
                (feedback.event_interval_us, feedback.burst_length) = (u32::MAX, u8::MAX);
                feedback.loss_percent = CLAIMED_LOSS_PERCENTS[context.rng.random_range(0..CLAIMED_LOSS_PERCENTS.len())];
            }
        }
        context.send_frame(destination, &frame);
        context.increment_counter("attack_false_reports");
        false
    }
}

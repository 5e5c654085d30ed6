//! Attacks that state false measurements in valid events and frames.

use huddle_engine::{Hook, HookContext};
use huddle_gossip::wire::{Frame, Section};
use huddle_types::{Destination, EventBody, TimestampMs};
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

/// Claims a high loss, the longest period, lag and fade, and events that do not exist, and subscribes to relays, to make
/// the group waste its airtime.
pub(super) struct FalseFeedback;

impl Hook for FalseFeedback {
    fn edit_event(&mut self, context: &mut HookContext, _: &mut EventBody) {
        context.count_ordered_events(|_| true);
    }

    fn filter_frame(&mut self, context: &mut HookContext, destination: Destination, frame: &[u8]) -> bool {
        let Some(mut frame) = context.parse_frame(frame) else { return true };
        frame.status.lag = Frame::MAX_LAG;
        if frame.sections.iter().any(|section| matches!(section, Section::Feedback(_))) {
            frame.sections.extend(context.draw_other_voter().map(|relay| Section::Subscription(relay.id)));
        }
        for section in &mut frame.sections {
            match section {
                Section::Feedback(feedback) => {
                    (feedback.period_ms, feedback.fade_ms) = (u16::MAX, u16::MAX);
                    feedback.loss_percent =
                        CLAIMED_LOSS_PERCENTS[context.rng.random_range(0..CLAIMED_LOSS_PERCENTS.len())];
                }
                Section::Summary(summary) => {
                    summary.epoch += context.rng.random_range(0..2) * 3;
                    summary.sequences.iter_mut().for_each(|sequence| *sequence += context.rng.random_range(1..20));
                }
                _ => {}
            }
        }
        context.send_frame(destination, &frame);
        context.increment_counter("attack_false_reports");
        false
    }
}

//! An attempt to get a live member suspended and its transfers left out.

use huddle_engine::{Hook, HookContext};
use huddle_gossip::wire::Section;
use huddle_types::{AccountId, Destination, EventBody};

use super::AttackContext;

/// All censors agree on the founder, which is always honest.
const VICTIM: AccountId = AccountId(0);

/// Never cites the victim, retransmits no event, and drops the entries that it is asked to carry.
pub(super) struct Censor;

impl Hook for Censor {
    fn edit_event(&mut self, context: &mut HookContext, body: &mut EventBody) {
        body.payload.items.retain(|item| item.get_carried_run().is_none());
        let voters = &context.ledger.roster().voters;
        if let Some(victim) = voters.iter().find(|voter| voter.account == VICTIM).map(|voter| voter.id) {
            let parent_count = body.parents.len();
            body.parents.retain(|parent| parent.id.voter != victim);
            if body.parents.len() < parent_count {
                context.increment_counter("attack_omitted_parents");
            }
            context.count_ordered_events(|body| body.parents.iter().all(|parent| parent.id.voter != victim));
        }
    }

    fn filter_frame(&mut self, context: &mut HookContext, destination: Destination, frame: &[u8]) -> bool {
        let Some(mut frame) = context.parse_frame(frame) else { return true };
        frame.repair = None;
        frame.sections.retain(|section| matches!(section, Section::Pull(_) | Section::Feedback(_)));
        if !frame.is_empty() {
            context.send_frame(destination, &frame);
        }
        false
    }
}

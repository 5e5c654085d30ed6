//! Repeats this account's declines and withdrawals of a kitty's continuation in the earlier group, once that has a quorum again.
//!
//! Members of only the earlier group would otherwise count those shares. What is missing follows from the groups' ledgers, and
//! each request has a fixed id, so nothing here must survive a crash.

use std::collections::BTreeMap;
use std::sync::Arc;

use huddle_engine::{Engine, Error as EngineError, Request};
use huddle_types::{GroupId, Instant};

use super::Device;
use crate::error::{Error, Result};
use crate::group::Group;

/// For each pair of an earlier and a later group: their log lengths when they were last compared.
pub(super) type ComparedLengths = BTreeMap<[GroupId; 2], [u64; 2]>;

fn can_order(engine: &Engine, now: Instant) -> huddle_engine::Result<bool> {
    let status = engine.get_status(now);
    Ok(!engine.has_ended() && engine.is_radio_on() && status.is_current && status.needed_voter_count == 0)
}

fn repeat_cancellations(earlier: &Group, later: &Group) -> Result<()> {
    let read_report = |group: &Group| group.read(|engine, _| engine.build_debt_report(&[]));
    let positions = read_report(earlier)?.list_missing_cancellations(&earlier.get_status()?.key, &read_report(later)?);
    // The status shows a quorum for seconds after its loss, and a request would then stay pending for good.
    if !positions.is_empty() {
        earlier.block_on(earlier.wait_for_barrier())?;
    }
    for position in positions {
        let id = format!("carry-cancel-{position}").parse().expect("the id has only letters, digits and hyphens");
        earlier.submit(id, Request::CancelRequest { position })?;
    }
    Ok(())
}

impl Device {
    /// Compares each of `groups` that is a continuation with the earlier groups that can order, if either log has grown.
    pub(super) fn carry_cancellations(self: &Arc<Self>, groups: &[Group]) {
        if groups.len() < 2 {
            return;
        }
        let read_lineage = |group: &Group| group.read(|engine, _| Ok(engine.get_genesis().find_continued_lineage()));
        for later in groups.iter().filter(|group| matches!(read_lineage(group), Ok(Some(_)))) {
            let Ok(later_status) = later.get_status() else { continue };
            for earlier in groups {
                let Ok(status) = earlier.get_status() else { continue };
                let lengths = [&status, &later_status].map(|each| each.log_head.length);
                let pair = [earlier, later].map(Group::get_id);
                if later_status.continues_group(&status)
                    && earlier.read(can_order).unwrap_or(false)
                    && self.compared_lengths.lock().insert(pair, lengths) != Some(lengths)
                {
                    self.start_comparison(earlier.clone(), later.clone());
                }
            }
        }
    }

    /// The comparison blocks, so it runs on the maintenance thread. It is repeated if `earlier` had no quorum.
    fn start_comparison(self: &Arc<Self>, earlier: Group, later: Group) {
        let device = self.clone();
        let run_job = move || match repeat_cancellations(&earlier, &later) {
            Ok(()) => {}
            Err(Error::Engine(EngineError::NotCaughtUp)) => {
                device.compared_lengths.lock().remove(&[earlier.get_id(), later.get_id()]);
            }
            Err(error) => tracing::warn!(%error, "failed to repeat a cancellation in an earlier group"),
        };
        if let Err(error) = self.maintenance_worker.submit_job(Box::new(run_job)) {
            tracing::warn!(%error, "failed to start the maintenance thread");
        }
    }
}

//! The `[[fault]]` and `[[byzantine]]` sections.

use serde::{Deserialize, Serialize};

/// A `[[fault]]` section.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Fault {
    /// When the first member is affected.
    pub at_s: f64,
    /// The effect.
    pub kind: FaultKind,
    /// The number of honest members, drawn from those that are present and awake.
    pub count: usize,
    /// The interval over which their start times are spread evenly.
    pub spread_s: f64,
    /// How long each member is affected; `None` is permanent.
    pub duration_s: Option<f64>,
    /// For `rollback_disk`: the age of the copy.
    pub age_s: Option<f64>,
    /// For `partition`: whether the members that are cut off still hear the rest.
    pub one_way: Option<bool>,
    /// For `degrade`: the loss probability.
    pub loss: Option<f64>,
    /// For `clock_skew`: the jump of the wall clock.
    pub offset_s: Option<f64>,
}

impl Default for Fault {
    fn default() -> Self {
        Self {
            at_s: 100.0,
            kind: FaultKind::Kill,
            count: 1,
            spread_s: 0.0,
            duration_s: None,
            age_s: None,
            one_way: None,
            loss: None,
            offset_s: None,
        }
    }
}

/// What a [`Fault`] does to a member.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FaultKind {
    /// A new member joins.
    Join,
    /// It leaves with notice.
    Leave,
    /// It gives notice, stops, and wakes later.
    Sleep,
    /// It keeps running, out of radio range.
    Disconnect,
    /// SIGSTOP, then SIGCONT.
    Pause,
    /// SIGKILL, then a restart on the same data.
    Kill,
    /// As `Kill`, and writes that were not synced are lost.
    PowerLoss,
    /// As `Kill`, with a restart from the identity key and the invite only.
    WipeDisk,
    /// As `Kill`, with a restart on an older copy of the data.
    RollbackDisk,
    /// The affected members hear only each other.
    Partition,
    /// Its frames suffer another loss rate in both directions.
    Degrade,
    /// Its wall clock jumps.
    ClockSkew,
}

impl FaultKind {
    /// Returns whether the member tells the group before it stops.
    pub fn has_notice(self) -> bool {
        matches!(self, Self::Leave | Self::Sleep)
    }

    /// Returns whether the member loses data that it had synced.
    pub fn is_disk_loss(self) -> bool {
        matches!(self, Self::WipeDisk | Self::RollbackDisk)
    }

    /// Returns whether the member's process is killed and started again.
    pub fn is_restart(self) -> bool {
        matches!(self, Self::Kill | Self::PowerLoss) || self.is_disk_loss()
    }
}

/// A `[[byzantine]]` section. These members neither sleep nor depart.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Byzantine {
    /// The attack.
    pub behavior: Behavior,
    /// The number of members, counted within `group.members`.
    pub count: usize,
    /// They are honest until then.
    pub at_s: f64,
}

impl Default for Byzantine {
    fn default() -> Self {
        Self { behavior: Behavior::Equivocate, count: 1, at_s: 0.0 }
    }
}

/// What a dishonest member does, within one sender's fair share of airtime.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "snake_case")]
pub enum Behavior {
    /// Signs conflicting events and shows them to different members.
    Equivocate,
    /// Signs conflicting transfers of its whole balance to different payees.
    DoubleSpend,
    /// Serves forged checkpoints, snapshots and log ranges, and replays old frames.
    RewriteHistory,
    /// Publishes events late, cites as little as it can and repairs nothing.
    Withhold,
    /// Answers and volunteers repair data that is wrong.
    CorruptRepair,
    /// Sends valid and invalid events, entries and requests as fast as it can.
    Flood,
    /// Sends nothing.
    Silent,
    /// Forks in step with the other colluders, with branches that cite opposite halves of the roster.
    Collude,
    /// Signs 17 conflicting events per sequence, on branches that fork again.
    ForkBomb,
    /// Puts timestamps far in the past or the future into its events.
    FalseTimestamp,
    /// Reports false loss, period and lag, and events that do not exist.
    FalseFeedback,
    /// Tries to get the founder suspended and its transfers left out, and drops the entries that it should carry.
    Censor,
    /// Orders forged fork proofs, invites, deposits and entries of other members.
    ForgeEntries,
    /// As `Flood`, with nothing that a receiver could find invalid.
    ValidFlood,
    /// Requests checkpoints and records from one rank, too slowly to be marked as a flooder, and starts checkpoints.
    RequestFlood,
}

impl Behavior {
    /// Returns whether the member signs conflicting events, for which it must be exposed.
    pub fn is_forking(self) -> bool {
        matches!(self, Self::Equivocate | Self::DoubleSpend | Self::Collude | Self::ForkBomb)
    }
}

//! The steps that a user takes after an upgrade, and around a move to another device.

use anyhow::Result;
use huddle_engine::{Phase, Status};

use super::context::Context;

pub async fn confirm_upgrade(context: &Context) -> Result<()> {
    let groups = context.connect_node()?.confirm_upgrade().await?;
    context.output.print_value(&groups, "Confirmed: this data directory is the latest copy.")
}

pub async fn confirm_device(context: &Context) -> Result<()> {
    let groups = context.connect_node()?.confirm_device().await?;
    context.output.print_value(&groups, "Confirmed in each group that asked: no other device has replaced this one.")
}

pub async fn retire_device(context: &Context) -> Result<()> {
    let groups = context.connect_node()?.retire_device().await?;
    let mut text = "Retired: stop this node, and copy its data directory to the new device.".to_owned();
    for status in groups.groups.iter().filter(|status| is_running_sole_voter(status)) {
        text += &format!(
            "\nNot moved: this device is the only voter of {} ({}), which continues only here.",
            status.settings.name, status.group_id
        );
    }
    context.output.print_value(&groups, text)
}

fn is_running_sole_voter(status: &Status) -> bool {
    status.voters == [status.key]
        && !matches!(status.phase, Phase::Halted | Phase::Left | Phase::Dissolved | Phase::Archived)
}

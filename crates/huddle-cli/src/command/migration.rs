//! The steps that a user takes after an upgrade, and around a move to another device.

use anyhow::Result;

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
    let text = "Retired: stop this node, and copy its data directory to the new device. A group of which this device \
                is the only voter continues only here.";
    context.output.print_value(&groups, text)
}

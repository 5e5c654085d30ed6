//! Commands that create a group or change who takes part in it.

use std::io::{self, IsTerminal};
use std::time::Duration;

use anyhow::Result;
use huddle_api::{DeletionQuery, EntryQuery, JoinRequest, Order, Scope, StallCodeQuery};
use huddle_engine::{EntryKind, GroupSettings, Phase, Request, Status};
use huddle_types::{Currency, PublicKey};
use qrcode::render::unicode::Dense1x2;
use qrcode::{EcLevel, QrCode};

use super::context::{Context, GroupContext};
use super::files::read_secret_argument;
use super::format::append_copy_notice;
use super::output::build_error;
use super::submission::{POLL_INTERVAL, SubmitOptions, WaitOptions};

const DISSOLUTION_TIMEOUT: Duration = Duration::from_secs(30);

/// Found a group
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  huddle create \"Camp kitty\" --name Ann\n  \
                        huddle create \"Ride home\" --name Ann --currency GBP --credit-limit 40")]
pub struct CreateCommand {
    /// The group's display name
    group_name: String,
    /// Your display name in the group
    #[arg(long, default_value = "", hide_default_value = true)]
    name: String,
    /// The currency's code
    #[arg(long, default_value_t = GroupSettings::default().currency, value_name = "CODE")]
    currency: String,
    /// The currency's number of decimal digits [default: as in ISO 4217, or 2]
    #[arg(long, value_name = "COUNT")]
    decimal_places: Option<u8>,
    /// How far below zero a balance may go, in major units
    #[arg(long, default_value = "0", value_name = "AMOUNT")]
    credit_limit: String,
    /// The public key that signs deposits and tickets [default: this node's]
    #[arg(long, value_name = "KEY")]
    issuer: Option<PublicKey>,
    /// The most that one payment may draw from prepaid tickets, in major units
    #[arg(long, value_name = "AMOUNT")]
    draw_limit: Option<String>,
    /// Suspension never takes the roster below this size
    #[arg(long, default_value_t = GroupSettings::default().min_voters, value_name = "COUNT")]
    min_voters: u8,
    /// Let members who join with a ticket vote; payments then wait whenever a third of them vanish at once
    #[arg(long)]
    ticket_holders_vote: bool,
}

impl CreateCommand {
    pub async fn run(self, context: &Context) -> Result<()> {
        let currency = Currency::from_code(&self.currency, self.decimal_places)
            .map_err(|error| build_error("invalid_argument", error))?;
        let parse_amount =
            |text: &str| currency.parse_amount(text).map_err(|error| build_error("invalid_amount", error));
        let settings = GroupSettings {
            name: self.group_name,
            founder_name: self.name,
            currency: self.currency,
            decimal_places: self.decimal_places,
            issuer: self.issuer,
            credit_limit: parse_amount(&self.credit_limit)?,
            draw_limit: self.draw_limit.as_deref().map_or(Ok(GroupSettings::default().draw_limit), parse_amount)?,
            min_voters: self.min_voters,
            can_ticket_holders_vote: self.ticket_holders_vote,
        };
        let status = context.connect_node()?.create_group(&settings).await?;
        let text =
            format!("Created \"{}\" with id {}. Add members with `huddle invite`.", settings.name, status.group_id);
        context.output.print_value(&status, text)
    }
}

/// Print a single-use invite, which holds the group's encryption key
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  huddle invite --qr\n  huddle invite | huddle join - --name Ben --data-dir ./ben")]
pub struct InviteCommand {
    /// Also draw the invite as a QR code
    #[arg(long)]
    qr: bool,
    /// Print a stall's reusable code instead, with which anyone pays who holds a ticket from the group's issuer
    #[arg(long)]
    stall: bool,
    #[command(flatten)]
    kind: CodeKindOption,
}

#[derive(Clone, Copy, clap::Args)]
pub struct CodeKindOption {
    /// Make the code's payers join the stall and hold its ledger; that takes ten times the airtime, and shows them every sale
    #[arg(long)]
    pub with_ledger: bool,
}

impl InviteCommand {
    pub async fn run(self, context: &Context) -> Result<()> {
        let (mut group, failovers) = context.connect_stall().await?;
        // Only a stall whose till runs can admit new staff.
        if !self.stall && !failovers.is_empty() {
            group = context.connect_serving_stall().await?;
        }
        let client = group.client;
        let query = StallCodeQuery { with_ledger: self.kind.with_ledger };
        let view =
            if self.stall { client.create_stall_code_of_kind(query).await? } else { client.create_invite().await? };
        let image = if self.qr { render_qr_code(&view.invite)? } else { String::new() };
        context.output.print_value(&view, image + &view.invite)
    }
}

/// Draws `text` as lines of block characters, black on white in any terminal theme.
pub fn render_qr_code(text: &str) -> Result<String> {
    let image = QrCode::with_error_correction_level(text, EcLevel::L)?.render::<Dense1x2>().build();
    let (colors, reset) = if io::stdout().is_terminal() { ("\x1b[30;107m", "\x1b[0m") } else { ("", "") };
    Ok(image.lines().map(|line| format!("{colors}{line}{reset}\n")).collect())
}

/// Join a group with an invite
#[derive(clap::Args)]
#[command(
    after_help = "Examples:\n  huddle join huddle-invite:... --name Ben\n  huddle join - --name Ben < invite.txt"
)]
pub struct JoinCommand {
    /// The invite, or - to read it from standard input, where other local users cannot see it
    invite: String,
    /// Your display name in the group
    #[arg(long, default_value = "", hide_default_value = true)]
    name: String,
    #[command(flatten)]
    wait: WaitOptions,
}

impl JoinCommand {
    pub async fn run(self, context: &Context) -> Result<()> {
        let client = context.connect_node()?;
        let invite = read_secret_argument(self.invite)?;
        let member_code = huddle_engine::parse_payment_code(&invite).ok();
        let has_secret = member_code.as_ref().is_some_and(|code| code.invite.secret.is_some());
        let status = client.join_group(&JoinRequest { invite, name: self.name }).await?;
        let text = format!("Joined \"{}\".", status.settings.name);
        let group = GroupContext::new(context, &client, status)?;
        let has_joined = |status: &Status| status.is_participating() && !(status.is_visit && member_code.is_some());
        match self.wait.run_with_timeout(group.client.wait_for_status(has_joined)).await? {
            Some(status) if has_secret && status.is_customer => Err(build_error(
                "invalid_invite",
                "the group has not accepted the invite, so this device stays a customer; ask a host to appoint it",
            )),
            Some(status) => group.output.print_value(&status, text),
            None => self.wait.report_pending_status(&group).await,
        }
    }
}

/// Let another member invite and dissolve, and in a stall refund any sale
#[derive(clap::Args)]
#[command(after_help = "Example:\n  huddle appoint-host Ben")]
pub struct AppointHostCommand {
    /// The member's name, @id or key
    member: String,
    #[command(flatten)]
    submit: SubmitOptions,
}

impl AppointHostCommand {
    pub async fn run(self, context: &Context) -> Result<()> {
        let group = context.connect_group().await?;
        let request = Request::AppointHost { account: group.resolve_member(&self.member).await? };
        self.submit.submit_request(&group, &request, &format!("appointment of {} as a host", self.member)).await
    }
}

pub async fn start_sleep(context: &Context, wait: WaitOptions) -> Result<()> {
    let group = context.connect_group().await?;
    let status = group.client.sleep().await?;
    if status.is_visit {
        return group.output.print_value(&status, "A customer sends nothing unless a purchase is pending.");
    }
    let is_asleep = |status: &Status| status.phase == Phase::Asleep;
    match wait.run_with_timeout(group.client.wait_for_status(is_asleep)).await? {
        Some(status) if status.voters.contains(&status.key) => {
            wait.report_pending(&group, &status, &status, append_copy_notice(&describe_retention(&status), &status))
        }
        Some(status) => group.output.print_value(&status, append_copy_notice("Asleep until `huddle wake`.", &status)),
        None => wait.report_pending_status(&group).await,
    }
}

/// Explains why a node that is asleep is still in the roster, and what its absence costs the group.
fn describe_retention(status: &Status) -> String {
    let cause = if status.voter_count <= status.settings.min_voters.into() {
        format!("the roster is never reduced below {} voters", status.settings.min_voters)
    } else {
        "the group did not order its suspension in time".to_owned()
    };
    let effect = match status.voter_count - status.quorum {
        0 => "No payment becomes final".to_owned(),
        spare_count => format!("If {spare_count} more of the voters are absent, no payment becomes final"),
    };
    format!("Pending: this device is asleep but still a voter, because {cause}. {effect} until `huddle wake`.")
}

async fn wait_for_refresh(client: &huddle_api::GroupClient) -> huddle_api::Result<()> {
    while client.get_balance().await?.is_refreshing {
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    Ok(())
}

pub async fn end_sleep(context: &Context, wait: WaitOptions) -> Result<()> {
    let group = context.connect_group().await?;
    if group.status.is_visit {
        return super::purchases::refresh_visit(&group, wait).await;
    }
    group.client.wake().await?;
    let mut unconfirmed_status = None;
    let wait_until_awake = async {
        wait_for_refresh(&group.client).await?;
        let has_ended = |status: &Status| matches!(status.phase, Phase::Left | Phase::JoinWithdrawn | Phase::Dissolved);
        // Only a wake from `Asleep` starts a new proof of being current. Any other node keeps its phase out of range.
        let mut has_caught_up = group.status.phase == Phase::Asleep;
        let mut wait_ms = None;
        loop {
            let status = group.client.wait_for_status(|status| status.is_participating() || has_ended(status)).await?;
            // Only a wake in the phase `Left` fetches the entries since the leave.
            if status.phase == Phase::Left && group.status.phase != Phase::Left {
                group.client.wake().await?;
                wait_for_refresh(&group.client).await?;
                return group.client.wait_for_status(has_ended).await;
            }
            if has_caught_up || has_ended(&status) {
                return Ok(status);
            }
            unconfirmed_status = Some(status);
            has_caught_up = match group.client.list_accounts_with_barrier_timeout(wait_ms).await {
                Err(error) if error.get_code() == huddle_engine::Error::NotCaughtUp.get_code() => false,
                result => result.map(|_| true)?,
            };
            unconfirmed_status = None;
            // On a slow link, no barrier passes within the default timeout.
            wait_ms = Some(huddle_api::WaitQuery::MAX_WAIT_MS);
        }
    };
    let Some(status) = wait.run_with_timeout(wait_until_awake).await? else {
        if let Some(status) = unconfirmed_status {
            let text = "Pending: this device is awake, but no quorum has confirmed that it has caught up.";
            return wait.report_pending(&group, &status, &status, text.to_owned());
        }
        return wait.report_pending_status(&group).await;
    };
    let text = match status.phase {
        Phase::Left if !status.is_current => {
            let text = "Pending: this device has left, and no member answered. Retry in range of the group.";
            return wait.report_pending(&group, &status, &status, text.to_owned());
        }
        Phase::Left => "Caught up. This device has left the group.",
        Phase::JoinWithdrawn => "This device has cancelled its join. Run `huddle join` to join again.",
        Phase::Dissolved => "The group is dissolved; see `huddle statement`.",
        _ => "Awake and caught up.",
    };
    group.output.print_value(&status, append_copy_notice(text, &status))
}

pub async fn leave_group(context: &Context, wait: WaitOptions) -> Result<()> {
    let group = context.connect_group().await?;
    let status = group.client.leave().await?;
    let name = &status.settings.name;
    let text = match status.phase {
        Phase::JoinWithdrawn => format!(
            "Cancelled the join of \"{name}\".\nIf this key has an account there from another device, it is still open: \
             join again in range, and then leave."
        ),
        _ => format!("Left \"{name}\"."),
    };
    let has_ended = |status: &Status| matches!(status.phase, Phase::Left | Phase::JoinWithdrawn | Phase::Dissolved);
    let wait_for_end = async {
        // The node leaves the stall's failover stalls too, and must keep running until it has handed those over.
        let node = group.client.get_node_client();
        for other in node.list_stored_groups().await?.groups {
            if other.stall.and_then(|stall| stall.failover_for) == Some(status.group_id)
                && other.phase == Phase::Leaving
            {
                node.select_group(other.group_id).wait_for_status(has_ended).await?;
            }
        }
        group.client.wait_for_status(has_ended).await
    };
    match wait.run_with_timeout(wait_for_end).await? {
        Some(status) => group.output.print_value(&status, append_copy_notice(&text, &status)),
        None => wait.report_pending_status(&group).await,
    }
}

/// Delete this device's files of a group that it has left or is leaving, or that is an archive, has ended or halted for good, or has a damaged store
#[derive(clap::Args)]
#[command(after_help = "Example:\n  huddle statement --group Ride --output ride.json\n  \
                        huddle delete --group Ride --discard-records")]
pub struct DeleteCommand {
    /// Confirm the loss of the history, the receipts, the statement and the results of pending submissions
    #[arg(long)]
    discard_records: bool,
    /// Also confirm that other members lose the entries which only this device holds, and its vote if its leave is not final
    #[arg(long)]
    discard_last_copy: bool,
}

/// Waits for the phase `dissolved` if the selected group's dissolution is final. Its voters still sign the closing
/// certificate after that.
async fn wait_for_dissolution(context: &Context) -> Result<()> {
    let client = context.connect_group().await?.client;
    let query = EntryQuery { scope: Scope::All, order: Order::Descending, ..EntryQuery::default() };
    if client.read_entries(query).await?.entries.iter().any(|entry| entry.kind == EntryKind::Dissolved) {
        client.wait_for_status(|status| status.phase == Phase::Dissolved).await?;
    }
    Ok(())
}

impl DeleteCommand {
    /// Refuses to discard the records of one of several groups by default. The node refuses a running one itself.
    async fn select_group(&self, context: &Context) -> Result<huddle_types::GroupId> {
        let status = context.connect_group().await?.status;
        let has_stopped = matches!(
            status.phase,
            Phase::Leaving
                | Phase::Left
                | Phase::JoinWithdrawn
                | Phase::Expelled
                | Phase::Dissolved
                | Phase::Halted
                | Phase::Archived
        );
        if context.group.is_none() && (self.discard_records || self.discard_last_copy) && has_stopped {
            let list = context.connect_node()?.list_groups().await?;
            if list.groups.len() + list.unavailable.len() > 1 {
                return Err(build_error(
                    "ambiguous_group",
                    "pass --group with the group to delete; see `huddle groups`",
                ));
            }
        }
        Ok(status.group_id)
    }

    pub async fn run(self, context: &Context) -> Result<()> {
        // After a failure or the timeout, the node decides whether the group can be deleted.
        let _ = tokio::time::timeout(DISSOLUTION_TIMEOUT, wait_for_dissolution(context)).await;
        // A whole id also selects a group whose store does not open.
        let group_id = match context.parse_group_id() {
            Ok(Some(group_id)) => group_id,
            _ => self.select_group(context).await?,
        };
        let query = DeletionQuery { discard_records: self.discard_records, discard_last_copy: self.discard_last_copy };
        match context.connect_node()?.select_group(group_id).delete_group(query).await {
            Err(huddle_api::Error::Refused(detail)) if detail.code == "group_has_records" => {
                Err(build_error("group_has_records", format!("{} with --discard-records", detail.message)))
            }
            Err(huddle_api::Error::Refused(detail)) if detail.code == "unconfirmed_copy" => {
                Err(build_error("unconfirmed_copy", format!("{} with --discard-last-copy", detail.message)))
            }
            Err(error) => Err(error.into()),
            Ok(()) => context
                .output
                .print_value(&serde_json::json!({ "group_id": group_id }), format!("Deleted group {group_id}.")),
        }
    }
}

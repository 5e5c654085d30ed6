//! Submits a request, waits for its outcome and reports it.

use std::time::Duration;

use anyhow::{Context as _, Result};
use huddle_api::GroupClient;
use huddle_engine::{
    CountedVersion, Error, MemberView, PaymentRequestView, Phase, Request, Status, SubmissionId, SubmissionState,
    SubmissionView, WaitReason, format_order_number,
};
use huddle_types::{GroupId, PublicKey, Rejection};

use super::context::{Context, GroupContext};
use super::format::{describe_wait_reason, format_account, format_code, format_money, format_table};
use super::group_selection::get_failover_origin;
use super::group_selection::get_vendor;
use super::output::{Unsuccessful, build_error};

pub const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// How long a command whose timeout has passed waits for each answer that explains why.
const REFRESH_TIMEOUT: Duration = Duration::from_secs(1);
/// The maximum delay of a submission while a restored store fetches the ledger that determines its `new_id_prefix`.
const ID_PREFIX_TIMEOUT_S: u32 = 10;

#[derive(Clone, Copy, clap::Args)]
pub struct WaitOptions {
    /// How long to wait for the group; the operation continues after the timeout
    #[arg(long = "timeout", default_value_t = 30, value_name = "SECONDS")]
    timeout_s: u32,
    /// Exit with status 0 as soon as the node has accepted the operation
    #[arg(long, conflicts_with = "timeout_s")]
    no_wait: bool,
}

impl WaitOptions {
    /// Returns the output of `future`, or `None` at the timeout.
    pub async fn run_with_timeout<T>(self, future: impl Future<Output = huddle_api::Result<T>>) -> Result<Option<T>> {
        if self.no_wait {
            return Ok(None);
        }
        Ok(tokio::time::timeout(Duration::from_secs(self.timeout_s.into()), future).await.ok().transpose()?)
    }

    /// Waits for `future` for at most half of `timeout_s` or [`ID_PREFIX_TIMEOUT_S`], and deducts the time from `timeout_s`.
    async fn run_before_submission<T>(&mut self, future: impl Future<Output = huddle_api::Result<T>>) {
        let (start, timeout_s) = (tokio::time::Instant::now(), (self.timeout_s / 2).min(ID_PREFIX_TIMEOUT_S));
        // The submission reports any error that persists.
        _ = Self { timeout_s, ..*self }.run_with_timeout(future).await;
        self.timeout_s -= timeout_s.min(start.elapsed().as_secs() as u32);
    }

    /// Prints `value`, which is still pending, with the cause that `status` shows.
    pub fn report_pending(
        self,
        group: &GroupContext,
        value: &impl serde::Serialize,
        status: &Status,
        text: String,
    ) -> Result<()> {
        let lines: Vec<_> = [Some(text), describe_wait_reason(status)].into_iter().flatten().collect();
        group.output.print_value(value, lines.join("\n"))?;
        if self.no_wait { Ok(()) } else { Err(Unsuccessful::Pending.into()) }
    }

    /// Reports that a change of phase is not complete.
    pub async fn report_pending_status(self, group: &GroupContext) -> Result<()> {
        let status = read_latest_status(group).await;
        let text = format!("Pending: the phase is \"{}\". Follow it with `huddle status`.", format_code(&status.phase));
        self.report_pending(group, &status, &status, text)
    }

    /// Waits for the outcome of `submission`, and prints it or `description` with the outcome. If
    /// `is_id_generated`, no other store has the id, so a withdrawal is final unless this store was restored since.
    async fn report_outcome(
        self,
        group: &GroupContext,
        submission: SubmissionView,
        description: &str,
        is_id_generated: bool,
    ) -> Result<()> {
        let id = submission.id.clone();
        let is_archive = group.status.phase == Phase::Archived;
        let wait = Self { no_wait: self.no_wait || is_archive, ..self };
        let outcome = wait.run_with_timeout(group.client.wait_for_outcome(&id)).await;
        let submission = match outcome.with_context(|| describe_unknown_outcome(&id, Some(group.status.group_id)))? {
            Some(outcome) => outcome,
            None if self.no_wait => submission,
            None => try_refresh(group.client.get_submission(&id, Default::default())).await.unwrap_or(submission),
        };
        if submission.state != SubmissionState::Applied
            && !submission.is_in_progress()
            && is_copy_counted(group, &id).await?
        {
            let text = format!(
                "Counted: {description}. This group did not apply it ({}), but you entered it again in the group that continues \
                 this one, and that copy counts. Do not repeat it.",
                format_code(&submission.reason.as_deref().unwrap_or_default())
            );
            let value = Outcome { submission: &submission, group_id: group.status.group_id, is_copy_counted: true };
            return group.output.print_value(&value, text);
        }
        match submission.state {
            SubmissionState::Applied => {
                // A top-up at a visited stall has no entry.
                let Some(position) = submission.position else {
                    return group.output.print_value(&submission, format!("Final: {description}."));
                };
                let mut text = format!("Final: {description} (position {position}).");
                if matches!(submission.request, Request::Purchase { .. }) && group.status.stall.is_some() {
                    // The purchase is paid, so the command succeeds even if it cannot read the other stall.
                    let status = match submission.failover_group_id {
                        Some(id) => group.client.get_node_client().select_group(id).get_status().await.ok(),
                        None => Some(group.status.clone()),
                    };
                    text.extend(status.map(|status| {
                        let failover_id = get_failover_origin(&status).map(|_| status.group_id);
                        format!(" Order {}.", format_order_number(position, failover_id))
                    }));
                }
                text.extend(
                    submission.failover_group_id.map(|id| format!(" The vendor's failover stall {id:.8} took it.")),
                );
                group.output.print_value(&submission, text)
            }
            SubmissionState::Pending if submission.is_withdrawn => {
                let code = submission.reason.as_deref().unwrap_or_default();
                if is_id_generated && code != Rejection::StoreRestored.get_code() {
                    let text = format!("Not sent: {description}. Reason: {}", describe_reason(&submission));
                    group.output.print_value(&submission, text)?;
                    return Err(Unsuccessful::Rejected.into());
                }
                let text = format!(
                    "Withdrawn, not final: {description}. Reason: {}.\nThis device will not send it. It takes effect only \
                     if the id {id} was also used on another device, or before this one's data was lost or restored.",
                    format_code(&code)
                );
                group.output.print_value(&submission, text)?;
                if self.no_wait { Ok(()) } else { Err(Unsuccessful::Pending.into()) }
            }
            SubmissionState::Pending => {
                let status = read_latest_status(group).await;
                if is_archive {
                    let text = format!(
                        "Pending, not final: {description}. This device cannot learn its outcome; another member's history may show it."
                    );
                    return self.report_pending(group, &submission, &status, text);
                }
                let mut text = format!(
                    "Pending, not final: {description}. It may still complete; see `huddle wait {id} --group {:.8}`.",
                    status.group_id
                );
                text.extend(
                    submission.waiting_for.map(|reason| format!("\nIt waits for {}.", describe_prerequisite(reason))),
                );
                if let Some(prefix) = status.new_id_prefix.as_ref().filter(|prefix| !id.as_str().starts_with(*prefix)) {
                    text += &format!(
                        "\nIts outcome is unknown, so do not send it under another id. For a new payment, omit --id or start it with {prefix}"
                    );
                }
                let value = Outcome { submission: &submission, group_id: status.group_id, is_copy_counted: false };
                self.report_pending(group, &value, &status, text)
            }
            SubmissionState::Rejected | SubmissionState::Failed => {
                let reason = describe_reason(&submission);
                group.output.print_value(&submission, format!("Rejected: {description}. Reason: {reason}"))?;
                Err(Unsuccessful::Rejected.into())
            }
        }
    }
}

/// A submission that has no effect in its own group, or none yet.
#[derive(serde::Serialize)]
struct Outcome<'a> {
    #[serde(flatten)]
    submission: &'a SubmissionView,
    group_id: GroupId,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    is_copy_counted: bool,
}

/// Returns whether a continuation of `group` counts a copy of its submission `id`.
async fn is_copy_counted(group: &GroupContext, id: &SubmissionId) -> Result<bool> {
    if group.status.is_customer || get_vendor(&group.status).is_some() {
        return Ok(false);
    }
    let mut copies = group.client.get_debts().await?.carried_entries.into_iter();
    Ok(copies.any(|copy| {
        (copy.group_id, copy.submission_id.as_ref(), copy.counted)
            == (group.status.group_id, Some(id), CountedVersion::Copy)
    }))
}

/// Returns `None` unless the node answers `request` within [`REFRESH_TIMEOUT`].
async fn try_refresh<T>(request: impl Future<Output = huddle_api::Result<T>>) -> Option<T> {
    tokio::time::timeout(REFRESH_TIMEOUT, request).await.ok()?.ok()
}

async fn read_latest_status(group: &GroupContext) -> Status {
    try_refresh(group.client.get_status()).await.unwrap_or_else(|| group.status.clone())
}

/// Returns whether `status` may be that of a restored store that has yet to detect its missed entries.
fn may_get_id_prefix(status: &Status) -> bool {
    status.store_notice.is_some() && status.new_id_prefix.is_none() && !status.is_current && !status.is_customer
}

/// Returns false also if the group cannot tell. The node's record of its ids, and `unsynced_group`, cover that case.
async fn is_known_submission(client: &huddle_api::GroupClient, id: &SubmissionId, request: &Request) -> Result<bool> {
    match client.has_submission(id, request).await {
        Err(error) if matches!(error.get_code(), "not_caught_up" | "log_unavailable") => Ok(false),
        result => Ok(result?),
    }
}

/// Refuses an `id` that only another group knows, because the command may have meant that group when it first ran.
async fn check_id_in_other_groups(group: &GroupContext, id: &SubmissionId, request: &Request) -> Result<()> {
    for (other_id, client) in &group.other_groups {
        if is_known_submission(client, id, request).await? && !is_known_submission(&group.client, id, request).await? {
            let message = format!(
                "submission {id} was made in another group; pass `--group {other_id:.8}` for its result, or `--group {:.8}` to submit again",
                group.status.group_id
            );
            return Err(build_error("ambiguous_group", message));
        }
    }
    if group.is_selection_implicit
        && let Some(deleted_id) = group.client.find_deleted_submission(id, request).await?
        && !is_known_submission(&group.client, id, request).await?
    {
        let message = format!(
            "submission {id} was made in group {deleted_id:.8}, whose store was deleted or lost; pass `--group {:.8}` to submit again",
            group.status.group_id
        );
        return Err(build_error("ambiguous_group", message));
    }
    if let Some(unsynced_id) = group.unsynced_group
        && !is_known_submission(&group.client, id, request).await?
    {
        let advice = format!("pass `--group {:.8}` to submit here", group.status.group_id);
        return Err(build_unsynced_error(id, unsynced_id, &advice));
    }
    Ok(())
}

fn build_unsynced_error(id: &SubmissionId, unsynced_id: GroupId, advice: &str) -> anyhow::Error {
    let message = format!(
        "another device may have made submission {id} in group {unsynced_id:.8}, which has not caught up on this one; retry \
         once it has, or {advice}"
    );
    build_error("ambiguous_group", message)
}

/// An id is unique only within its group, so the advice names `group_id` unless the command's arguments determine it.
pub fn describe_unknown_outcome(id: &SubmissionId, group_id: Option<GroupId>) -> String {
    let group_option = group_id.map(|group_id| format!(" --group {group_id:.8}")).unwrap_or_default();
    format!("submission {id} may still complete, so retry only with `--id {id}{group_option}`")
}

#[derive(clap::Args)]
pub struct SubmitOptions {
    /// Idempotency key: repeating the command with the same id, in the same group, has no further effect [default: random]
    #[arg(long)]
    pub id: Option<SubmissionId>,
    #[command(flatten)]
    pub wait: WaitOptions,
}

impl SubmitOptions {
    /// Submits `request` and reports its outcome. `description` is a noun phrase, such as `5.00 EUR to Ben`.
    pub async fn submit_request(mut self, group: &GroupContext, request: &Request, description: &str) -> Result<()> {
        if let Some(id) = &self.id {
            check_id_in_other_groups(group, id, request).await?;
        }
        let uses_prefix = self.id.is_none() && !matches!(request, Request::Purchase { .. });
        // The node may have fetched its ledger while the command resolved a name.
        let is_outdated = uses_prefix && !group.status.is_current;
        let status = if is_outdated { &read_latest_status(group).await } else { &group.status };
        let mut prefix = status.new_id_prefix.clone();
        if uses_prefix && may_get_id_prefix(status) {
            let status = group.client.wait_for_status(|status| !may_get_id_prefix(status));
            self.wait.run_before_submission(status).await;
            prefix = read_latest_status(group).await.new_id_prefix;
        }
        let options = Self { id: Some(self.select_id(&prefix.unwrap_or_default())?), wait: self.wait };
        let names = group.resolved_names.lock().await.clone();
        let submission = options
            .send_with_id(Some(group.status.group_id), async |id| {
                group.client.submit_by_name(&id, request, &names).await
            })
            .await?;
        self.report_outcome(group, submission, description).await
    }

    /// Waits for the outcome of `submission`, which was sent with these options, and prints it.
    pub async fn report_outcome(
        &self,
        group: &GroupContext,
        submission: SubmissionView,
        description: &str,
    ) -> Result<()> {
        self.wait.report_outcome(group, submission, description, self.id.is_none()).await
    }

    /// Returns the `--id`, or else a random id that starts with `prefix`.
    pub fn select_id(&self, prefix: &str) -> Result<SubmissionId, Error> {
        self.id.clone().map_or_else(|| format!("{prefix}{}", hex::encode(rand::random::<[u8; 8]>())).parse(), Ok)
    }

    /// Calls `send` with the submission's id. An error that leaves the outcome unknown says how to retry.
    pub async fn send_with_id<T>(
        &self,
        group_id: Option<GroupId>,
        send: impl AsyncFnOnce(SubmissionId) -> huddle_api::Result<T>,
    ) -> Result<T> {
        let id = self.select_id("")?;
        match send(id.clone()).await {
            Err(error @ huddle_api::Error::Refused(_))
                if !matches!(error.get_code(), "not_synced" | "group_unavailable") =>
            {
                Err(error.into())
            }
            result => result.with_context(|| describe_unknown_outcome(&id, group_id)),
        }
    }
}

#[derive(Clone, Copy, clap::Args)]
pub struct TimeoutOption {
    /// How long to wait for the group
    #[arg(long = "timeout", default_value_t = 30, value_name = "SECONDS")]
    timeout_s: u32,
}

impl TimeoutOption {
    pub fn to_duration(self) -> Duration {
        Duration::from_secs(self.timeout_s.into())
    }

    /// Repeats `send` after a retryable error or a response that is not complete. Returns the last result at the timeout.
    pub async fn poll_request<T>(
        self,
        send: impl AsyncFn() -> huddle_api::Result<T>,
        is_complete: impl Fn(&T) -> bool,
    ) -> Result<T> {
        let deadline = tokio::time::Instant::now() + self.to_duration();
        loop {
            let result = send().await;
            if result.as_ref().map_or_else(|error| !error.is_retryable(), &is_complete)
                || tokio::time::Instant::now() >= deadline
            {
                return Ok(result?);
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }
}

/// Wait for the outcome of an earlier submission
#[derive(clap::Args)]
#[command(after_help = "Example:\n  huddle pay Ben 5 --id order-17 --no-wait\n  huddle wait order-17")]
pub struct WaitCommand {
    /// The submission's id
    id: SubmissionId,
    #[command(flatten)]
    wait: WaitOptions,
}

impl WaitCommand {
    pub async fn run(self, context: &Context) -> Result<()> {
        let group = self.find_group(context).await?;
        let submission = group.client.get_submission(&self.id, Default::default()).await?;
        if group.status.is_visit && submission.is_in_progress() {
            // Its retries stop once the deadline has passed.
            group.client.wake().await?;
        }
        self.wait.report_outcome(&group, submission, &format!("submission {}", self.id), false).await
    }

    /// Returns the selected group, unless `--group` is absent and exactly one other group or visited stall has the id.
    async fn find_group(&self, context: &Context) -> Result<GroupContext> {
        let has_id = async |group: &GroupClient| group.get_submission(&self.id, Default::default()).await.is_ok();
        let selected = context.connect_group().await;
        if context.group.is_some() || matches!(&selected, Ok(group) if has_id(&group.client).await) {
            return selected;
        }
        let (client, mut matches) = (context.connect_node()?, Vec::new());
        for status in client.list_groups().await?.groups {
            if has_id(&client.select_group(status.group_id)).await {
                matches.push(status);
            }
        }
        match <[Status; 1]>::try_from(matches) {
            Ok([status]) => GroupContext::new(context, &client, status),
            Err(matches) if matches.is_empty() => selected,
            Err(matches) => {
                let choices = Vec::from_iter(matches.iter().map(|status| format!("{:.8}", status.group_id))).join(", ");
                Err(build_error("ambiguous_group", format!("pass --group with one of {choices}")))
            }
        }
    }
}

/// Names the other groups and visited stalls that have pending submissions, unless `--group` has excluded them.
async fn describe_other_pending(context: &Context, group: &GroupContext) -> Result<Vec<String>> {
    let groups = if context.group.is_some() { Vec::new() } else { context.connect_node()?.list_groups().await?.groups };
    let others = groups.iter().filter(|other| other.group_id != group.status.group_id && other.pending_count > 0);
    let describe = |other: &Status| {
        format!("{} pending in \"{}\"; pass --group {:.8}.", other.pending_count, other.settings.name, other.group_id)
    };
    Ok(others.map(describe).collect())
}

pub async fn list_pending_submissions(context: &Context) -> Result<()> {
    let group = context.connect_group().await?;
    let submissions = group.client.list_pending_submissions().await?;
    let other_lines = describe_other_pending(context, &group).await?;
    if submissions.is_empty() {
        let text = match other_lines.is_empty() {
            true => "Nothing is pending.".to_owned(),
            false => format!("Nothing is pending in group {:.8}.\n{}", group.status.group_id, other_lines.join("\n")),
        };
        return context.output.print_value(&submissions, text);
    }
    let (members, requests) = (group.client.list_members().await?, group.client.list_payment_requests().await?);
    let rows = submissions.iter().map(|view| {
        let mut description = describe_request(&group, &members, &requests, &view.request);
        description.extend(view.waiting_for.map(|reason| format!(" (waits for {})", describe_prerequisite(reason))));
        [view.id.to_string(), description]
    });
    let mut lines = vec![format_table(&["ID", "REQUEST"], rows)];
    lines.extend(describe_wait_reason(&group.status).into_iter().chain(other_lines));
    context.output.print_value(&submissions, lines.join("\n"))
}

pub async fn list_failed_submissions(context: &Context) -> Result<()> {
    let group = context.connect_group().await?;
    print_reasons(&group, &group.client.list_failed_submissions().await?, describe_reason).await
}

pub async fn list_withdrawn_submissions(context: &Context) -> Result<()> {
    let group = context.connect_group().await?;
    // A reason's full text may say that nothing was paid.
    let format_reason = |view: &SubmissionView| format_code(&view.reason.as_deref().unwrap_or_default());
    print_reasons(&group, &group.client.list_withdrawn_submissions().await?, format_reason).await
}

async fn print_reasons(
    group: &GroupContext,
    submissions: &[SubmissionView],
    format_reason: fn(&SubmissionView) -> String,
) -> Result<()> {
    let members = group.client.list_members().await?;
    let rows = submissions
        .iter()
        .map(|view| [view.id.to_string(), describe_request(group, &members, &[], &view.request), format_reason(view)]);
    group.output.print_value(&submissions, format_table(&["ID", "REQUEST", "REASON"], rows))
}

fn describe_prerequisite(reason: WaitReason) -> &'static str {
    match reason {
        WaitReason::OwnHistory => "a member that holds this account's missed entries",
        WaitReason::ArchivedAccount => "an archived account",
        WaitReason::RefundedPayment => "the proof of the payment to refund",
        WaitReason::EarlierRequest => "an earlier submission",
        WaitReason::GroupResponse => "an answer from the group",
    }
}

fn describe_reason(submission: &SubmissionView) -> String {
    let code = submission.reason.as_deref().unwrap_or_default();
    (serde_plain::from_str::<Rejection>(code).ok().map(|reason| reason.to_string()))
        .or_else(|| submission.failure_message.clone())
        .unwrap_or_else(|| format_code(&code))
}

fn describe_request(
    group: &GroupContext,
    members: &[MemberView],
    requests: &[PaymentRequestView],
    request: &Request,
) -> String {
    let format_amount = |amount: &u64| format_money(&group.currency, *amount);
    let format_key = |key: &PublicKey| {
        let member = members.iter().find(|member| member.key == *key);
        member.map_or_else(|| key.to_string(), |member| format_account(&member.name, member.id))
    };
    match request {
        Request::Transfer { payee, amount, .. } | Request::Purchase { payee, amount, .. } => {
            format!("pay {} to {}", format_amount(amount), format_key(payee))
        }
        Request::Deposit { account, amount } => {
            format!("deposit {} for {}", format_amount(amount), format_key(account))
        }
        Request::AppointHost { account } => format!("appoint {} as a host", format_key(account)),
        Request::RequestPayment { payer, amount, .. } => {
            format!("ask {} for {}", format_key(payer), format_amount(amount))
        }
        Request::Split { total, .. }
        | Request::SplitAmongAll { total, .. }
        | Request::SplitWithGuests { total, .. } => {
            format!("split {}", format_amount(total))
        }
        Request::PayRequest { position, .. } => {
            let mut shares = requests.iter().filter(|view| view.position == *position).flat_map(|view| &view.shares);
            let share = shares.find(|share| share.debtor.key == Some(group.status.key));
            let amount = share.map_or_else(|| "a share".to_owned(), |share| format_amount(&share.amount));
            format!("pay {amount} of the request at position {position}")
        }
        Request::CancelRequest { position } => format!("cancel the request at position {position}"),
        Request::Refund { position, .. } => format!("refund the payment at position {position}"),
        Request::Carry { entry } if entry.action == huddle_types::CarriedAction::Cancel => "cancel an expense".into(),
        Request::Carry { entry } => format!("enter a pending entry of group {:.8} again", entry.origin.group),
        Request::TopUp { .. } => "redeem a top-up".into(),
        Request::Dissolve {} => "dissolve the group".into(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn only_an_error_that_leaves_the_outcome_unknown_names_the_id() {
        let options = SubmitOptions { id: None, wait: WaitOptions { timeout_s: 1, no_wait: false } };
        for (code, is_unknown) in [("not_synced", true), ("group_unavailable", true), ("storage_failed", false)] {
            let mut option = String::new();
            let result = options.send_with_id::<()>(None, async |id| {
                option = format!("--id {id}");
                Err(huddle_api::ErrorDetail { code: code.into(), message: String::new(), retryable: true }.into())
            });
            let message = result.await.unwrap_err().to_string();
            assert_eq!(message.contains(&option), is_unknown, "{code}");
        }
    }
}

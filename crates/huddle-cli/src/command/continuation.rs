//! The command that continues a kitty in a new group.

use anyhow::Result;
use huddle_api::Client;
use huddle_engine::{Request, Status, SubmissionState, SubmissionView};

use super::context::{Context, GroupContext};
use super::output::build_error;
use super::submission::WaitOptions;

/// Continue a kitty that has lost its quorum in a new group, and enter your pending entries again
#[derive(clap::Args)]
#[command(after_help = "A continuation is itself continued only if --group is its id.\n\n\
                        Example:\n  huddle continue\n  huddle invite")]
pub struct ContinueCommand {
    /// Found a group even if another member has continued the kitty in one that you cannot join
    #[arg(long)]
    separate: bool,
    #[command(flatten)]
    wait: WaitOptions,
}

impl ContinueCommand {
    pub async fn run(self, context: &Context) -> Result<()> {
        let client = context.connect_node()?;
        let status = self.continue_group(&client, context.connect_group().await?).await?;
        let target = GroupContext::new(context, &client, status)?;
        let title = format!("\"{}\" continues in group {:.8}", target.status.settings.name, target.status.group_id);
        let mut copies = target.client.list_pending_submissions().await?;
        copies.retain(|view| matches!(view.request, Request::Carry { .. }));
        let Some(results) = self.wait_for_results(&target, &copies).await? else {
            let status = target.client.get_status().await?;
            let text =
                format!("{title}. Pending, not final: your entries that are entered again; see `huddle pending`.");
            return self.wait.report_pending(&target, &status, &status, text);
        };
        if let count @ 1.. = results.iter().filter(|view| view.state != SubmissionState::Applied).count() {
            let message =
                format!("{title}, but {count} of your pending entries were not entered again; repeat the command");
            return Err(build_error("entries_not_entered", message));
        }
        let text = format!(
            "{title}, and your pending entries are entered again.\nEach member who is here joins with an invite to it, and then \
             runs `huddle continue`. `huddle debts` sums the groups."
        );
        context.output.print_value(&target.client.get_status().await?, text)
    }

    /// A device that has joined a continuation selects that, and the command then means the group before it.
    async fn continue_group(&self, client: &Client, selected: GroupContext) -> Result<Status> {
        let mut group_id = selected.status.group_id;
        if selected.status.continuation.is_some() && selected.is_selection_implicit {
            match client.list_stored_groups().await?.groups.iter().find(|other| selected.status.continues_group(other))
            {
                Some(earlier) => group_id = earlier.group_id,
                None => return Ok(selected.status),
            }
        }
        let group = client.select_group(group_id);
        Ok(if self.separate { group.continue_group_separately().await? } else { group.continue_group().await? })
    }

    /// Returns `None` at the timeout.
    async fn wait_for_results(
        &self,
        target: &GroupContext,
        copies: &[SubmissionView],
    ) -> Result<Option<Vec<SubmissionView>>> {
        if copies.is_empty() {
            return Ok(Some(Vec::new()));
        }
        let wait_for_each = async {
            let mut results = Vec::new();
            for copy in copies {
                results.push(target.client.wait_for_outcome(&copy.id).await?);
            }
            Ok(results)
        };
        self.wait.run_with_timeout(wait_for_each).await
    }
}

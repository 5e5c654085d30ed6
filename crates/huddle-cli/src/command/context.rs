//! The global options, and the node, group, members and amounts that arguments name.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context as _, Result};
use huddle_api::{Client, ErrorDetail, GroupClient};
use huddle_engine::{AccountList, MemberView, Phase, Status};
use huddle_types::{Currency, GroupId, PublicKey, are_names_confusable, fold_name};
use tokio::sync::Mutex;

use super::format::format_account;
use super::group_selection::{
    find_unsynced_group, get_failover_origin, is_selected_by_id, may_select_visit, select_group,
};
use super::history::NOT_CURRENT_NOTICE;
use super::output::{Output, build_error};
use super::submission::POLL_INTERVAL;

const ACCOUNT_FETCH_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
#[command(next_help_heading = "Global options")]
pub struct Context {
    /// The node's data directory [default: huddle in the user's local data directory]
    #[arg(long = "data-dir", env = "HUDDLE_DATA_DIR", global = true, value_name = "DIRECTORY")]
    data_directory: Option<PathBuf>,
    /// The group's name, or at least 4 digits of its id [default: the only active group]
    #[arg(long, env = "HUDDLE_GROUP", global = true)]
    pub group: Option<String>,
    #[command(flatten)]
    pub output: Output,
}

/// The group that a command works on.
pub struct GroupContext {
    pub client: GroupClient,
    /// The status when the command started.
    pub status: Status,
    /// The groups that the same command may have selected earlier. It is empty if `--group` is an id.
    pub other_groups: Vec<(GroupId, GroupClient)>,
    /// One of `other_groups` that cannot tell yet whether an id was used in it, and that `--group` does not exclude.
    pub unsynced_group: Option<GroupId>,
    /// Whether `--group` is absent or a name, and so may have meant another group earlier.
    pub is_selection_implicit: bool,
    pub currency: Currency,
    pub output: Output,
    /// The names that [`Self::resolve_member`] has resolved, which the group checks again when the request executes.
    pub resolved_names: Mutex<Vec<String>>,
}

impl Context {
    pub fn get_data_directory(&self) -> Result<PathBuf> {
        let directory = self.data_directory.clone().or_else(|| Some(dirs::data_local_dir()?.join("huddle")));
        directory.context("this user has no home directory; pass --data-dir")
    }

    /// Returns `--group` for a command that has no node to resolve a name or a prefix.
    pub fn parse_group_id(&self) -> Result<Option<GroupId>> {
        let group_id = self.group.as_deref().map(str::parse).transpose();
        group_id.map_err(|_| build_error("invalid_argument", "--group must be a whole group id here"))
    }

    pub fn connect_node(&self) -> Result<Client> {
        Ok(Client::connect(&self.get_data_directory()?)?)
    }

    /// Like [`Self::connect_group`], but a stall and its failover stalls count as one, unless `--group` is an id. Returns the
    /// selected group, and its failover stalls on this device.
    pub async fn connect_stall(&self) -> Result<(GroupContext, Vec<GroupContext>)> {
        let client = self.connect_node()?;
        let (mut list, selector) = (client.list_stored_groups().await?, self.group.as_deref());
        let ids = Vec::from_iter(list.groups.iter().map(|status| status.group_id));
        let has_origin = |status: &mut Status| {
            get_failover_origin(status).is_some_and(|id| ids.contains(&id))
                && !is_selected_by_id(status.group_id, selector)
        };
        let mut failovers = Vec::from_iter(list.groups.extract_if(.., has_origin));
        if failovers.is_empty() {
            return Ok((self.connect_group().await?, Vec::new()));
        }
        let status = select_group(&list, selector)?;
        failovers.retain(|each| {
            get_failover_origin(each) == Some(status.group_id) && !is_selected_by_id(status.group_id, selector)
        });
        let connect = |status| GroupContext::new(self, &client, status);
        Ok((connect(status.clone())?, failovers.into_iter().map(connect).collect::<Result<_>>()?))
    }

    /// Returns the stall at which the customers of the selected one can pay now.
    pub async fn connect_serving_stall(&self) -> Result<GroupContext> {
        let status = self.connect_stall().await?.0.client.find_serving_stall().await?;
        GroupContext::new(self, &self.connect_node()?, status)
    }

    /// Returns the visited stall whose whole id is `--group`, without reading the others.
    async fn find_visit_by_id(&self, client: &Client) -> Option<Status> {
        let group_id = self.group.as_deref()?.parse().ok()?;
        client.select_group(group_id).get_status().await.ok().filter(|status| status.is_visit)
    }

    pub async fn connect_group(&self) -> Result<GroupContext> {
        let client = self.connect_node()?;
        let (mut list, selector) = (client.list_stored_groups().await?, self.group.as_deref());
        if may_select_visit(&list, selector) {
            match self.find_visit_by_id(&client).await {
                Some(status) => list.groups.push(status),
                None => list = client.list_groups().await?,
            }
        }
        let mut group = GroupContext::new(self, &client, select_group(&list, selector)?.clone())?;
        group.is_selection_implicit = !is_selected_by_id(group.status.group_id, selector);
        if group.is_selection_implicit {
            // Only a command that selects a visited stall now can have selected one earlier.
            let is_comparable = |other: &Status| !other.is_visit || group.status.is_visit;
            let other_ids = list
                .groups
                .iter()
                .filter(|other| is_comparable(other))
                .map(|status| status.group_id)
                .filter(|&id| id != group.status.group_id);
            group.other_groups = other_ids.map(|id| (id, client.select_group(id))).collect();
            let has_name = |other: &Status| {
                is_comparable(other) && selector.is_none_or(|name| are_names_confusable(&other.settings.name, name))
            };
            group.unsynced_group = find_unsynced_group(&list, group.status.group_id, has_name);
        }
        Ok(group)
    }
}

impl GroupContext {
    pub fn new(context: &Context, client: &Client, status: Status) -> Result<Self> {
        let currency = status.settings.get_currency()?;
        Ok(Self {
            client: client.select_group(status.group_id),
            status,
            other_groups: Vec::new(),
            unsynced_group: None,
            is_selection_implicit: false,
            currency,
            output: context.output,
            resolved_names: Mutex::default(),
        })
    }

    /// Prints [`NOT_CURRENT_NOTICE`] on standard error, also with `--json`, if the group may have later entries.
    pub async fn warn_if_not_current(&self) -> Result<()> {
        // `status.is_current` stays true on a closed account, whose radio is off.
        if !self.status.is_current || !self.client.get_balance().await?.is_current {
            eprintln!("{NOT_CURRENT_NOTICE}");
        }
        Ok(())
    }

    /// Converts typed major units to minor units.
    pub fn parse_amount(&self, text: &str) -> Result<u64> {
        self.currency.parse_amount(text).map_err(|error| build_error("invalid_amount", error))
    }

    /// Waits until a returning node holds every join that is final at any member, which would get a split among all
    /// rejected. It gives up after a barrier's timeout if the node hears no quorum, so that the split can still be stored.
    pub async fn fetch_latest_joins(&self) -> Result<()> {
        let deadline = Instant::now() + ACCOUNT_FETCH_TIMEOUT;
        if !matches!(self.status.phase, Phase::Joining | Phase::CatchingUp | Phase::Resuming) {
            return Ok(());
        }
        while self.client.list_accounts_after_barrier().await.is_err() && Instant::now() < deadline {
            if self.client.get_status().await?.needed_voter_count > 0 {
                break;
            }
        }
        Ok(())
    }

    /// Returns the key of the member that `selector` names: a key, `@` and an account id, or a unique name.
    pub async fn resolve_member(&self, selector: &str) -> Result<PublicKey> {
        if let Ok(key) = selector.parse() {
            return Ok(key);
        }
        let account_id = parse_account_id(selector);
        let deadline = Instant::now() + ACCOUNT_FETCH_TIMEOUT;
        let mut has_passed_barrier = false;
        loop {
            let AccountList { accounts, missing_ids } = self.client.list_accounts().await?;
            if account_id.map_or(missing_ids.is_empty(), |id| !missing_ids.contains(&id)) {
                if let Some(key) = find_member(&accounts, selector)? {
                    self.resolved_names.lock().await.extend(account_id.is_none().then(|| selector.to_owned()));
                    return Ok(key);
                }
                let message = format!("no member matches {selector:?}");
                if std::mem::replace(&mut has_passed_barrier, true) {
                    return Err(build_error("unknown_account", format!("{message}; see `huddle members`")));
                }
                self.client.list_accounts_after_barrier().await.context(format!("{message} yet"))?;
                continue;
            }
            if Instant::now() >= deadline {
                let message = format!(
                    "{selector:?} may be among {} archived accounts that this node has not fetched; pass the key, or retry",
                    missing_ids.len()
                );
                let code = huddle_engine::Error::NotCaughtUp.get_code().into();
                return Err(huddle_api::Error::from(ErrorDetail { code, message, retryable: true }).into());
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }
}

fn parse_account_id(selector: &str) -> Option<u32> {
    selector.strip_prefix('@')?.parse().ok()
}

fn find_member(members: &[MemberView], selector: &str) -> Result<Option<PublicKey>> {
    // Members choose their own names, so a name must never shadow an account id.
    let account_id = parse_account_id(selector);
    let name = fold_name(selector);
    // A look-alike makes a name ambiguous, but is never selected by itself.
    let is_known = members.iter().any(|member| fold_name(&member.name) == name);
    let is_match = |member: &&MemberView| {
        account_id.map_or_else(|| is_known && are_names_confusable(&member.name, selector), |id| member.id == id)
    };
    match members.iter().filter(is_match).collect::<Vec<_>>().as_slice() {
        _ if name.is_empty() => Err(build_error("invalid_argument", "expected a member's name, @id or key")),
        [] => Ok(None),
        [member] => Ok(Some(member.key)),
        matches => {
            let choices: Vec<_> = matches.iter().map(|member| format_account(&member.name, member.id)).collect();
            let message = format!("{selector:?} matches {}; pass the @id or the key", choices.join(" and "));
            Err(build_error("ambiguous_account", message))
        }
    }
}

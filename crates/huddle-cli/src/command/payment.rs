//! Commands that move money.

use anyhow::Result;
use huddle_engine::Request;

use super::context::Context;
use super::debts::{warn_if_pending_earlier, warn_if_share_is_open};
use super::format::format_money;
use super::submission::SubmitOptions;

/// Pay another member, and wait until the payment is final
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  huddle pay Ben 12.50 --memo Tacos\n  huddle pay @3 12,50 --id order-17 --json")]
pub struct PayCommand {
    /// The payee's name, @id or key
    payee: String,
    /// The amount in major units, such as 12.50 or 12,50
    #[arg(allow_negative_numbers = true)]
    amount: String,
    /// A short text that every member can read
    #[arg(long, default_value = "", hide_default_value = true)]
    memo: String,
    #[command(flatten)]
    submit: SubmitOptions,
}

impl PayCommand {
    pub async fn run(self, context: &Context) -> Result<()> {
        let group = context.connect_group().await?;
        let amount = group.parse_amount(&self.amount)?;
        let payee = group.resolve_member(&self.payee).await?;
        warn_if_share_is_open(&group, &payee).await?;
        warn_if_pending_earlier(&group, amount).await?;
        let request = Request::Transfer { payee, amount, reference: self.memo };
        let description = format!("{} to {}", format_money(&group.currency, amount), self.payee);
        self.submit.submit_request(&group, &request, &description).await
    }
}

/// Credit an account with new money, as the group's issuer
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  huddle deposit 50\n  huddle deposit 20.00 --to Ben")]
pub struct DepositCommand {
    /// The amount in major units
    #[arg(allow_negative_numbers = true)]
    amount: String,
    /// The name, @id or key of the account to credit [default: this node's]
    #[arg(long, value_name = "MEMBER")]
    to: Option<String>,
    #[command(flatten)]
    submit: SubmitOptions,
}

impl DepositCommand {
    pub async fn run(self, context: &Context) -> Result<()> {
        let group = context.connect_group().await?;
        let (account, recipient) = match &self.to {
            Some(selector) => (group.resolve_member(selector).await?, selector.as_str()),
            None => (group.status.key, "this account"),
        };
        let amount = group.parse_amount(&self.amount)?;
        let description = format!("deposit of {} to {recipient}", format_money(&group.currency, amount));
        self.submit.submit_request(&group, &Request::Deposit { account, amount }, &description).await
    }
}

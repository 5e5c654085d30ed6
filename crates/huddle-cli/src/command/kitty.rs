//! Commands for payment requests, split expenses and refunds.

use anyhow::Result;
use huddle_engine::{ExpenseView, Guest, Participant, PaymentRequestView, Request};

use super::context::{Context, GroupContext};
use super::debts::{warn_if_pending_earlier, warn_of_paid_shares};
use super::format::{format_code, format_label, format_table};
use super::output::build_error;
use super::submission::SubmitOptions;

pub const UNPAID_TITLE: &str = "Unpaid requests, which the balances and payments do not include:";

/// Ask another member for a payment
#[derive(clap::Args)]
#[command(after_help = "Example:\n  huddle request Ben 12.50 --memo Tacos")]
pub struct RequestCommand {
    /// The payer's name, @id or key
    payer: String,
    /// The amount in major units
    #[arg(allow_negative_numbers = true)]
    amount: String,
    #[command(flatten)]
    options: MemoOptions,
}

#[derive(clap::Args)]
struct MemoOptions {
    /// A short text that every member can read
    #[arg(long, default_value = "", hide_default_value = true)]
    memo: String,
    #[command(flatten)]
    submit: SubmitOptions,
}

impl RequestCommand {
    pub async fn run(self, context: &Context) -> Result<()> {
        let group = context.connect_group().await?;
        let (payer, amount) = (group.resolve_member(&self.payer).await?, group.parse_amount(&self.amount)?);
        let request = Request::RequestPayment { payer, amount, reference: self.options.memo };
        let description = format!("request to {} for {}", self.payer, group.currency.format_money(amount));
        self.options.submit.submit_request(&group, &request, &description).await
    }
}

/// Record an expense that you paid; the others owe their shares unless they decline
#[derive(clap::Args)]
#[command(
    after_help = "Examples:\n  huddle split 86,40 --memo Groceries\n  huddle split 30 Ann Ben Cy --weights 2,1,1\n  huddle split 45 Ann Ben --guest Dora"
)]
pub struct SplitCommand {
    /// The expense in major units
    #[arg(allow_negative_numbers = true)]
    total: String,
    /// The name, @id or key of each member who bears a share, you included [default: every member except customers]
    members: Vec<String>,
    /// A person without the app who bears a share beside the listed members; repeat the option for several
    #[arg(long = "guest", value_name = "NAME", requires = "members")]
    guests: Vec<String>,
    /// The relative size of each listed member's share, and then of each guest's [default: equal]
    #[arg(long, value_delimiter = ',', requires = "members")]
    weights: Vec<u32>,
    #[command(flatten)]
    options: MemoOptions,
}

impl SplitCommand {
    pub async fn run(self, context: &Context) -> Result<()> {
        let group = context.connect_group().await?;
        let (total, participants) = (group.parse_amount(&self.total)?, self.resolve_participants(&group).await?);
        warn_if_pending_earlier(&group, total).await?;
        if participants.is_empty() {
            group.fetch_latest_joins().await?;
        }
        let weights = self.weights.iter().skip(participants.len()).copied().chain(std::iter::repeat(1));
        let guests = Vec::from_iter(self.guests.into_iter().zip(weights).map(|(name, weight)| Guest { name, weight }));
        let (request, among) = match (participants.len(), self.options.memo) {
            (count, reference) if !guests.is_empty() => {
                let among = (count + guests.len()).to_string();
                (Request::SplitWithGuests { total, participants, guests, reference }, among)
            }
            (0, reference) => (Request::SplitAmongAll { total, reference }, "all members".to_owned()),
            (count, reference) => (Request::Split { total, participants, reference }, count.to_string()),
        };
        let description = format!("split of {} among {among}", group.currency.format_money(total));
        self.options.submit.submit_request(&group, &request, &description).await
    }

    async fn resolve_participants(&self, group: &GroupContext) -> Result<Vec<Participant>> {
        let count = self.members.len() + self.guests.len();
        if !self.weights.is_empty() && self.weights.len() != count {
            let message = format!("--weights has {} values for {count} members and guests", self.weights.len());
            return Err(build_error("invalid_argument", message));
        }
        let mut keys = Vec::new();
        for selector in &self.members {
            keys.push(group.resolve_member(selector).await?);
        }
        let weights = self.weights.iter().copied().chain(std::iter::repeat(1));
        Ok(keys.into_iter().zip(weights).map(|(account, weight)| Participant { account, weight }).collect())
    }
}

/// Record that you gave cash to a member, which lowers what you owe
#[derive(clap::Args)]
#[command(
    after_help = "The memo gets the prefix \"Cash repayment\", which tells it from a split. With --id, add that yourself.\n\n\
                        Example:\n  huddle repay Ann 20"
)]
pub struct RepayCommand {
    /// The recipient's name, @id or key
    recipient: String,
    /// The amount in major units
    #[arg(allow_negative_numbers = true)]
    amount: String,
    #[command(flatten)]
    options: MemoOptions,
}

impl RepayCommand {
    pub async fn run(self, context: &Context) -> Result<()> {
        let group = context.connect_group().await?;
        let (account, total) = (group.resolve_member(&self.recipient).await?, group.parse_amount(&self.amount)?);
        warn_if_pending_earlier(&group, total).await?;
        let participants = vec![Participant { account, weight: 1 }];
        // The memo is part of the request's tag, and release 0.5.0 may have executed a chosen id without the prefix.
        let MemoOptions { memo, submit } = &self.options;
        let reference = if submit.id.is_some() { memo.clone() } else { add_repayment_prefix(memo) };
        let request = Request::Split { total, participants, reference };
        let description = format!("cash repayment of {} to {}", group.currency.format_money(total), self.recipient);
        self.options.submit.submit_request(&group, &request, &description).await
    }
}

fn add_repayment_prefix(memo: &str) -> String {
    match memo {
        "" => ExpenseView::REPAYMENT_MEMO.to_owned(),
        _ if memo.starts_with(ExpenseView::REPAYMENT_MEMO) => memo.to_owned(),
        _ => format!("{}: {memo}", ExpenseView::REPAYMENT_MEMO),
    }
}

/// The arguments of the commands that answer a payment request.
#[derive(clap::Args)]
pub struct AnswerOptions {
    /// The request's position, from `huddle requests`
    position: u64,
    #[command(flatten)]
    submit: SubmitOptions,
}

impl AnswerOptions {
    pub async fn pay_request(self, context: &Context) -> Result<()> {
        let (group, position) = (context.connect_group().await?, self.position);
        self.submit
            .submit_request(
                &group,
                &Request::PayRequest { position },
                &format!("payment of your share of request {position}"),
            )
            .await
    }

    pub async fn cancel_request(self, context: &Context) -> Result<()> {
        let (group, position) = (context.connect_group().await?, self.position);
        warn_of_paid_shares(&group, &group.client, position).await;
        self.submit
            .submit_request(
                &group,
                &Request::CancelRequest { position },
                &format!("cancellation of request {position}"),
            )
            .await
    }
}

/// Lists the open requests, or shows the one at `position` with every share.
pub async fn list_requests(context: &Context, position: Option<u64>) -> Result<()> {
    let group = context.connect_group().await?;
    group.warn_if_not_current().await?;
    let Some(position) = position else {
        let views = group.client.list_payment_requests().await?;
        return context.output.print_value(&views, format_requests(&group, &views));
    };
    let view = group.client.get_payment_request(position).await?;
    let rows = (view.shares.iter()).map(|share| {
        [format_label(&share.debtor), group.currency.format_money(share.amount), format_code(&share.state)]
    });
    let rows = rows.chain(
        view.guest_shares
            .iter()
            .map(|share| [share.debtor.name.clone(), group.currency.format_money(share.amount), "guest".to_owned()]),
    );
    let (payee, total) = (format_label(&view.payee), group.currency.format_money(view.total.unwrap_or_default()));
    let title = format!("Request {position} by {payee}, {total} in total. {}", view.reference);
    context
        .output
        .print_value(&view, format!("{}\n{}", title.trim_end(), format_table(&["DEBTOR", "AMOUNT", "STATE"], rows)))
}

/// Returns a table with one row for each share of `views`.
pub fn format_requests(group: &GroupContext, views: &[PaymentRequestView]) -> String {
    let shares = views.iter().flat_map(|view| view.shares.iter().map(move |share| (view, share)));
    let rows = shares.map(|(view, share)| {
        let amount = group.currency.format_money(share.amount);
        [
            view.position.to_string(),
            format_label(&share.debtor),
            format_label(&view.payee),
            amount,
            view.reference.clone(),
        ]
    });
    format_table(&["POSITION", "DEBTOR", "TO", "AMOUNT", "MEMO"], rows)
}

/// Return all or part of a payment that you received
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  huddle refund 42\n  huddle refund 42 2.50 --memo \"No guacamole\"")]
pub struct RefundCommand {
    /// The payment's position, from `huddle history`
    position: u64,
    /// The amount in major units [default: all that is not refunded yet]
    #[arg(allow_negative_numbers = true)]
    amount: Option<String>,
    #[command(flatten)]
    options: MemoOptions,
}

impl RefundCommand {
    pub async fn run(self, context: &Context) -> Result<()> {
        let (group, position) = (context.connect_group().await?, self.position);
        let amount = self.amount.map(|text| group.parse_amount(&text)).transpose()?;
        let part = amount.map_or_else(|| "the rest".to_owned(), |amount| group.currency.format_money(amount));
        let request = Request::Refund { position, amount, reference: self.options.memo };
        self.options.submit.submit_request(&group, &request, &format!("refund of {part} of payment {position}")).await
    }
}

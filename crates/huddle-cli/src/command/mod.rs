//! The command line. Each subcommand is a struct of its arguments with a `run` method.

mod blocks;
mod collect;
mod context;
mod continuation;
mod debts;
mod files;
mod format;
mod gate;
mod group_selection;
mod history;
mod issuer;
mod kitty;
mod lost_ticket;
mod membership;
mod migration;
mod output;
mod payment;
mod payout;
mod purchases;
mod query;
mod saved_files;
mod service;
mod settle;
mod stall;
mod statement;
mod submission;
mod ticket;
mod ticket_lookup;
mod vendor;
mod verify;

use std::process::ExitCode;

use clap::{CommandFactory, Parser, Subcommand};

use self::context::Context;
pub use self::service::RadioOptions;
use crate::demo::DemoCommand;

const EXAMPLES: &str = "\
Examples:
  huddle demo                                  Watch a group on an emulated radio
  huddle node                                  Run this device's node, which the commands below call
  huddle create \"Camp kitty\" --name Ann        Found a group
  huddle invite                                Print an invite for another device
  huddle join huddle-invite:... --name Ben     Join, on that device
  huddle deposit 50                            Credit money, as the founder
  huddle pay Ben 12.50 --memo Tacos            Pay, and wait until the payment is final

Exit status: 0 success, 1 error, 2 invalid usage, 3 rejected, withdrawn or incomplete, 4 still pending at the timeout.";

/// A shared ledger for groups of nearby phones, with no server
#[derive(Parser)]
#[command(name = "huddle", version, after_help = EXAMPLES)]
struct CommandLine {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    context: Context,
}

#[derive(Subcommand)]
#[allow(clippy::large_enum_variant, reason = "a process holds one value")]
enum Command {
    Demo(DemoCommand),
    Node(service::NodeCommand),
    Radio(service::RadioCommand),
    /// Print the link to this node's wallet page
    #[command(after_help = "Example:\n  huddle wallet --data-dir ./ann")]
    Wallet,
    Create(membership::CreateCommand),
    Invite(membership::InviteCommand),
    Join(membership::JoinCommand),
    AppointHost(membership::AppointHostCommand),
    Deposit(payment::DepositCommand),
    Pay(payment::PayCommand),
    #[command(subcommand)]
    Stall(stall::StallCommand),
    Buy(ticket::BuyCommand),
    Purchases(purchases::PurchasesCommand),
    #[command(subcommand)]
    Ticket(ticket::TicketCommand),
    TopUp(ticket::TopUpCommand),
    Request(kitty::RequestCommand),
    Split(kitty::SplitCommand),
    Repay(kitty::RepayCommand),
    Debts(debts::DebtsCommand),
    CancelExpense(debts::CancelExpenseCommand),
    Continue(continuation::ContinueCommand),
    /// List the open payment requests to or from you, or show one request with the state of each share
    #[command(after_help = "Examples:\n  huddle requests --json\n  huddle requests 42")]
    Requests {
        /// The position of a request, which may be closed, from `huddle history`
        position: Option<u64>,
    },
    /// Pay your share of a payment request
    #[command(after_help = "Example:\n  huddle pay-request 42")]
    PayRequest(kitty::AnswerOptions),
    /// Withdraw your payment request, or decline your share of another's
    #[command(after_help = "Example:\n  huddle cancel-request 42")]
    CancelRequest(kitty::AnswerOptions),
    Refund(kitty::RefundCommand),
    Wait(submission::WaitCommand),
    /// Show the final and the spendable balance
    #[command(after_help = "Example:\n  huddle balance --json")]
    Balance(submission::TimeoutOption),
    History(history::HistoryCommand),
    /// List the submissions that are not final yet
    #[command(after_help = "Example:\n  huddle pending --json")]
    Pending {
        /// List instead the submissions that can never be executed, because the group ended first
        #[arg(long)]
        failed: bool,
        /// List instead the submissions that this device will not send, and that have no result yet
        #[arg(long, conflicts_with = "failed")]
        withdrawn: bool,
    },
    /// Show what the node is doing and whether the group has a quorum
    #[command(after_help = "Example:\n  huddle status --group \"Camp kitty\"")]
    Status,
    /// List the group's accounts
    #[command(after_help = "Example:\n  huddle members --json")]
    Members,
    /// List this node's groups
    #[command(after_help = "Example:\n  huddle groups --json")]
    Groups,
    /// Stop voting until `huddle wake`; the account keeps its money
    #[command(after_help = "Example:\n  huddle sleep")]
    Sleep(submission::WaitOptions),
    /// Catch up and return to the roster, or ask a visited stall for refunds and missing results
    #[command(after_help = "Example:\n  huddle wake --timeout 60")]
    Wake(submission::WaitOptions),
    /// Close this node's account in the group, or cancel a join
    #[command(after_help = "Example:\n  huddle leave --group \"Camp kitty\"")]
    Leave(submission::WaitOptions),
    /// End the group for good, as a host; from another member, this is a vote that needs a quorum
    #[command(after_help = "Example:\n  huddle dissolve --group \"Camp kitty\"")]
    Dissolve(submission::SubmitOptions),
    Delete(membership::DeleteCommand),
    /// Confirm that a data directory from an earlier release is the latest copy, and not a backup
    ///
    /// Tickets from release 0.1 need this once. Confirming a backup can spend a ticket twice.
    #[command(after_help = "Example:\n  huddle confirm-upgrade")]
    ConfirmUpgrade,
    /// Let a group recover from lost stores, when its status asks for this
    ///
    /// Run it only if you have used the group on no other device since it last worked on this one. Otherwise it can reverse
    /// final payments.
    #[command(after_help = "Example:\n  huddle confirm-device")]
    ConfirmDevice,
    /// Give up this device's votes, before its data directory moves to another device
    #[command(after_help = "Example:\n  huddle retire-device")]
    RetireDevice,
    Statement(statement::StatementCommand),
    Receipt(statement::ReceiptCommand),
    Export(statement::ExportCommand),
    #[command(subcommand)]
    Issuer(issuer::IssuerCommand),
    Collect(collect::CollectCommand),
    Settle(settle::SettleCommand),
    Payout(payout::PayoutCommand),
    #[command(subcommand)]
    Gate(gate::GateCommand),
    Proofs(verify::ProofsCommand),
    Verify(verify::VerifyCommand),
    /// Print the OpenAPI document of the HTTP API
    #[command(after_help = "Example:\n  huddle openapi > openapi.json")]
    Openapi,
    #[command(name = crate::qr_decoder::SUBCOMMAND, hide = true)]
    DecodeQrCode {
        width: u32,
    },
    /// Print a shell completion script
    #[command(after_help = "Example:\n  source <(huddle completions bash)")]
    Completions {
        /// The shell to complete for
        shell: clap_complete::Shell,
    },
}

/// Parses the process's arguments, runs the command, and reports any error.
pub async fn run_command_line() -> ExitCode {
    let CommandLine { command, context } = CommandLine::parse();
    match run_command(command, &context).await {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => context.output.report_error(&error),
    }
}

async fn run_command(command: Command, context: &Context) -> anyhow::Result<()> {
    match command {
        Command::Demo(command) => {
            let report = command.run().await?;
            context.output.print_value(&report, &report)
        }
        Command::Node(command) => command.run(context).await,
        Command::Radio(command) => command.run(context).await,
        Command::Wallet => query::show_wallet_url(context),
        Command::Create(command) => command.run(context).await,
        Command::Invite(command) => command.run(context).await,
        Command::Join(command) => command.run(context).await,
        Command::AppointHost(command) => command.run(context).await,
        Command::Deposit(command) => command.run(context).await,
        Command::Pay(command) => command.run(context).await,
        Command::Wait(command) => command.run(context).await,
        Command::Balance(timeout) => query::show_balance(context, timeout).await,
        Command::History(command) => command.run(context).await,
        Command::Pending { failed: true, .. } => submission::list_failed_submissions(context).await,
        Command::Pending { withdrawn: true, .. } => submission::list_withdrawn_submissions(context).await,
        Command::Pending { .. } => submission::list_pending_submissions(context).await,
        Command::Status => query::show_status(context).await,
        Command::Members => query::list_members(context).await,
        Command::Groups => query::list_groups(context).await,
        Command::Sleep(wait) => membership::start_sleep(context, wait).await,
        Command::Wake(wait) => membership::end_sleep(context, wait).await,
        Command::Leave(wait) => membership::leave_group(context, wait).await,
        Command::Stall(command) => command.run(context).await,
        Command::Buy(command) => command.run(context).await,
        Command::Purchases(command) => command.run(context).await,
        Command::Ticket(command) => command.run(context).await,
        Command::TopUp(command) => command.run(context).await,
        Command::Request(command) => command.run(context).await,
        Command::Split(command) => command.run(context).await,
        Command::Repay(command) => command.run(context).await,
        Command::Debts(command) => command.run(context).await,
        Command::CancelExpense(command) => command.run(context).await,
        Command::Continue(command) => command.run(context).await,
        Command::Refund(command) => command.run(context).await,
        Command::Statement(command) => command.run(context).await,
        Command::Receipt(command) => command.run(context).await,
        Command::Export(command) => command.run(context).await,
        Command::Requests { position } => kitty::list_requests(context, position).await,
        Command::PayRequest(options) => options.pay_request(context).await,
        Command::CancelRequest(options) => options.cancel_request(context).await,
        Command::Dissolve(submit) => statement::dissolve_group(context, submit).await,
        Command::Delete(command) => command.run(context).await,
        Command::ConfirmUpgrade => migration::confirm_upgrade(context).await,
        Command::ConfirmDevice => migration::confirm_device(context).await,
        Command::RetireDevice => migration::retire_device(context).await,
        Command::Issuer(command) => command.run(context),
        Command::Collect(command) => command.run(context).await,
        Command::Settle(command) => command.run(context),
        Command::Payout(command) => command.run(context),
        Command::Gate(command) => command.run(context),
        Command::Proofs(command) => command.run(context).await,
        Command::Verify(command) => command.run(context),
        Command::Openapi => output::print_line(crate::server::build_openapi_document().to_pretty_json()?),
        Command::DecodeQrCode { width } => crate::qr_decoder::run_decoder(width),
        Command::Completions { shell } => {
            let mut script = Vec::new();
            clap_complete::generate(shell, &mut CommandLine::command(), "huddle", &mut script);
            output::print_line(String::from_utf8(script)?)
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn assert_examples(command: &clap::Command) {
        let examples = command.get_after_help().map(ToString::to_string).unwrap_or_default();
        assert!(command.has_subcommands() || examples.contains("huddle "), "{} has no example", command.get_name());
        command.get_subcommands().filter(|command| !command.is_hide_set()).for_each(assert_examples);
    }

    #[test]
    fn every_command_is_well_formed_and_has_an_example() {
        CommandLine::command().debug_assert();
        assert_examples(&CommandLine::command());
    }
}

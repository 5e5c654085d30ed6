//! The commands of ticket holders and stalls.

use std::path::{Path, PathBuf};

use anyhow::{Context as _, Result};
use huddle_api::{
    BlockListPart, Client, EvidenceQuery, GroupSubmission, NewTicket, ScannedCode, StallPayment, TicketBlockOrder,
    TopUpRedemption,
};
use huddle_engine::TicketView;
use huddle_ledger::{Proof, verify_proof_file};
use huddle_types::{BlockList, Currency, DirectVerifier, DoubleDrawProof, PublicKey};

use super::blocks::decode_block_list;
use super::context::{Context, GroupContext};
use super::files::{build_hashed_file_name, create_directory, read_file, read_secret_argument, write_file};
use super::format::format_table;
use super::output::build_error;
use super::submission::{SubmitOptions, TimeoutOption, describe_unknown_outcome};

/// Store and list prepaid tickets, and handle proofs that one was spent twice
#[derive(clap::Subcommand)]
pub enum TicketCommand {
    /// Store a ticket on this device; spending it from a second device too is detected, and the operator can then block it
    #[command(after_help = "Examples:\n  huddle ticket add huddle-ticket:...\n  huddle ticket add - < ticket.txt")]
    Add {
        /// The ticket, or - to read it from standard input, where other local users cannot see it
        ticket: String,
    },
    /// List this device's tickets and what is left of each
    #[command(after_help = "Example:\n  huddle ticket list --json")]
    List,
    /// List the tickets that this device's groups show to have been spent twice
    #[command(after_help = "Example:\n  huddle ticket proofs --output ./proofs")]
    Proofs {
        /// Also write each proof to double-draw-KEY.json in this directory, for `huddle verify`
        #[arg(long = "output", value_name = "DIRECTORY")]
        output_directory: Option<PathBuf>,
    },
    /// Save the statements and receipts which prove that stalls gave value back to this device's tickets, for `huddle settle`
    #[command(after_help = "Example:\n  huddle ticket evidence --output ./statements\n\n\
                            On a staff device it also saves the statement of each deleted stall that had no sale.")]
    Evidence {
        /// The directory for the files, which are named returned-GROUP_ID-HASH.json
        #[arg(long = "output", value_name = "DIRECTORY")]
        output_directory: PathBuf,
        /// Also save the receipts of the purchases that are paid in full, for a stall that has lost its till
        #[arg(long)]
        all_receipts: bool,
    },
    /// Make the group refuse a ticket, by its issuer's order or for a double-draw proof
    #[command(after_help = "Examples:\n  huddle ticket block huddle-block:...\n  \
                            huddle ticket block proofs/double-draw-KEY.json --group Tacos")]
    Block {
        /// The text from `huddle issuer block`, the file from `huddle issuer block-list`, or a proof file
        #[arg(value_name = "TEXT_OR_FILE")]
        file: PathBuf,
        #[command(flatten)]
        timeout: TimeoutOption,
    },
}

impl TicketCommand {
    pub async fn run(self, context: &Context) -> Result<()> {
        match self {
            Self::Add { ticket } => {
                let view =
                    context.connect_node()?.add_ticket(&NewTicket { ticket: read_secret_argument(ticket)? }).await?;
                context.output.print_value(&view, format_tickets(std::slice::from_ref(&view))?)
            }
            Self::List => {
                let views = context.connect_node()?.list_tickets().await?;
                context.output.print_value(&views, format_tickets(&views)?)
            }
            Self::Proofs { output_directory } => list_proofs(context, output_directory.as_deref()).await,
            Self::Evidence { output_directory, all_receipts } => {
                save_evidence(context, &output_directory, all_receipts).await
            }
            Self::Block { file, timeout } => {
                match file.to_str().filter(|text| text.to_ascii_lowercase().contains("huddle-block:")) {
                    Some(text) => revoke_ticket(context, text, timeout).await,
                    None => block_ticket(context, &file, timeout).await,
                }
            }
        }
    }
}

fn format_tickets(views: &[TicketView]) -> Result<String> {
    let build_row = |view: &TicketView| {
        let currency = Currency::new(&view.currency, view.decimal_places)?;
        let remaining = match currency.format_money(view.remaining) {
            _ if view.is_blocked => "none: blocked or replaced by the issuer".to_owned(),
            _ if view.is_unverified => "unknown: restored from another device; have the issuer replace it".to_owned(),
            amount if view.is_unconfirmed => format!("{amount} after `huddle confirm-upgrade`"),
            amount => amount,
        };
        Ok([remaining, currency.format_money(view.value), view.key.to_string()])
    };
    Ok(format_table(&["REMAINING", "VALUE", "TICKET"], views.iter().map(build_row).collect::<Result<Vec<_>>>()?))
}

/// Returns the name of the file that holds `proof`.
pub fn get_proof_file_name(proof: &DoubleDrawProof) -> String {
    format!("double-draw-{}.json", proof.ticket.key)
}

async fn list_proofs(context: &Context, output_directory: Option<&Path>) -> Result<()> {
    let proofs = context.connect_node()?.list_double_draw_proofs().await?;
    if let Some(directory) = output_directory {
        for proof in &proofs {
            super::verify::write_proof(
                directory,
                &get_proof_file_name(proof),
                &Proof::DoubleDraw(proof.clone().into()),
            )?;
        }
    }
    let rows = proofs.iter().map(|proof| {
        let [first, second] = proof.draws.map(|draw| draw.group);
        [proof.ticket.key.to_string(), format!("{first:.8} and {second:.8}")]
    });
    context.output.print_value(&proofs, format_table(&["TICKET", "GROUPS"], rows))
}

async fn save_evidence(context: &Context, output_directory: &Path, all_receipts: bool) -> Result<()> {
    let statements =
        context.connect_node()?.list_ticket_evidence(EvidenceQuery { closing_only: false, all_receipts }).await?;
    for group in context.connect_node()?.list_groups().await?.unavailable.iter().filter(|_| all_receipts) {
        eprintln!("warning: no receipt of group {} is saved: {}", group.group_id, group.message);
    }
    create_directory(output_directory)?;
    for evidence in &statements {
        let file_name = build_hashed_file_name(&format!("returned-{}", evidence.group_id), &evidence.file);
        write_file(&output_directory.join(file_name), &evidence.file)?;
    }
    let group_ids: Vec<_> = statements.iter().map(|evidence| evidence.group_id).collect();
    context
        .output
        .print_value(&group_ids, format!("Files saved in {}: {}.", output_directory.display(), group_ids.len()))
}

async fn revoke_ticket(context: &Context, text: &str, timeout: TimeoutOption) -> Result<()> {
    let (group, order) = (context.connect_group().await?, TicketBlockOrder { block: text.to_owned() });
    let block =
        timeout.poll_request(async || group.client.revoke_ticket(&order).await, |block| block.is_blocked).await?;
    block.is_blocked.then_some(()).context("the group has not ordered the block yet; see `huddle status`")?;
    context.output.print_value(&block, "The group refuses the ticket.")
}

async fn block_ticket(context: &Context, file: &Path, timeout: TimeoutOption) -> Result<()> {
    let content = read_file(file)?;
    if BlockList::has_file_prefix(&content) {
        let (list, client) = (decode_block_list(file, &content, None)?, context.connect_node()?);
        for part in list.split_parts() {
            client.store_block_list(&BlockListPart { content: hex::encode(part.encode_file()) }).await?;
        }
        let text = format!(
            "This device holds the {} blocks. Other staff copy them while they are in range.",
            list.count_blocks()
        );
        return context.output.print_value(&serde_json::json!({ "block_count": list.count_blocks() }), text);
    }
    let verified =
        verify_proof_file(&content, None, &DirectVerifier).map_err(|error| build_error("invalid_proof", error))?;
    let Proof::DoubleDraw(proof) = verified else {
        return Err(build_error("invalid_proof", "expected a double-draw proof"));
    };
    let group = context.connect_group().await?;
    let block =
        timeout.poll_request(async || group.client.block_ticket(&proof).await, |block| block.is_blocked).await?;
    block.is_blocked.then_some(()).context("the group has not ordered the proof yet; see `huddle status`")?;
    context.output.print_value(&block, format!("The group refuses ticket {}.", proof.ticket.key))
}

/// Pay a stall from a ticket
#[derive(clap::Args)]
#[command(
    after_help = "Example:\n  huddle ticket add huddle-ticket:...\n  huddle buy huddle-stall:... 4.50 --memo Tacos"
)]
pub struct BuyCommand {
    /// The code from `huddle invite --stall` or `huddle stall price`
    code: String,
    /// The amount in major units, which must equal the price of a price code
    #[arg(allow_negative_numbers = true)]
    amount: String,
    /// A short text that the stall's staff can read
    #[arg(long, default_value = "", hide_default_value = true)]
    memo: String,
    /// The name under which the stall lists the sale
    #[arg(long, default_value = "", hide_default_value = true)]
    name: String,
    /// Draw only on the ticket with this key, from `huddle ticket list` [default: up to 4 tickets, oldest first]
    #[arg(long, value_name = "KEY")]
    ticket: Option<PublicKey>,
    /// The purchase lapses unless it reaches the stall within this time, from 5 to 600 [default: 60]
    #[arg(long = "lapse-after", value_name = "SECONDS")]
    lapse_after_s: Option<u32>,
    /// Pay this even if another purchase at the stall is pending; by default it counts as a second attempt of that
    #[arg(long)]
    further_order: bool,
    #[command(flatten)]
    submit: SubmitOptions,
}

impl BuyCommand {
    pub async fn run(self, context: &Context) -> Result<()> {
        let code =
            huddle_engine::ScannedCode::parse(&self.code).map_err(|error| build_error(error.get_code(), error))?;
        let (client, genesis) = (context.connect_node()?, code.get_genesis());
        let amount =
            genesis.currency.parse_amount(&self.amount).map_err(|error| build_error("invalid_amount", error))?;
        let build_payment = |id| StallPayment {
            id,
            code: code.to_string(),
            amount,
            name: self.name,
            reference: self.memo,
            ticket: self.ticket,
            timeout_s: self.lapse_after_s,
            is_new_id: self.submit.id.is_none(),
            is_further_order: self.further_order,
        };
        let preview = client.preview_code(&ScannedCode { code: code.to_string() }).await?;
        let id = Some(self.submit.select_id("")?);
        let options = SubmitOptions { id, wait: self.submit.wait };
        let accepted = options.send_with_id(None, async |id| client.pay_stall(&build_payment(id)).await).await?;
        let kind = if preview.is_verified { "verified" } else { "unverified" };
        let description = format!("{} to the {kind} stall \"{}\"", genesis.currency.format_money(amount), genesis.name);
        report_submission(context, &client, &self.submit, accepted, &description).await
    }
}

/// Redeem a top-up from `huddle issuer top-up`, in the group that it names
#[derive(clap::Args)]
#[command(after_help = "Example:\n  huddle top-up huddle-topup:...")]
pub struct TopUpCommand {
    /// The top-up's text
    top_up: String,
    #[command(flatten)]
    submit: SubmitOptions,
}

impl TopUpCommand {
    pub async fn run(self, context: &Context) -> Result<()> {
        let (client, top_up) = (context.connect_node()?, self.top_up);
        let accepted = self
            .submit
            .send_with_id(None, async |id| client.redeem_top_up(&TopUpRedemption { id, top_up }).await)
            .await?;
        report_submission(context, &client, &self.submit, accepted, "top-up").await
    }
}

async fn report_submission(
    context: &Context,
    client: &Client,
    options: &SubmitOptions,
    accepted: GroupSubmission,
    description: &str,
) -> Result<()> {
    let status = client.select_group(accepted.group_id).get_status().await;
    let status = anyhow::Context::with_context(status, || describe_unknown_outcome(&accepted.submission.id, None))?;
    let group = GroupContext::new(context, client, status)?;
    options.report_outcome(&group, accepted.submission, description).await
}

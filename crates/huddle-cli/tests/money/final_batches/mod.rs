//! `settle`, `payout` and `issuer reissue` on the statements of ledgers that the tests execute, with no node.

mod answers;
mod journal;
mod lists;
mod reserve_limits;
mod reserves;

use huddle_ledger::sale_testing::TestSource;
use huddle_ledger::testing::{FOUNDER, TestGroup, create_genesis, derive_key, derive_seed};
use huddle_ledger::{Attestation, Proof, Statement, attest_statement, countersign_statement};
use huddle_types::{
    AccountId, Amount, BearerTicket, Challenge, Currency, Genesis, Item, Operation, PublicKey, SecretKey,
    TicketRevocation, TopUp, VendorIdentity,
};

use crate::common::CommandOutput;
use crate::support::{Operator, parse_cents};

const TICKET_VALUE: Amount = 5000;

/// An operator whose tickets.csv lists tickets 0 and 1, and whose vendors.csv lists "Tacos".
struct Event {
    operator: Operator,
    issuer: SecretKey,
    challenge: Challenge,
}

fn get_key(account: AccountId) -> PublicKey {
    derive_key(account).get_public_key()
}

fn dissolve_stall(stall: &mut TestGroup) {
    stall.submit_operation(FOUNDER, Operation::Dissolve).unwrap();
    stall.run_until_idle();
}

impl Event {
    async fn create() -> Self {
        let operator = Operator::create().await;
        let issuer = huddle_node::load_key(&operator.get_path("issuer.key")).unwrap();
        let challenge = operator.challenge_option.strip_prefix("--challenge ").unwrap().parse().unwrap();
        std::fs::create_dir(operator.get_path("statements")).unwrap();
        let event = Self { operator, issuer, challenge };
        event.write_list("tickets.csv", "ticket", [0, 1].map(|index| event.issue_ticket(index)));
        event.write_list("vendors.csv", "vendor", [event.issue_vendor("Tacos")]);
        event
    }

    fn write_list(&self, name: &str, header: &str, rows: impl IntoIterator<Item = impl std::fmt::Display>) {
        let lines = rows.into_iter().map(|row| format!("{row}\n"));
        self.operator.write_file(name, format!("{header}\n{}", String::from_iter(lines)));
    }

    fn issue_ticket(&self, index: u64) -> BearerTicket {
        BearerTicket::issue(Currency::default(), TICKET_VALUE, derive_seed("ticket", index), &self.issuer)
    }

    fn get_ticket_key(&self, index: u64) -> PublicKey {
        self.issue_ticket(index).ticket.key
    }

    fn get_source(&self, index: u64) -> TestSource {
        TestSource::from(&self.issue_ticket(index))
    }

    fn issue_vendor(&self, name: &str) -> VendorIdentity {
        VendorIdentity::issue(
            name.parse().unwrap(),
            Currency::default(),
            TICKET_VALUE,
            derive_seed(name, 0),
            &self.issuer,
        )
    }

    fn issue_top_up(&self, stall: &TestGroup, payee: AccountId, amount: Amount) -> TopUp {
        TopUp::issue(*stall.ledger.group(), get_key(payee), amount, 1, &self.issuer).with_currency(Currency::default())
    }

    /// Has the member `payee` redeem a top-up, which top-ups.csv then lists alone.
    fn redeem_top_up(&self, stall: &mut TestGroup, payee: AccountId, amount: Amount) {
        let top_up = self.issue_top_up(stall, payee, amount);
        self.write_list("top-ups.csv", "top_up", [&top_up]);
        stall.submit_operation(payee, Operation::Deposit(Box::new(top_up.deposit))).unwrap();
    }

    fn open_stall(&self, vendor_name: &str, index: u128) -> TestGroup {
        TestGroup::new(self.issue_vendor(vendor_name).sign_stall(create_genesis(index), None))
    }

    /// Opens a stall without a vendor identity.
    fn found_stall(&self, index: u128, can_ticket_holders_vote: bool) -> TestGroup {
        let mut genesis = Genesis { issuer: self.issuer.get_public_key(), credit_limit: 0, ..create_genesis(index) };
        genesis.extension.can_ticket_holders_vote = can_ticket_holders_vote;
        TestGroup::new(genesis)
    }

    fn block_ticket(&self, stall: &mut TestGroup, index: u64) {
        stall
            .carry_item(Item::RevokeTicket(Box::new(TicketRevocation::sign(self.get_ticket_key(index), &self.issuer))));
    }

    /// Returns the file in which `exporter` answers the challenge with `statement` of `stall`.
    fn build_answer(&self, stall: &TestGroup, statement: Statement, exporter: AccountId) -> String {
        let (genesis, key) = (stall.ledger.genesis(), derive_key(exporter));
        let (statement, vendor_key) = (statement.sign(&key), derive_seed(genesis.name.as_str(), 0).to_secret_key());
        if genesis.extension.vendor.is_none() {
            return Proof::Statement(Box::new(statement)).to_json();
        }
        let file = Proof::Statement(Box::new(statement.sign_known_stalls(&[], 0, &vendor_key))).to_json();
        let attestation = Attestation { challenge: Some(self.challenge), ..Attestation::default() };
        countersign_statement(&attest_statement(&file, attestation, &vendor_key).unwrap(), &key).unwrap()
    }

    fn save_file(&self, name: &str, content: impl AsRef<[u8]>) {
        self.operator.write_file(&format!("statements/{name}.json"), content);
    }

    fn save_answer(&self, name: &str, stall: &mut TestGroup, exporter: AccountId) {
        let statement = stall.export_sales_statement(..);
        self.save_file(name, self.build_answer(stall, statement, exporter));
    }

    fn close_stall(&self, name: &str, stall: &mut TestGroup) {
        dissolve_stall(stall);
        self.save_answer(name, stall, FOUNDER);
    }

    /// Saves the answer of "Tacos", at which ticket 0 has paid 10.00.
    fn close_listed_stall(&self) {
        let mut stall = self.open_stall("Tacos", 0);
        stall.sell(&self.get_source(0), 0..1000);
        self.close_stall("tacos", &mut stall);
    }

    async fn run_with_files(&self, command: &str, options: &str) -> CommandOutput {
        let files = format!("statements --issuer {} --vendors vendors.csv", self.operator.issuer);
        self.operator.run_command(format!("{command} {files} {options}")).await
    }

    async fn run_payout(&self, options: &str) -> CommandOutput {
        self.run_with_files("payout", &format!("--journal payouts --new-journal {options}")).await
    }

    async fn run_final_payout(&self, options: &str) -> CommandOutput {
        self.run_payout(&format!("--final --tickets tickets.csv {} {options}", self.operator.challenge_option)).await
    }

    /// Reissues ticket 0.
    async fn run_reissue(&self, options: &str) -> CommandOutput {
        let files = "--key issuer.key --tickets tickets.csv --vendors vendors.csv --statements statements";
        self.operator.run_command(format!("issuer reissue {} {files} --json {options}", self.get_ticket_key(0))).await
    }

    /// Returns what all batches have paid in the rows for which `is_selected` holds.
    fn sum_rows(&self, is_selected: impl Fn(&crate::support::CsvRow) -> bool) -> i64 {
        let names = (1..).map(|number| format!("payouts/batch-{number}.csv"));
        let rows = names
            .take_while(|name| self.operator.get_path(name).exists())
            .flat_map(|name| self.operator.read_csv(&name));
        rows.filter(is_selected).map(|row| parse_cents(&row["pay"])).sum()
    }

    fn sum_payments(&self, key: PublicKey) -> i64 {
        self.sum_rows(|row| row["key"] == key.to_string())
    }

    fn list_ticket_payments(&self) -> [i64; 2] {
        [0, 1].map(|index| self.sum_payments(self.get_ticket_key(index)))
    }
}

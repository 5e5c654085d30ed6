//! A cashier's batch with 20 unsold tickets: after 10 sales, and after `GATE_SALE_COUNT` (up to 19,980).

use huddle_types::ListedTicket;

use crate::support::Operator;
use crate::timing::{REPETITION_COUNT, print_header, read_size, time_operator_command};

const UNSOLD_COUNT: u64 = 20;

/// Appends the first `sale_count` tickets of the batch to the journal. The next `gate sell` marks them as sold.
fn append_sales(operator: &Operator, sale_count: u64) {
    let mut journal = std::fs::read_to_string(operator.get_path("journal.csv")).unwrap();
    for row in operator.read_csv("batch.csv").iter().take(sale_count as usize) {
        let ticket = ListedTicket::parse_any_form(&row["ticket"]).unwrap();
        journal += &format!("2027-01-01 12:00:00,,Ann,20.00,EUR,{},{ticket}\n", row["ticket_key"]);
    }
    operator.write_file("journal.csv", journal);
}

pub async fn time_gate() {
    for sale_count in [10, read_size("GATE_SALE_COUNT", 10_000)] {
        let (operator, ticket_count) = (Operator::create().await, sale_count + UNSOLD_COUNT);
        print_header(&format!("After {sale_count} sales at a gate"));
        let options = "--cashier Ann --key issuer.key --output batch.csv --journal journal.csv";
        time_operator_command(&operator, 1, &format!("issuer batch {ticket_count}x20 {options}")).await;
        append_sales(&operator, sale_count);
        for command in ["gate sell 20", "gate report"] {
            let command = format!("{command} --batch batch.csv --journal journal.csv");
            time_operator_command(&operator, REPETITION_COUNT, &command).await;
        }
    }
}

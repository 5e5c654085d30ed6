//! A settlement's CSV files. Amounts are in major units.

use huddle_settlement::{AccountSettlement, GroupSettlement, TicketHold};
use huddle_types::{AccountId, Amount, Currency, Name};

use super::{PROOF_DIRECTORY_NAME, Report};
use crate::command::ticket::get_proof_file_name;
use crate::spreadsheet::{encode_sheet, escape_text, format_time};

type Encoder = fn(&Report) -> Vec<u8>;

pub const SHEETS: [(&str, Encoder); 6] = [
    ("payouts.csv", encode_payouts),
    ("tickets.csv", encode_tickets),
    ("groups.csv", encode_groups),
    ("accounts.csv", encode_accounts),
    ("payments.csv", encode_payments),
    ("unpaid.csv", encode_unpaid_shares),
];

fn format_party(name: &Name, id: impl ToString) -> Vec<String> {
    vec![escape_text(name.as_str()), id.to_string()]
}

/// Returns the currency's code, and then each of `amounts`.
fn format_amounts(currency: &Currency, amounts: &[i128]) -> Vec<String> {
    std::iter::once(currency.code().to_owned())
        .chain(amounts.iter().map(|&amount| currency.format_amount(amount)))
        .collect()
}

fn encode_payouts(Report { settlement, columns, .. }: &Report) -> Vec<u8> {
    let rows = settlement.currencies.iter().flat_map(|book| {
        book.payouts.iter().map(|payout| {
            let amounts = format_amounts(&book.currency, &[payout.amount, payout.unclosed_amount, payout.disputed]);
            let kind = if payout.is_vendor { "vendor" } else { "member" };
            (payout.key, [format_party(&payout.name, payout.key), amounts, vec![kind.to_owned()]].concat())
        })
    });
    columns
        .payees
        .encode_sheet(&["name", "key", "currency", "owed", "owed_from_unclosed_groups", "disputed", "kind"], rows)
}

fn encode_tickets(Report { settlement, columns, .. }: &Report) -> Vec<u8> {
    let rows = settlement.currencies.iter().flat_map(|book| {
        book.tickets.iter().map(|ticket| {
            let amounts = ticket.amounts;
            let reissued = book.currency.format_amount(amounts.reissued);
            let amounts = [amounts.value, amounts.drawn, amounts.reserved, amounts.leftover, amounts.overdraft];
            let proof_path =
                ticket.proof.as_ref().map(|proof| format!("{PROOF_DIRECTORY_NAME}/{}", get_proof_file_name(proof)));
            let cells = [
                vec![ticket.key.to_string()],
                format_amounts(&book.currency, &amounts),
                vec![
                    proof_path.unwrap_or_default(),
                    reissued,
                    ticket.replaced_by.map(|key| key.to_string()).unwrap_or_default(),
                    match ticket.hold {
                        None => String::new(),
                        Some(TicketHold::Unlisted) => "unlisted".to_owned(),
                        Some(TicketHold::Blocked) => "blocked".to_owned(),
                        Some(TicketHold::BlockedAt(group)) => format!("blocked at {group}"),
                        Some(TicketHold::MissingAccount(group)) => format!("missing account at {group}"),
                        Some(TicketHold::RepeatedReplacement) => "repeated replacement".to_owned(),
                    },
                    if settlement.are_leftovers_final { "final" } else { "provisional" }.to_owned(),
                ],
            ];
            (ticket.key, cells.concat())
        })
    });
    columns.tickets.encode_sheet(
        &[
            "ticket_key",
            "currency",
            "value",
            "drawn",
            "reserved",
            "leftover",
            "overdraft",
            "proof",
            "reissued",
            "replaced_by",
            "hold",
            "leftover_state",
        ],
        rows,
    )
}

fn encode_groups(Report { settlement, .. }: &Report) -> Vec<u8> {
    let settled = settlement.groups.iter().map(|group| {
        let state = if group.is_closed { "closed" } else { "not closed" };
        let details = vec![
            state.to_owned(),
            group.issuer.to_string(),
            format_time(group.certified_at_ms),
            group.uncertified_record_count.to_string(),
        ];
        [
            format_party(&group.name, group.group),
            details,
            format_amounts(&group.currency, &[group.deposited, group.drawn, group.double_drawn, group.charged_back]),
            vec![group.vendor.map(|key| key.to_string()).unwrap_or_default()],
        ]
        .concat()
    });
    let header = [
        "name",
        "group",
        "state",
        "issuer",
        "certified_at",
        "uncertified_entries",
        "currency",
        "deposited",
        "drawn",
        "drawn_twice",
        "charged_back",
        "vendor_key",
    ];
    let withheld = settlement.withheld_groups.iter().map(|group| {
        let mut row = format_party(&group.name, group.group);
        row.push(format!("withheld: {}", group.reason));
        row.resize(header.len(), String::new());
        row
    });
    encode_sheet(&header, settled.chain(withheld))
}

fn encode_accounts(Report { settlement, .. }: &Report) -> Vec<u8> {
    let rows = settlement.groups.iter().flat_map(|group| {
        group.accounts.iter().map(|account| {
            let amounts = [
                account.balance.into(),
                account.owed_by_issuer.into(),
                account.disputed.into(),
                account.uncertified_change,
                account.charged_back.into(),
            ];
            [
                format_party(&group.name, group.group),
                format_party(&account.name, account.key),
                format_amounts(&group.currency, &amounts),
            ]
            .concat()
        })
    });
    encode_sheet(
        &[
            "group_name",
            "group",
            "name",
            "key",
            "currency",
            "balance",
            "owed_by_issuer",
            "disputed",
            "uncertified_change",
            "charged_back",
        ],
        rows,
    )
}

/// Returns each payment between members, with its group, payer and payee.
pub fn iter_payments(
    groups: &[GroupSettlement],
) -> impl Iterator<Item = (&GroupSettlement, [&AccountSettlement; 2], Amount)> {
    groups
        .iter()
        .flat_map(|group| group.payments.iter().map(move |payment| (group, group.get_parties(payment), payment.amount)))
}

fn encode_payments(Report { settlement, .. }: &Report) -> Vec<u8> {
    let rows = iter_payments(&settlement.groups).map(|(group, parties, amount)| {
        let [payer, payee] = parties.map(|party| format_party(&party.name, party.key));
        [format_party(&group.name, group.group), payer, payee, format_amounts(&group.currency, &[amount.into()])]
            .concat()
    });
    encode_sheet(&["group_name", "group", "payer", "payer_key", "payee", "payee_key", "currency", "amount"], rows)
}

fn encode_unpaid_shares(Report { settlement, .. }: &Report) -> Vec<u8> {
    let rows = settlement.groups.iter().flat_map(|group| {
        let format_account = |id: AccountId| {
            group.find_account(id).map_or_else(
                || vec![format!("account {}", id.0), String::new()],
                |party| format_party(&party.name, party.key),
            )
        };
        let members = group.unpaid_shares.iter().map(move |share| {
            (format_account(share.debt.payer), share.debt.payee, share.debt.amount, &share.memo, share.position)
        });
        let guests = (group.unpaid_guest_shares.iter())
            .map(|share| (format_party(&share.guest, ""), share.payee, share.amount, &share.memo, share.position));
        members.chain(guests).map(move |(debtor, payee, amount, memo, position)| {
            let amount = format_amounts(&group.currency, &[amount.into()]);
            let request = vec![escape_text(memo.as_str()), position.to_string()];
            [format_party(&group.name, group.group), debtor, format_account(payee), amount, request].concat()
        })
    });
    let header =
        ["group_name", "group", "debtor", "debtor_key", "payee", "payee_key", "currency", "amount", "memo", "position"];
    encode_sheet(&header, rows)
}

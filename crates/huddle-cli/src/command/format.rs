//! Text for terminals. The ledger admits no control characters in names and memos, so they are printed as they are.

use comfy_table::{Row, Table, presets};
use huddle_engine::{AccountLabel, Phase, Status};
use huddle_types::Currency;
use serde::Serialize;

/// Names need not be unique, so the account id is always shown.
pub fn format_account(name: &str, id: u32) -> String {
    format!("{name} @{id}").trim_start().to_owned()
}

pub fn format_label(label: &AccountLabel) -> String {
    match label.id {
        AccountLabel::NO_ACCOUNT if label.name.is_empty() => "customer".to_owned(),
        AccountLabel::NO_ACCOUNT => format!("customer {}", label.name),
        id => format_account(&label.name, id),
    }
}

pub fn format_money(currency: &Currency, minor_units: impl Into<i128>) -> String {
    currency.format_money(minor_units)
}

/// Formats a unit enum variant or a `snake_case` code as words.
pub fn format_code(code: &impl Serialize) -> String {
    serde_plain::to_string(code).unwrap_or_default().replace('_', " ")
}

/// Aligns `rows` in columns, below `header` unless that is empty.
pub fn format_table(header: &[&str], rows: impl IntoIterator<Item: Into<Row>>) -> String {
    let mut table = Table::new();
    if !header.is_empty() {
        table.set_header(header);
    }
    table.load_style(presets::NOTHING).add_rows(rows);
    for column in table.column_iter_mut() {
        column.set_padding((0, 2));
    }
    table.trim_fmt()
}

/// Returns `text`, and a further line if `status` shows that the group may have too few copies of its log.
pub fn append_copy_notice(text: &str, status: &Status) -> String {
    let notice = if status.has_unconfirmed_copy && status.phase == Phase::Archived {
        "\nAnother member may lack entries that only this device holds."
    } else if status.has_unconfirmed_copy {
        "\nAnother member may lack entries that only this device holds. Run `huddle wake` in range of the members."
    } else if status.is_restoring_log {
        "\nThis device still lacks part of its copy of the log. Restore or replace no other device until it has that."
    } else if status.holds_only_copy {
        "\nOnly this device holds the stall's sales. If it is lost, you are paid only for saved statements and customers' receipts. \
         Add a second device with `huddle invite`."
    } else {
        ""
    };
    let is_selling =
        status.stall.is_some() && !status.is_customer && matches!(status.phase, Phase::Voting | Phase::Following);
    format!("{text}{notice}{}", describe_sales_limit(status.log_head.length).filter(|_| is_selling).unwrap_or_default())
}

/// Returns a warning if a stall with `log_length` may soon dissolve. Each entry of its sales index has a record in the log.
fn describe_sales_limit(log_length: u64) -> Option<String> {
    let limit = u64::from(huddle_ledger::MAX_SALES_INDEX_LENGTH);
    (log_length >= limit / 5 * 4).then(|| {
        format!(
            "\nThis stall has {log_length} entries, and dissolves after {limit} requests and refunds. Before that, run \
             `huddle dissolve`, open a new stall and print its code."
        )
    })
}

/// Says why nothing becomes final at this node, if the status shows a cause.
pub fn describe_wait_reason(status: &Status) -> Option<String> {
    Some(match (status.phase, status.needed_voter_count) {
        (Phase::Halted, _) => format!("The node has halted this group: {}", status.fault.as_ref()?.message),
        (Phase::Left | Phase::JoinWithdrawn | Phase::Expelled | Phase::Dissolved, _) => return None,
        (Phase::Archived, _) => format!("Archived: {}.", huddle_engine::Error::GroupArchived),
        (Phase::Asleep, _) => "This node is asleep until `huddle wake`.".into(),
        (phase, needed_count) if status.is_offline && (phase != Phase::Voting || needed_count > 0) => {
            "This device has no network. Connect it to the same Wi-Fi or hotspot as the other members.".into()
        }
        (_, 1..) if status.is_visit => {
            format!(
                "The stall is not answering. Stay in its range, or return and run `huddle wake --group {:.8}`.",
                status.group_id
            )
        }
        _ if status.store_notice.is_some() => status.store_notice.as_ref()?.message.clone(),
        (Phase::Joining, _) => "The group has not admitted this node yet; its members must be in range.".into(),
        (Phase::CatchingUp, 0) if status.is_participating() => return None,
        (Phase::CatchingUp, 0) => "This node is catching up with the group.".into(),
        (Phase::Leaving, 0) if status.voters.contains(&status.key) => {
            "This device keeps voting until the others have a quorum without it. Keep it running and in range.".into()
        }
        (_, 0) => return None,
        (_, needed_count) => {
            let noun = if needed_count == 1 { "member" } else { "members" };
            let missing: Vec<_> = status.missing_voters.iter().map(format_label).collect();
            format!("No quorum: {needed_count} more {noun} needed. Missing: {}.", missing.join(", "))
        }
    })
}

#[cfg(test)]
mod tests {
    #[test]
    fn staff_are_warned_well_before_the_sales_index_is_full() {
        assert_eq!(super::describe_sales_limit(399_999), None);
        assert!(super::describe_sales_limit(400_000).unwrap().contains("dissolves after 500000"));
    }
}

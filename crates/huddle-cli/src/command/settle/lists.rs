//! Reads and verifies the operator's lists, for `settle`, `payout` and `issuer reissue` alike.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use huddle_settlement::{Terms, Vendor, find_forged_ticket};
use huddle_types::{DirectVerifier, GroupId, ListedTicket, ListedVendor, PublicKey, TopUp};

use super::columns::CarriedColumns;
use crate::command::files::{EncodingOption, read_sheet};
use crate::command::gate::check_not_batch;
use crate::command::issuer::parse_id;
use crate::spreadsheet::Sheet;

/// The files that name the vendors, the stalls and the top-ups.
pub struct PayeeLists<'a> {
    pub vendors: &'a [PathBuf],
    pub stalls: Option<&'a PathBuf>,
    pub top_ups: &'a [PathBuf],
}

impl PayeeLists<'_> {
    /// Returns terms with the content of the files, which must be from `issuer`, and adds their other columns to `columns`.
    pub fn read_terms(
        &self,
        issuer: Option<PublicKey>,
        encoding: &EncodingOption,
        columns: &mut CarriedColumns,
    ) -> Result<Terms> {
        let mut terms = Terms { issuer, ..Terms::default() };
        if let Some(path) = self.stalls {
            terms.registered_groups = encoding.read_sheet(path, "group", &[], |sheet| {
                let ids = sheet.parse_column("group", parse_id::<GroupId>)?;
                columns.add_sheet(&sheet, &Vec::from_iter(ids.iter().map(|id| PublicKey(id.0))), &["name"])?;
                Ok(ids.into_iter().collect())
            })?;
        }
        for path in self.vendors {
            terms.vendors.extend(encoding.read_sheet(path, "vendor", &[], |sheet| {
                let vendors = parse_vendors(&sheet, issuer)?;
                columns.add_sheet(&sheet, &Vec::from_iter(vendors.iter().map(|each| each.key)), &["name"])?;
                Ok(vendors)
            })?);
        }
        let parse_top_up = |text: &str| {
            let top_up: TopUp = text.parse()?;
            let is_signed_by = |issuer| {
                top_up.deposit.signed_total.verify(&top_up.group, &top_up.deposit.payee, &issuer, &DirectVerifier)
            };
            ensure!(issuer.is_some_and(is_signed_by), "it is not signed by --issuer");
            Ok(top_up)
        };
        for path in self.top_ups {
            terms
                .issued_top_ups
                .extend(read_sheet(path, "top_up", |sheet| sheet.parse_column("top_up", parse_top_up))?);
        }
        Ok(terms)
    }
}

fn parse_vendors(sheet: &Sheet, issuer: Option<PublicKey>) -> Result<Vec<Vendor>> {
    sheet.parse_column("vendor", |text| {
        let listed = ListedVendor::parse_any_form(text)?;
        ensure!(Some(listed.issuer) == issuer, "it is from another issuer, {}", listed.issuer);
        Ok(Vendor { key: listed.key, name: listed.name })
    })
}

/// Parses the column "ticket" of a list of sold tickets, and fails unless the issuer of each has signed it as it is.
pub fn parse_sold_tickets(sheet: &Sheet) -> Result<Vec<ListedTicket>> {
    check_not_batch(sheet)?;
    let tickets = sheet.parse_column("ticket", ListedTicket::parse_any_form)?;
    match find_forged_ticket(&tickets) {
        Some(index) => {
            let cause = "column \"ticket\": its issuer's signature does not verify, so the text was altered; restore or delete the row";
            Err(sheet.rows[index].build_error(cause))
        }
        None => Ok(tickets),
    }
}

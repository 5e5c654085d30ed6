//! The list of the vendors that were issued without `--csv`, which lies beside the operator's decisions.

use std::path::PathBuf;

use anyhow::Result;
use huddle_settlement::{Terms, Vendor};
use huddle_types::{ListedVendor, VendorIdentity};

use super::decisions::DecisionFile;
use crate::command::files::{is_header_only, lock_parent_directory, read_sheet, write_file};
use crate::spreadsheet::{encode_sheet, escape_text};

const FILE_NAME: &str = "huddle-vendors.csv";
const HEADER: [&str; 3] = ["name", "vendor_key", "vendor"];

fn get_path(decisions: &DecisionFile) -> PathBuf {
    decisions.0.with_file_name(FILE_NAME)
}

/// The file's content. The operator may have added columns.
struct VendorList {
    header: Vec<String>,
    rows: Vec<Vec<String>>,
    vendors: Vec<ListedVendor>,
}

fn read_list(decisions: &DecisionFile) -> Result<VendorList> {
    let path = get_path(decisions);
    if !path.is_symlink() && !path.try_exists()? || is_header_only(&path, &HEADER) {
        return Ok(VendorList { header: HEADER.map(str::to_owned).into(), rows: Vec::new(), vendors: Vec::new() });
    }
    read_sheet(&path, "vendor", |sheet| {
        let vendors = sheet.parse_column("vendor", ListedVendor::parse_any_form)?;
        Ok(VendorList {
            header: sheet.header.cells,
            rows: sheet.rows.into_iter().map(|row| row.cells).collect(),
            vendors,
        })
    })
}

/// Durably lists `identity`, without its secret.
pub fn record_vendor(decisions: &DecisionFile, identity: &VendorIdentity) -> Result<()> {
    let path = get_path(decisions);
    let _lock = lock_parent_directory(&path);
    let VendorList { header, mut rows, .. } = read_list(decisions)?;
    let listed = ListedVendor { issuer: identity.issuer, key: identity.get_key(), name: identity.name.clone() };
    let cells = [listed.name.to_string(), listed.key.to_string(), listed.to_string()];
    let find_cell = |title: &String| HEADER.iter().position(|each| each == title).map(|index| cells[index].clone());
    rows.push(header.iter().map(|title| find_cell(title).unwrap_or_default()).collect());
    let escape_cells = |cells: &Vec<String>| Vec::from_iter(cells.iter().map(|cell| escape_text(cell)));
    write_file(&path, encode_sheet(&escape_cells(&header), rows.iter().map(escape_cells)))
}

/// Adds the vendors of [`Terms::issuer`] that are listed beside `files`, if `terms` claim to list the payees.
pub fn add_recorded_vendors(files: &[DecisionFile], terms: &mut Terms) -> Result<()> {
    if terms.vendors.is_empty() && terms.registered_groups.is_empty() {
        return Ok(());
    }
    for file in files {
        let own_vendors = read_list(file)?.vendors.into_iter().filter(|listed| Some(listed.issuer) == terms.issuer);
        terms.vendors.extend(own_vendors.map(|listed| Vendor { key: listed.key, name: listed.name }));
    }
    Ok(())
}

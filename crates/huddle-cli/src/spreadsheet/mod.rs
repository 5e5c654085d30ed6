//! CSV files that spreadsheets save and open.

mod hidden_rows;
mod reader;
mod writer;

pub use reader::{Row, Sheet, check_text_size, is_same_name, is_unambiguous_text};
pub use writer::{BYTE_ORDER_MARK, COPY_ONLY_LETTER, encode_rows, encode_sheet, escape_text, format_time};

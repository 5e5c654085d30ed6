//! The demo's progress on standard error.

use std::time::Duration;

use indicatif::{ProgressBar, ProgressFinish};

use super::group::Member;

/// The live page links to the other wallets.
const MAX_WALLET_LINK_COUNT: usize = 8;

/// On a terminal, one line that updates in place; elsewhere, one line per update.
pub struct Progress(ProgressBar);

impl Progress {
    pub fn new() -> Self {
        let spinner = ProgressBar::new_spinner().with_finish(ProgressFinish::AndClear);
        spinner.enable_steady_tick(Duration::from_millis(100));
        Self(spinner)
    }

    pub fn show_state(&self, text: String) {
        if self.0.is_hidden() { self.print_line(&text) } else { self.0.set_message(text) }
    }

    pub fn print_line(&self, text: &str) {
        self.0.suspend(|| eprintln!("{text}"));
    }

    pub fn print_links(&self, dashboard_url: &str, members: &[Member]) {
        self.print_line(&format!("\n  {:<16}{dashboard_url}", "Live page"));
        for member in members.iter().take(MAX_WALLET_LINK_COUNT) {
            self.print_line(&format!("  {:<16}{}", format!("{}'s wallet", member.name), member.wallet_url));
        }
        self.print_line("\nCtrl-C ends the demo early; --duration SECONDS makes it longer.");
    }
}

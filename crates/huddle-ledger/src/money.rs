//! Transfers, deposits and draws. Each `apply_*` relies on its `check_*` for the bounds of its arithmetic.

use huddle_types::{
    Account, AccountId, Amount, Balance, DebitEvidence, Deposit, DoubleDrawProof, Draw, FundingSource, MAX_AMOUNT,
    Purpose, RecordBody, Rejection, Ticket, TicketDraws, Transfer,
};

use crate::Ledger;
use crate::execution::ensure;
use crate::refund::record_refund;

const MAX_DEPOSIT_SERIES: usize = 64;
const MAX_TICKETS_PER_ACCOUNT: usize = 8;
const MAX_RANGES_PER_TICKET: usize = 64;
const MAX_BLOCKED_TICKETS: usize = 2048;

pub(crate) fn check_amount(amount: Amount) -> Result<(), Rejection> {
    ensure((1..=MAX_AMOUNT).contains(&amount), Rejection::InvalidAmount)
}

pub(crate) fn check_credit(account: &Account, amount: Amount) -> Result<(), Rejection> {
    ensure(i128::from(account.balance) + i128::from(amount) <= i128::from(MAX_AMOUNT), Rejection::Overflow)
}

/// Returns what `draw` adds to `account`: its range, less the range with the same start that it replaces.
fn get_draw_credit(account: &Account, draw: &Draw) -> Amount {
    let replaced = account.get_drawn_ranges(&draw.ticket.key).iter().find(|range| range.start == draw.range.start);
    draw.range.end.saturating_sub(replaced.map_or(draw.range.start, |range| range.end))
}

impl Ledger {
    pub(crate) fn check_transfer(&self, payer: &Account, transfer: &Transfer) -> Result<(), Rejection> {
        // `LogRecord::get_involved_accounts` relies on these two checks coming first.
        let payee = self.state.get_account(transfer.payee)?;
        ensure(payer.id != payee.id, Rejection::SelfPayment)?;
        ensure(payer.is_open(), Rejection::SenderClosed)?;
        let is_refund = matches!(transfer.get_purpose(), Purpose::Refund(_));
        ensure(is_refund || self.can_receive_payments(payee), Rejection::RecipientClosed)?;
        ensure(is_refund || !self.is_vendor_account(payer.id), Rejection::TakingsLocked)?;
        check_amount(transfer.amount)?;
        let refunder = self.check_refund(payer.id, payee, transfer)?;
        let from_takings = self.check_refund_funding(refunder, payer, transfer.amount)?;
        if let Purpose::Request(position) = transfer.get_purpose() {
            let expected = self.state.requests.find_share(position, payer.id);
            ensure(expected == Some((payee.id, transfer.amount)), Rejection::UnknownRequest)?;
        }
        let drawn = transfer.get_draw().map_or(Ok(0), |draw| self.check_draw(payer, draw))?;
        ensure(
            transfer.amount <= self.get_available_funds(payer) + drawn + from_takings,
            Rejection::InsufficientFunds,
        )?;
        ensure(payer.spent_total.checked_add(transfer.amount).is_some(), Rejection::Overflow)?;
        check_credit(payee, transfer.amount)
    }

    pub(crate) fn apply_transfer(&mut self, payer: AccountId, transfer: &Transfer, evidence: &DebitEvidence) {
        if let Some(draw) = transfer.get_draw() {
            self.apply_draw(payer, draw);
        }
        match transfer.get_purpose() {
            Purpose::Payment => {}
            Purpose::Request(position) => self.state.requests.remove_party(position, payer),
            Purpose::Refund(position) => {
                self.fund_refund(payer, transfer);
                record_refund(self.state.get_account_mut(transfer.payee), position, transfer.amount)
            }
        }
        let payer = self.state.get_account_mut(payer);
        payer.balance -= transfer.amount as Balance;
        payer.spent_total += transfer.amount;
        payer.debit_evidence = Some(*evidence);
        self.state.get_account_mut(transfer.payee).balance += transfer.amount as Balance;
    }

    pub(crate) fn check_deposit(&self, sender: &Account, deposit: &Deposit) -> Result<(), Rejection> {
        let payee = self.find_account_id(&deposit.payee).ok_or(Rejection::UnknownAccount)?;
        let payee = self.state.get_open_recipient(payee)?;
        let signed = &deposit.signed_total;
        check_amount(deposit.amount)?;
        // Otherwise the payee could copy a deposit out of the log after the issuer saw it rejected.
        ensure(signed.series != 0 || sender.key == self.genesis.issuer, Rejection::InvalidDeposit)?;
        ensure(
            signed.verify(&self.group, &payee.key, &self.genesis.issuer, &*self.verifier),
            Rejection::InvalidDeposit,
        )?;
        let previous_total = payee.get_series_total(signed.series);
        ensure(previous_total.checked_add(deposit.amount) == Some(signed.total), Rejection::DepositUsed)?;
        ensure(previous_total > 0 || payee.deposits.len() < MAX_DEPOSIT_SERIES, Rejection::LimitReached)?;
        check_credit(payee, deposit.amount)
    }

    pub(crate) fn apply_deposit(&mut self, deposit: &Deposit) {
        let Some(payee) = self.find_account_id(&deposit.payee) else { return };
        let deposits = &mut self.state.get_account_mut(payee).deposits;
        insert_or_replace(deposits, deposit.signed_total, |total| total.series);
        self.fund_account(payee, deposit.amount, FundingSource::Deposit);
    }

    /// Checks a ticket that no account of this group has used yet.
    pub(crate) fn check_unused_ticket(&self, ticket: &Ticket) -> Result<(), Rejection> {
        self.check_ticket(ticket)?;
        ensure(!self.is_credential_used(&ticket.key), Rejection::TicketUsed)
    }

    fn check_ticket(&self, ticket: &Ticket) -> Result<(), Rejection> {
        ensure(self.genesis.accepts_ticket(ticket) && ticket.verify(&*self.verifier), Rejection::InvalidTicket)?;
        ensure(!self.is_ticket_blocked(&ticket.key), Rejection::TicketBlocked)
    }

    /// Returns the amount that `draw` credits to `account`.
    pub(crate) fn check_draw(&self, account: &Account, draw: &Draw) -> Result<Amount, Rejection> {
        let Draw { ticket, range } = draw;
        if account.credentials.contains(&self.compute_fingerprint(&ticket.key)) {
            self.check_ticket(ticket)?;
        } else {
            self.check_unused_ticket(ticket)?;
            ensure(account.draws.len() < MAX_TICKETS_PER_ACCOUNT, Rejection::LimitReached)?;
        }
        let is_reissued = account.draws.iter().any(|drawn| drawn.ticket.key == ticket.key && drawn.ticket != *ticket);
        ensure(
            !is_reissued && range.verify(ticket, &self.group, &account.key, &*self.verifier),
            Rejection::InvalidTicket,
        )?;

        let ranges = account.get_drawn_ranges(&ticket.key);
        let retained: Vec<_> = ranges.iter().filter(|other| other.start != range.start).collect();
        let credit = get_draw_credit(account, draw);
        ensure(credit > 0 && retained.iter().all(|other| other.get_overlap(range) == 0), Rejection::DrawOverlap)?;
        ensure(retained.len() < MAX_RANGES_PER_TICKET, Rejection::LimitReached)?;
        // Disjoint parts of one ticket sum to at most its value.
        let total: Amount = retained.into_iter().chain([range]).map(|range| range.get_amount()).sum();
        ensure(total <= self.genesis.draw_limit, Rejection::DrawLimitExceeded)?;
        check_credit(account, credit).map(|()| credit)
    }

    fn apply_draw(&mut self, id: AccountId, draw: &Draw) {
        let fingerprint = self.compute_fingerprint(&draw.ticket.key);
        let account = self.state.get_account_mut(id);
        let credit = get_draw_credit(account, draw);
        if !account.credentials.contains(&fingerprint) {
            account.credentials.push(fingerprint);
        }
        match account.draws.iter_mut().find(|drawn| drawn.ticket == draw.ticket) {
            Some(drawn) => insert_or_replace(&mut drawn.ranges, draw.range, |range| range.start),
            None => account.draws.push(TicketDraws { ticket: draw.ticket.clone(), ranges: vec![draw.range] }),
        }
        self.fund_account(id, credit, FundingSource::Ticket);
    }

    fn fund_account(&mut self, account: AccountId, amount: Amount, source: FundingSource) {
        self.state.get_account_mut(account).balance += amount as Balance;
        self.append_record(RecordBody::Funded { account, amount, source });
    }

    /// Checks that ordering `proof` would block its ticket.
    pub fn check_double_draw_proof(&self, proof: &DoubleDrawProof) -> Result<(), Rejection> {
        ensure(self.genesis.accepts_ticket(&proof.ticket), Rejection::InvalidTicket)?;
        ensure(!self.is_ticket_blocked(&proof.ticket.key), Rejection::TicketBlocked)?;
        ensure(self.state.blocked_tickets.len() < MAX_BLOCKED_TICKETS, Rejection::LimitReached)?;
        ensure(proof.verify(&*self.verifier), Rejection::InvalidTicket)
    }

    pub(crate) fn block_ticket(&mut self, proof: &DoubleDrawProof) {
        self.state.blocked_tickets.insert(self.compute_fingerprint(&proof.ticket.key));
        self.append_record(RecordBody::TicketBlocked(Box::new(proof.clone())));
    }
}

/// Keeps `sorted` ordered by `get_key`, with one element per key.
fn insert_or_replace<T>(sorted: &mut Vec<T>, element: T, get_key: impl Fn(&T) -> u64) {
    match sorted.binary_search_by_key(&get_key(&element), get_key) {
        Ok(index) => sorted[index] = element,
        Err(index) => sorted.insert(index, element),
    }
}

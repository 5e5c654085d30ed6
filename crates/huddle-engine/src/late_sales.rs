//! Sales that reach a staff device after their deadline, when the customer may have left or paid cash.
//!
//! Asynchronous agreement cannot bound when a purchase becomes final, and the ledger cannot mark it: its events were
//! timely. So each staff device judges a sale by its own reading of the group's clock, in the commit that first shows it.
//! It judges the payments of its own price codes, and the purchases that it held unordered before their deadline. The
//! others were ordered while it was away, and most of those are served.
//!
//! **No sale that the seller showed as timely, or accepted, is refunded automatically.** Only the seller refunds, and only
//! a sale that became final while its process was current, so no earlier run on a lost store can have shown that sale. An
//! acceptance advances the rollback counter, and a restored store refunds nothing. A restored store accepts only once it has
//! ordered an entry, which cancels the refunds of the store that it was copied from. A refund follows a barrier.
//!
//! The second charge of an order is listed like a late sale. A cheat can mark two orders as one, so only staff refund it.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::time::Duration;

use huddle_store::{Direction, Result as StoreResult, Store, Table, subtract_range};
use huddle_types::{Event, Instant, Item, LogRecord, Operation, Position, Price, TimestampMs};
use serde::{Deserialize, Serialize};

use crate::clock::WallClock;
use crate::clock_estimate::ClockEstimate;
use crate::node_view::NodeView;
use crate::{Barrier, RepeatedSale};

const LATE_SALES: Table<Position, State> = Table::new("engine.late_sales");
/// The position and deadline of each sale that no finished commit had shown at the start of the last one. After a crash,
/// staff have seen such a sale for a moment at most, so the next run judges it again.
const UNSHOWN_SALES: Table<(), (Vec<SaleDeadline>, Option<ClockReading>)> = Table::new("engine.unshown_sales");
/// The sales that were [`State::Interrupted`] when staff accepted them.
const INTERRUPTED_SALES: Table<Position, ()> = Table::new("engine.interrupted_sales");
/// The ranges of [`LateSales::skipped_ranges`].
const SKIPPED_RANGES: Table<(), Vec<Range<Position>>> = Table::new("engine.unjudged_ranges");
/// The references of the price codes that this device has created.
const OWN_PRICE_REFERENCES: Table<String, ()> = Table::new("engine.own_price_references");

/// How long staff have to accept a late sale after the seller has displayed it.
const REFUND_DELAY: Duration = Duration::from_secs(300);
/// How much of that is left after a restart, whatever the wall clock says.
const MIN_RESUMED_DELAY: Duration = Duration::from_secs(60);
/// A difference between two clocks that rounding and the usual delays explain.
const CLOCK_ERROR_MS: u64 = 3000;
/// More than the price codes that one device shows at a time.
const MAX_RECENT_PRICE_COUNT: usize = 256;
/// More than the distinct deadlines that purchases can have at one time.
const MAX_AWAITED_COUNT: usize = 1024;
const REFUND_RETRY_INTERVAL: Duration = Duration::from_secs(5);

type SaleDeadline = (Position, u32);

/// The group's clock and this device's wall clock at one moment.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct ClockReading {
    clock_s: i64,
    wall_time_ms: TimestampMs,
}

impl ClockReading {
    /// Returns the group's clock at `now_ms`, unless the wall clock was set back.
    fn extrapolate(self, now_ms: TimestampMs) -> Option<i64> {
        Some(self.clock_s.saturating_add((now_ms.checked_sub(self.wall_time_ms)? / 1000).cast_signed()))
    }
}

/// Returns the memo and the deadline of the purchase in `record`.
fn find_terms(record: &LogRecord) -> Option<(&str, u32)> {
    match (record.as_entry().map(|entry| &entry.operation), record.as_sale_record()) {
        (Some(Operation::Purchase(purchase)), _) => Some((purchase.transfer.get_memo(), purchase.terms.deadline_s)),
        (_, sale) => sale.map(|sale| (sale.request.terms.memo.as_str(), sale.request.terms.deadline_s)),
    }
}

/// What happens to a late sale.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum State {
    /// This device sold it, and has not displayed the warning yet.
    Undisplayed,
    /// This device has displayed the warning, and expects to refund it at this reading of its wall clock.
    RefundAt(TimestampMs),
    /// This device submits no refund of its own accord, or no further one.
    Manual,
    /// Staff have served it.
    Accepted,
    /// Like [`Self::Manual`], for a sale that was stored in time. The process stopped before it had recorded the display.
    Interrupted,
}

/// An applied purchase that clients do not see yet.
struct UnshownSale {
    position: Position,
    deadline_s: u32,
    /// Whether this device created its price code. `None` if it has none.
    is_own_price: Option<bool>,
    /// Whether the device was current when it executed or skipped the purchase.
    was_current: bool,
    is_from_earlier_run: bool,
    /// When this process created its price code.
    price_created_at: Option<Instant>,
    /// The time of its record, by the wall clock of a voter.
    time_ms: Option<TimestampMs>,
}

/// This device's part in its stall.
#[derive(Clone, Copy)]
pub(crate) struct Role {
    /// Whether it is the only voter, so that no other device sees a sale before it.
    is_sole_till: bool,
    /// Whether its account receives the sales, so that its own history shows them before backfill does.
    is_payee: bool,
    /// Whether its store was restored, or has replaced a lost one.
    is_restored: bool,
    /// The group's clock by its own wall clock, if it is a voter. Otherwise it knows only the clocks of blocks.
    voter_clock_s: Option<i64>,
    block_clock_s: u32,
    /// Its wall clock.
    wall_time_ms: TimestampMs,
}

impl Role {
    pub fn new(node: NodeView, clock: &ClockEstimate) -> Self {
        Self {
            is_sole_till: node.is_sole_voter(),
            is_payee: node.own_account == node.ledger.genesis().get_takings_account(),
            is_restored: node.status.is_restored,
            voter_clock_s: clock.read_voter_clock_s(node),
            block_clock_s: node.ledger.get_block_clock_s(),
            wall_time_ms: node.get_wall_time_ms(),
        }
    }
}

/// Call [`Self::stage_commit`] at the start of each commit, and [`Self::finish_commit`] once that has succeeded.
#[derive(Default)]
pub(crate) struct LateSales {
    states: BTreeMap<Position, State>,
    /// The deadlines of the latest purchases that this device has held in time. They stand for the purchases themselves.
    awaited_deadlines: BTreeSet<u32>,
    /// What checkpoints have skipped and backfill has yet to fetch, each with [`UnshownSale::was_current`].
    skipped_ranges: Vec<(Range<Position>, bool)>,
    /// The value of [`SKIPPED_RANGES`].
    stored_ranges: Vec<Range<Position>>,
    unshown_sales: Vec<UnshownSale>,
    /// How many of those the running commit holds.
    staged_count: usize,
    has_unshown_row: bool,
    /// The reading that the earlier run stored with its unshown sales.
    stored_reading: Option<ClockReading>,
    pub clock: ClockEstimate,
    /// The references of the latest price codes of this process, and when it created each.
    recent_prices: VecDeque<(String, Instant)>,
    /// When each [`State::RefundAt`] is due.
    refund_deadlines: BTreeMap<Position, Instant>,
    /// The sales whose order has another one at the vendor's other stalls.
    repeated_sales: BTreeMap<Position, RepeatedSale>,
    retry_at: Instant,
    /// The sale whose refund waits for this barrier.
    awaited_refund: Option<(Position, Barrier)>,
}

impl LateSales {
    pub fn load(store: &Store, wall_clock: WallClock) -> StoreResult<Self> {
        let states = store.read_rows(&LATE_SALES, .., Direction::Ascending, usize::MAX)?.into_iter().collect();
        let stored_sales = store.get_row(&UNSHOWN_SALES, &())?;
        let load_sale = |&(position, deadline_s)| UnshownSale {
            position,
            deadline_s,
            is_own_price: None,
            was_current: false,
            is_from_earlier_run: true,
            price_created_at: None,
            time_ms: None,
        };
        let unshown_sales = stored_sales.iter().flat_map(|(sales, _)| sales).map(load_sale).collect();
        let (has_unshown_row, stored_reading) = (stored_sales.is_some(), stored_sales.and_then(|(_, reading)| reading));
        let stored_ranges = store.get_row(&SKIPPED_RANGES, &())?.unwrap_or_default();
        let skipped_ranges = stored_ranges.iter().map(|range| (range.clone(), false)).collect();
        let clock = ClockEstimate::load(store, wall_clock)?;
        Ok(Self {
            states,
            skipped_ranges,
            stored_ranges,
            unshown_sales,
            has_unshown_row,
            stored_reading,
            clock,
            ..Self::default()
        })
    }

    /// Makes this device the seller of the order with this `price`, from the next commit on.
    pub fn record_own_price(&mut self, store: &mut Store, now: Instant, price: &Price) {
        self.recent_prices.push_front((price.reference.to_string(), now));
        self.recent_prices.truncate(MAX_RECENT_PRICE_COUNT);
        store.put_row(&OWN_PRICE_REFERENCES, &price.reference.to_string(), &());
    }

    /// Notes the purchases in the unordered `event` whose deadline is `min_deadline_s` or later.
    pub fn handle_event(&mut self, event: &Event, min_deadline_s: i64) {
        self.handle_items(&event.body().payload.items, min_deadline_s);
    }

    /// Like [`Self::handle_event`], for `items` that this device holds. Another voter's event may carry them.
    pub fn handle_items<'a>(&mut self, items: impl IntoIterator<Item = &'a Item>, min_deadline_s: i64) {
        let list_deadlines = |item: &Item| match item {
            Item::Sale(request) => vec![request.terms.deadline_s],
            item => item.list_purchases().into_iter().map(|(_, deadline_s)| deadline_s).collect(),
        };
        let deadlines = items.into_iter().flat_map(list_deadlines);
        self.awaited_deadlines.extend(deadlines.filter(|&deadline_s| i64::from(deadline_s) >= min_deadline_s));
        while self.awaited_deadlines.len() > MAX_AWAITED_COUNT {
            self.awaited_deadlines.pop_first();
        }
    }

    /// Notes a record that this device has just executed or fetched for the first time.
    pub fn handle_record(
        &mut self,
        store: &Store,
        position: Position,
        record: &LogRecord,
        was_current: bool,
    ) -> StoreResult<()> {
        let is_sale = store.get_identity().is_some_and(|(genesis, _)| record.is_sale(genesis));
        let Some((memo, deadline_s)) = find_terms(record).filter(|_| is_sale) else { return Ok(()) };
        let own_price = Price::is_reference(memo).then(|| store.get_row(&OWN_PRICE_REFERENCES, &memo.to_owned()));
        let is_own_price = own_price.transpose()?.map(|row| row.is_some());
        if is_own_price == Some(true) || self.awaited_deadlines.contains(&deadline_s) {
            let price_created_at =
                self.recent_prices.iter().find(|(reference, _)| reference == memo).map(|&(_, time)| time);
            let time_ms = store.get_identity().map(|(genesis, _)| record.get_time_ms(genesis));
            let sale = UnshownSale {
                position,
                deadline_s,
                is_own_price,
                was_current,
                is_from_earlier_run: false,
                price_created_at,
                time_ms,
            };
            self.unshown_sales.push(sale);
        }
        Ok(())
    }

    /// Notes that a checkpoint has skipped `range`.
    pub fn handle_skip(&mut self, range: Range<Position>, was_current: bool) {
        self.skipped_ranges.push((range, was_current));
    }

    /// Passes the skipped records that `store` has received since the last call to [`Self::handle_record`].
    fn scan_fetched_records(&mut self, store: &Store, is_payee: bool) -> StoreResult<()> {
        for (range, was_current) in std::mem::take(&mut self.skipped_ranges) {
            let mut fetched = vec![range.clone()];
            let gaps = store.get_log_gaps().iter().filter(|gap| !is_payee || gap.end > store.get_history_length());
            gaps.for_each(|gap| subtract_range(&mut fetched, gap));
            let mut missing = vec![range];
            for part in &fetched {
                subtract_range(&mut missing, part);
                for (position, record) in store.read_held_records(part.clone(), Direction::Ascending, usize::MAX)? {
                    self.handle_record(store, position, &record, was_current)?;
                }
            }
            self.skipped_ranges
                .extend(missing.into_iter().filter(|part| !part.is_empty()).map(|part| (part, was_current)));
        }
        Ok(())
    }

    fn save_skipped_ranges(&mut self, store: &mut Store) {
        let ranges = Vec::from_iter(self.skipped_ranges.iter().map(|(range, _)| range.clone()));
        if ranges != self.stored_ranges {
            store.put_row(&SKIPPED_RANGES, &(), &ranges);
            self.stored_ranges = ranges;
        }
    }

    /// Lowers the estimate, because the group's clock loses time if a sole voter restarts with a corrected clock. The last block
    /// is younger than each price code that is paid, and is new if this device's wall clock agrees with the time of a sale.
    fn correct_estimate(&mut self, now: Instant, role: Role) {
        let find_earliest_time = |sale: &UnshownSale| {
            let is_new = sale.time_ms.is_some_and(|time_ms| time_ms.abs_diff(role.wall_time_ms) <= CLOCK_ERROR_MS);
            sale.price_created_at.max(is_new.then(|| now.saturating_sub(Duration::from_millis(CLOCK_ERROR_MS))))
        };
        if let Some(time) = self.unshown_sales.iter().filter_map(find_earliest_time).max() {
            self.clock.limit_by_block(now, role.block_clock_s, time);
        }
    }

    /// Returns whether [`Self::stage_commit`] has anything to write.
    pub fn has_changes(&self) -> bool {
        self.has_unshown_row || !self.unshown_sales.is_empty() || !self.skipped_ranges.is_empty()
    }

    /// Judges the sales that the starting commit holds. If it fails or does not show them, the next one judges them again.
    pub fn stage_commit(&mut self, now: Instant, role: Role, store: &mut Store) -> StoreResult<()> {
        self.scan_fetched_records(store, role.is_payee)?;
        self.save_skipped_ranges(store);
        if !self.has_unshown_row && self.unshown_sales.is_empty() {
            return Ok(());
        }
        (self.staged_count, self.has_unshown_row) = (self.unshown_sales.len(), !self.unshown_sales.is_empty());
        let row = Vec::from_iter(self.unshown_sales.iter().map(|sale| (sale.position, sale.deadline_s)));
        self.correct_estimate(now, role);
        let (clock_s, earlier_run_clock_s) = self.read_clocks_s(now, role);
        let reading =
            clock_s.max(earlier_run_clock_s).map(|clock_s| ClockReading { clock_s, wall_time_ms: role.wall_time_ms });
        match self.has_unshown_row {
            true => store.put_row(&UNSHOWN_SALES, &(), &(row, reading)),
            false => store.delete_row(&UNSHOWN_SALES, &()),
        }
        self.judge_staged_sales(now, role, store);
        Ok(())
    }

    /// Returns the group's clock for the sales of this run, and for those of the earlier one.
    fn read_clocks_s(&self, now: Instant, role: Role) -> (Option<i64>, Option<i64>) {
        // Without a vote, only the wall clock tells a device for how long it was stopped.
        let continued_clock_s = self.stored_reading.and_then(|reading| reading.extrapolate(role.wall_time_ms));
        let earlier_run_clock_s = role.voter_clock_s.or(continued_clock_s
            .map(|clock_s| self.clock.get_clock_s(now).map_or(clock_s, |estimate_s| estimate_s.max(clock_s))));
        (role.voter_clock_s.or_else(|| self.clock.get_clock_s(now)), earlier_run_clock_s)
    }

    fn judge_staged_sales(&mut self, now: Instant, role: Role, store: &mut Store) {
        let (clock_s, earlier_run_clock_s) = self.read_clocks_s(now, role);
        let is_late = |sale: &&UnshownSale| match sale.is_from_earlier_run {
            true => earlier_run_clock_s.is_none_or(|clock_s| clock_s > sale.deadline_s.into()),
            false => clock_s > Some(sale.deadline_s.into()),
        };
        for sale in self.unshown_sales[..self.staged_count].iter().filter(is_late) {
            let is_seller = sale.is_own_price.unwrap_or(role.is_sole_till);
            let is_automatic = is_seller && sale.was_current && !role.is_restored;
            let state = match is_automatic {
                true => State::Undisplayed,
                // The commit that stored such a sale has given it a state if it was late then.
                false if sale.is_from_earlier_run => State::Interrupted,
                false => State::Manual,
            };
            store.put_row(&LATE_SALES, &sale.position, self.states.entry(sale.position).or_insert(state));
        }
    }

    /// Returns whether [`Self::finish_commit`] has a sale to judge.
    pub fn has_staged_sales(&self) -> bool {
        self.staged_count > 0
    }

    /// Judges the commit's sales again, because its sync took time, and notes that clients now see `reported_length` records.
    /// Returns whether those include new sales, which a further commit must record as shown.
    pub fn finish_commit(&mut self, now: Instant, role: Role, store: &mut Store, reported_length: Position) -> bool {
        self.judge_staged_sales(now, role, store);
        let staged_range = ..std::mem::take(&mut self.staged_count);
        self.unshown_sales.extract_if(staged_range, |sale| sale.position < reported_length).count() > 0
    }

    pub fn get_repeated_sales(&self) -> &BTreeMap<Position, RepeatedSale> {
        &self.repeated_sales
    }

    pub fn set_repeated_sales(&mut self, sales: BTreeMap<Position, RepeatedSale>) {
        self.repeated_sales = sales;
    }

    /// Returns whether this device has judged the sale at `position` as late, and staff have not accepted it.
    pub fn is_late(&self, position: Position) -> bool {
        self.states.get(&position).is_some_and(|state| *state != State::Accepted)
    }

    /// Returns whether the sale at `position` is [`State::Interrupted`], or was before its acceptance.
    pub fn is_interrupted(&self, store: &Store, position: Position) -> bool {
        self.states.get(&position) == Some(&State::Interrupted)
            || matches!(store.get_row(&INTERRUPTED_SALES, &position), Ok(Some(())))
    }

    /// Returns `None` unless the sale at `position` is late or a second charge.
    pub fn get_state(&self, position: Position) -> Option<State> {
        match (self.states.get(&position), self.repeated_sales.get(&position)) {
            // Another device may be refunding the other sale, and the order would then be free.
            (Some(State::Undisplayed | State::RefundAt(_)), Some(_)) => Some(State::Manual),
            (None, Some(sale)) if sale.is_excess => Some(State::Manual),
            (state, _) => state.copied(),
        }
    }

    /// Iterates over the late sales that staff have not accepted, oldest first.
    pub fn iter_unaccepted_positions(&self) -> impl DoubleEndedIterator<Item = Position> {
        let positions = BTreeSet::from_iter(self.states.keys().chain(self.repeated_sales.keys()).copied());
        positions.into_iter().filter(|&position| self.get_state(position).is_some_and(|state| state != State::Accepted))
    }

    /// Starts the delay of the automatic refund, if the sale at `position` has one that has not started.
    pub fn record_display(&mut self, store: &mut Store, position: Position, now: Instant, now_ms: TimestampMs) {
        if self.get_state(position) == Some(State::Undisplayed) {
            self.refund_deadlines.insert(position, now + REFUND_DELAY);
            self.set_state(store, position, State::RefundAt(now_ms.saturating_add(REFUND_DELAY.as_millis() as u64)));
        }
    }

    /// Resumes the delays of an earlier run, and corrects each announced time after a step of the wall clock.
    pub fn update_refund_times(&mut self, store: &mut Store, now: Instant, now_ms: TimestampMs) {
        for position in self.list_displayed_positions() {
            let Some(State::RefundAt(announced_ms)) = self.get_state(position) else { continue };
            let remaining =
                Duration::from_millis(announced_ms.saturating_sub(now_ms)).clamp(MIN_RESUMED_DELAY, REFUND_DELAY);
            let deadline = *self.refund_deadlines.entry(position).or_insert(now + remaining);
            let time_ms = now_ms.saturating_add((deadline - now).as_millis() as u64);
            if deadline > now && announced_ms.abs_diff(time_ms) > CLOCK_ERROR_MS {
                self.set_state(store, position, State::RefundAt(time_ms));
            }
        }
    }

    pub fn set_state(&mut self, store: &mut Store, position: Position, state: State) {
        self.retry_at = Instant::default();
        store.put_row(&LATE_SALES, &position, &state);
        if self.states.insert(position, state) == Some(State::Interrupted) {
            store.put_row(&INTERRUPTED_SALES, &position, &());
        }
    }

    /// Leaves every late sale to the staff, because another store may hold an acceptance, or this device can submit nothing more.
    pub fn cancel_refunds(&mut self, store: &mut Store) {
        for position in Vec::from_iter(self.iter_unaccepted_positions()) {
            if !matches!(self.get_state(position), Some(State::Manual | State::Interrupted)) {
                self.set_state(store, position, State::Manual);
            }
        }
    }

    /// Returns the sales whose automatic refund has a time.
    pub fn list_displayed_positions(&self) -> Vec<Position> {
        let is_displayed = |&position: &Position| matches!(self.get_state(position), Some(State::RefundAt(_)));
        self.states.keys().copied().filter(is_displayed).collect()
    }

    pub fn get_awaited_refund(&self) -> Option<(Position, Barrier)> {
        self.awaited_refund
    }

    pub fn set_awaited_refund(&mut self, refund: Option<(Position, Barrier)>) {
        self.awaited_refund = refund;
    }

    /// Returns a sale to refund now. It comes again after an interval, until [`Self::set_state`] changes its state.
    pub fn poll_refund(&mut self, now: Instant) -> Option<Position> {
        let is_due = |position: &Position| self.refund_deadlines.get(position).is_some_and(|&deadline| deadline <= now);
        let position = (now >= self.retry_at).then(|| self.list_displayed_positions().into_iter().find(is_due))??;
        self.retry_at = now + REFUND_RETRY_INTERVAL;
        Some(position)
    }
}

//! One vendor and one customer that uses both kinds of code, for the tests of orders and purchases.

use std::collections::BTreeMap;
use std::time::Duration;

use huddle_engine::{EntryView, PageQuery, Phase, PurchaseState, PurchaseView, Request, ScannedCode, SubmissionView};
use huddle_node::{Group, PurchaseOptions};
use huddle_radio::RadioConfig;
use huddle_types::{BearerTicket, GroupId, KeySeed};
use rand::{RngExt, SeedableRng};

use crate::Rng;
use crate::setup::{add_user, add_vendor_with_staff, create_world_with_radio, get_currency};
use crate::world::{GroupIndex, UserId, World};

pub const STALL: GroupIndex = 0;
pub const TILL: UserId = 0;
pub const STANDBY: UserId = 1;
/// The options of the wallet and of `huddle buy`.
pub const NEW_ID: PurchaseOptions =
    PurchaseOptions { ticket: None, timeout_s: None, is_new_id: true, is_further_order: false };
pub const FURTHER_ORDER: PurchaseOptions = PurchaseOptions { is_further_order: true, ..NEW_ID };
pub const ALL_ENTRIES: PageQuery = PageQuery { cursor: 0, limit: PageQuery::MAX_LIMIT, is_descending: false };

pub struct Shop {
    pub world: World,
    pub customer: UserId,
    pub tickets: Vec<BearerTicket>,
}

impl Shop {
    /// Opens a stall with `staff_count` devices, and adds a customer with tickets of `ticket_values`.
    pub fn open(staff_count: usize, ticket_values: &[u64]) -> Self {
        Self::open_with_radio(0, RadioConfig { loss: 0.0, ..RadioConfig::default() }, staff_count, ticket_values)
    }

    pub fn open_with_radio(seed: u64, radio: RadioConfig, staff_count: usize, ticket_values: &[u64]) -> Self {
        let mut world = create_world_with_radio(Rng::seed_from_u64(seed), radio);
        add_vendor_with_staff(&mut world, |_| staff_count);
        let phase = if staff_count < 4 { Phase::Following } else { Phase::Voting };
        for user in 1..staff_count {
            world.expect_within_timeout(|world| world.run_on_group(user, STALL, Group::get_status).phase == phase);
        }
        let mut shop = Self { customer: add_user(&mut world, None), world, tickets: Vec::new() };
        ticket_values.iter().for_each(|&value| shop.add_ticket(value));
        shop
    }

    pub fn add_ticket(&mut self, value: u64) {
        let bearer = BearerTicket::issue(get_currency(), value, KeySeed(self.world.rng.random()), &self.world.issuer);
        self.world.run_on_node(self.customer, |node| node.add_ticket(bearer.clone()));
        self.tickets.push(bearer);
    }

    pub fn advance_seconds(&mut self, seconds: u64) {
        self.world.advance_time(Duration::from_secs(seconds));
    }

    pub fn stop_till(&mut self) {
        self.world.stop_device(self.world.users[TILL].device);
    }

    pub fn start_till(&mut self) {
        self.world.start_device(self.world.users[TILL].device, None);
    }

    pub fn set_clock_offset(&self, user: UserId, offset_ms: i64) {
        self.world.query_node(self.world.users[user].device, |node| node.set_clock_offset(offset_ms));
    }

    pub fn get_printed_code(&self) -> ScannedCode {
        self.world.groups[STALL].customer_code.clone().unwrap().into()
    }

    pub fn get_ledger_code(&self) -> ScannedCode {
        self.world.groups[STALL].stall_code.clone().unwrap().into()
    }

    /// Has `seller` show a price code of the stall that serves the customers now.
    pub fn create_price_code(&self, seller: UserId, amount: u64) -> ScannedCode {
        let view = self.world.run_on_node(seller, |node| {
            node.find_serving_stall(&node.get_group(self.world.groups[STALL].id)?)?.create_order_code(amount, false)
        });
        ScannedCode::parse(&view.code).unwrap()
    }

    /// Returns the submission, or the code of the error.
    pub fn start_purchase(
        &self,
        code: &ScannedCode,
        id: &str,
        amount: u64,
        options: PurchaseOptions,
    ) -> Result<SubmissionView, &'static str> {
        let pay =
            |node: &huddle_node::Node| node.pay_code(code, "", id.parse().unwrap(), amount, String::new(), options);
        self.world.query_node(self.world.users[self.customer].device, pay).unwrap().map_err(|error| error.get_code())
    }

    /// Waits for the end of the purchase `id` that was made with `code`, and returns `"applied"` or its reason.
    pub fn wait_for_purchase(&mut self, code: &ScannedCode, id: &str) -> String {
        let (customer, group_id) = (self.customer, code.get_genesis().compute_group_id());
        let get_view = |world: &World| {
            world.run_on_node(customer, |node| node.get_group(group_id)?.get_submission(&id.parse().unwrap()))
        };
        self.world.expect_within_timeout(|world| !get_view(world).is_in_progress());
        get_view(&self.world).reason.unwrap_or_else(|| "applied".to_owned())
    }

    /// Returns `"applied"`, or the code of the error or the rejection.
    pub fn buy(&mut self, code: &ScannedCode, id: &str, amount: u64, options: PurchaseOptions) -> String {
        match self.start_purchase(code, id, amount, options) {
            Ok(_) => self.wait_for_purchase(code, id),
            Err(error_code) => error_code.to_owned(),
        }
    }

    pub fn buy_with_printed_code(&mut self, id: &str, amount: u64) -> String {
        self.buy(&self.get_printed_code(), id, amount, NEW_ID)
    }

    /// Pays 1, after which the stall counts as present for 2 s. A purchase in that time is signed at once.
    pub fn make_stall_present(&mut self) {
        let id = format!("warm-{}", self.world.scheduler.get_time().0);
        assert_eq!(self.buy_with_printed_code(&id, 1), "applied");
    }

    /// Leaves the purchase `id` signed, while the till is off and has not received it.
    pub fn interrupt_purchase(&mut self, id: &str, amount: u64, options: PurchaseOptions) {
        self.make_stall_present();
        self.stop_till();
        self.start_purchase(&self.get_printed_code(), id, amount, options).unwrap();
        self.advance_seconds(4);
        assert_eq!(self.get_purchase(id).state, PurchaseState::Unanswered);
    }

    pub fn leave_stall(&self) {
        self.world.run_on_group(self.customer, STALL, Group::leave);
    }

    pub fn get_purchase(&self, id: &str) -> PurchaseView {
        let page = self.world.run_on_node(self.customer, |node| node.list_purchases(None, u64::MAX, 1000));
        page.purchases.into_iter().find(|view| view.id.as_str() == id).unwrap()
    }

    pub fn sum_ticket_values(&self) -> u64 {
        let tickets = self.world.run_on_node(self.customer, |node| Ok(node.list_tickets()));
        tickets.iter().map(|held| held.get_remaining_value()).sum()
    }

    /// Lists the sales of `amount` that are not refunded, at all stalls of the running staff.
    pub fn list_sales(&self, amount: u64) -> BTreeMap<(GroupId, u64), EntryView> {
        let mut sales = BTreeMap::new();
        for user in 0..self.customer {
            let groups = self.world.query_node(self.world.users[user].device, huddle_node::Node::list_groups);
            for group in groups.into_iter().flatten() {
                let page = self.world.run_on_node(user, |_| group.read(|engine, _| engine.read_sales(ALL_ENTRIES)));
                sales.extend(page.entries.into_iter().map(|entry| ((group.get_id(), entry.position), entry)));
            }
        }
        sales.retain(|_, sale| sale.amount == Some(amount) && sale.refunded_amount == Some(0));
        sales
    }

    /// Lists what `huddle stall late` shows to `user` at all its stalls.
    pub fn list_flagged_sales(&self, user: UserId) -> Vec<(GroupId, EntryView)> {
        self.world.run_on_node(user, |node| {
            let mut sales = Vec::new();
            for group in node.list_groups() {
                let listed = group.read(|engine, _| engine.list_late_sales())?;
                sales.extend(listed.into_iter().map(|sale| (group.get_id(), sale)));
            }
            Ok(sales)
        })
    }

    /// Has `user` refund the sale at `position` of `group_id`.
    pub fn refund_sale(&mut self, user: UserId, group_id: GroupId, position: u64) {
        let request = Request::Refund { position, amount: None, reference: String::new() };
        let id = format!("refund-{position}").parse().unwrap();
        self.world.run_on_node(user, |node| node.get_group(group_id)?.submit(id, request));
        self.advance_seconds(5);
    }
}

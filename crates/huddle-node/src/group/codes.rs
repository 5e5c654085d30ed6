//! The invites and codes that a host shows.

use huddle_engine::{Engine, PriceCodeView, ScannedCode};
use huddle_types::{CustomerCode, Invite, PaymentCode, Price, StallCode};

use super::Group;
use crate::error::Result;

impl Group {
    /// Signs a single-use invite, and adds the addresses at which the transport reaches the group. In a vendor's
    /// stall it admits staff, and holds the vendor's secret key. Before it refuses a member that is no host, it waits up to 3 s
    /// for a barrier.
    pub fn create_invite(&self) -> Result<Invite> {
        let mut invite = self.update_with_barrier(Engine::create_invite)?;
        if let Some(secret) = &mut invite.secret {
            secret.vendor_seed = self.read(|engine, _| engine.get_vendor_identity())?.map(|identity| identity.seed);
        }
        Ok(self.add_invite_addresses(invite))
    }

    /// Like [`Self::create_invite`], but the code is reusable and admits only holders of the issuer's tickets. They join the
    /// group and hold its ledger, which costs far more airtime than [`Self::create_customer_code`].
    pub fn create_stall_code(&self) -> Result<Invite> {
        Ok(self.add_invite_addresses(self.update_with_barrier(Engine::create_stall_code)?))
    }

    /// Returns the reusable code with which ticket holders pay this stall without joining it. It holds no secret.
    pub fn create_customer_code(&self) -> Result<CustomerCode> {
        let addresses = self.0.context.transport.list_invite_addresses(self.0.id);
        let stall = StallCode { addresses, ..self.update(Engine::create_customer_code)? };
        Ok(CustomerCode { stall, price: None })
    }

    /// Returns the code that a host shows to payers: a [customer's code](Self::create_customer_code), unless the group is
    /// no stall, its ticket holders vote, or `is_with_ledger` asks for [one that joins](Self::create_stall_code).
    pub fn create_payment_code(&self, is_with_ledger: bool) -> Result<ScannedCode> {
        self.build_payment_code(None, is_with_ledger)
    }

    /// Returns the stall's code with a price of `amount`, and the reference by which to recognize its payment. Pay it with
    /// [`Node::pay_stall`](crate::Node::pay_stall), which joins the group.
    pub fn create_price_code(&self, amount: u64) -> Result<PriceCodeView> {
        self.create_order_code(amount, true)
    }

    /// Like [`Self::create_payment_code`], with a price of `amount` and the reference by which to recognize its payment. After
    /// an idle period, one of several voters first waits up to 3 s for a block.
    pub fn create_order_code(&self, amount: u64, is_with_ledger: bool) -> Result<PriceCodeView> {
        if self.update(|engine, now| Ok(engine.refresh_block_clock(now)))? {
            // Without a quorum, the block is ordered once that returns.
            let _ = self.block_on(self.wait_for_barrier());
        }
        let price = self.update(|engine, _| engine.create_price(amount))?;
        let reference = price.reference.to_string();
        Ok(PriceCodeView { code: self.build_payment_code(Some(price), is_with_ledger)?.to_string(), reference })
    }

    fn build_payment_code(&self, price: Option<Price>, is_with_ledger: bool) -> Result<ScannedCode> {
        // This also requires the host's role.
        let invite = self.create_stall_code()?;
        Ok(if is_with_ledger || !invite.genesis.accepts_sale_requests() {
            ScannedCode::Member(PaymentCode { invite, price })
        } else {
            let mut code = CustomerCode { price, ..self.create_customer_code()? };
            // A price code is shown on a phone's screen, so it must stay small.
            code.stall.chain.retain(|_| code.price.is_none());
            ScannedCode::Customer(code)
        })
    }

    fn add_invite_addresses(&self, invite: Invite) -> Invite {
        Invite { addresses: self.0.context.transport.list_invite_addresses(self.0.id), ..invite }
    }
}

//! The one lookup of accounts that includes the archive.

use std::borrow::Cow;

use huddle_store::Result as StoreResult;
use huddle_types::{Account, AccountId, Instant};

use crate::engine::Engine;
use crate::report::build_member_view;
use crate::{AccountList, Result};

impl Engine {
    /// Returns the present state of account `id`, whether active or archived. Returns `None` if there is no such account,
    /// or this node has not fetched its archived state.
    pub(in crate::engine) fn find_account_state(&self, id: AccountId) -> StoreResult<Option<Cow<'_, Account>>> {
        if !self.ledger.is_archived(id) {
            return Ok(self.ledger.get_account(id).map(Cow::Borrowed));
        }
        Ok(self.store.find_revival_proof(&self.ledger, id)?.map(|archived| Cow::Owned(archived.account)))
    }

    /// Like [`Self::find_account_state`], and asks the neighbors for a missing state.
    pub(in crate::engine) fn fetch_account_state(&mut self, id: AccountId) -> StoreResult<Option<Account>> {
        let account = self.find_account_state(id)?.map(Cow::into_owned);
        if account.is_none() && self.ledger.is_archived(id) {
            self.catch_up.request_revival_proof(self.now, id);
        }
        Ok(account)
    }

    /// Returns [`Self::find_account_state`] of this node's account. An unreadable state counts as not fetched.
    pub(in crate::engine) fn find_own_account_state(&self) -> Option<Cow<'_, Account>> {
        self.find_account_state(self.order.own_account?).ok().flatten()
    }

    /// Like [`Self::list_members`], but includes the archived accounts. It starts to fetch those that this node lacks.
    pub fn list_accounts(&mut self, now: Instant) -> Result<AccountList> {
        self.begin_call(now);
        let mut list = AccountList::default();
        for id in (0..self.report.account_count).map(AccountId) {
            let view = match self.report.members.get(&id) {
                Some(member) => Some(member.clone()),
                None if self.ledger.is_archived(id) => {
                    self.fetch_account_state(id)?.map(|account| build_member_view(&self.ledger, &account))
                }
                // Clients do not see its revival yet.
                None => (self.store.get_archived_account(id)?)
                    .map(|archived| build_member_view(&self.ledger, &archived.account)),
            };
            list.missing_ids.extend(view.is_none().then_some(id.0));
            list.accounts.extend(view);
        }
        Ok(list)
    }
}

//! Keeps a host in every group that still has members.

use huddle_types::RecordBody;

use crate::Ledger;
use crate::admission::MAX_HOSTS;

impl Ledger {
    /// If no host has an open, active account, appoints the voter with the lowest account id, or failing that the
    /// member. A stall's hosts can refund its takings, so nobody is appointed where that could be a ticket holder.
    pub(crate) fn replace_last_host(&mut self) {
        let members = || self.iter_accounts().filter(|account| account.is_open() && !self.is_customer(account.id));
        let has_voting_ticket_holders =
            self.genesis.get_takings_account().is_some() && self.genesis.extension.can_ticket_holders_vote;
        let is_needed = self.genesis.is_v3()
            && !has_voting_ticket_holders
            && self.state.hosts.len() < MAX_HOSTS
            && !members().any(|account| self.is_host(account.id));
        let successor = members().map(|account| account.id).min_by_key(|&id| (!self.is_voter(id), id));
        if let Some(successor) = successor.filter(|_| is_needed) {
            self.appoint_host(successor);
            self.append_record(RecordBody::HostAppointed(successor));
        }
    }
}

//! Keeps a host in every group that still has members.

use huddle_types::{AccountId, PublicKey, RecordBody};

use crate::Ledger;
use crate::admission::MAX_HOSTS;

impl Ledger {
    /// Returns the key of account `id` if it is a host, or one of the latest hosts that left.
    pub fn find_host_key(&self, id: AccountId) -> Option<&PublicKey> {
        let mut former_hosts = self.state.v4_extension.former_hosts.iter();
        self.state.hosts.get(&id).or_else(|| former_hosts.find_map(|(host, key)| (*host == id).then_some(key)))
    }

    /// Ends the role of host `id`, which has left. Before version 4 a host keeps it.
    pub(crate) fn retire_host(&mut self, id: AccountId) {
        if self.genesis.is_v4() {
            let former_hosts = &mut self.state.v4_extension.former_hosts;
            former_hosts.extend(self.state.hosts.remove_entry(&id));
            if former_hosts.len() > MAX_HOSTS {
                former_hosts.pop_front();
            }
        }
    }

    pub(crate) fn remove_former_host(&mut self, id: AccountId) {
        self.state.v4_extension.former_hosts.retain(|&(host, _)| host != id);
    }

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

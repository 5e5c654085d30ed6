//! The entries in the events that consensus has yet to order.

use huddle_consensus::Consensus;
use huddle_ledger::Ledger;
use huddle_types::{AccountId, Item, Join, Nonce, Operation, PublicKey};

use crate::carry::is_event_live;

/// Iterates over the runs of entries in the unordered events of the roster, each with its account. The signature of a
/// carried run is not verified.
pub(crate) fn iter_unordered_runs<'a>(
    consensus: &'a Consensus,
    ledger: &'a Ledger,
) -> impl Iterator<Item = (AccountId, &'a Item)> {
    let events = consensus.iter_complete_events().filter(|event| is_event_live(ledger, event.id()));
    events.flat_map(move |event| {
        event.body().payload.items.iter().filter_map(move |item| match item {
            Item::Own(_) => Some((ledger.roster().find_voter(event.id().voter)?.account, item)),
            Item::Carried(signed) => Some((ledger.find_account_id(&signed.key)?, item)),
            _ => None,
        })
    })
}

/// Iterates over the unverified joins in the live events, each with its signer's key and its nonce.
pub(crate) fn iter_carried_joins(consensus: &Consensus) -> impl Iterator<Item = (PublicKey, Nonce, &Join)> {
    let items = consensus.iter_live_events().flat_map(|event| &event.body().payload.items);
    let runs = items.filter_map(|item| if let Item::Carried(signed) = item { Some(signed) } else { None });
    runs.flat_map(|signed| {
        let entries = (signed.entries.first_nonce..=Nonce::MAX).zip(&signed.entries.operations);
        entries.filter_map(|(nonce, operation)| match operation {
            Operation::Join(join) => Some((signed.key, nonce, &**join)),
            _ => None,
        })
    })
}

/// Lists the joins in the live events that will make their keys members, other than customers, once they execute.
pub(crate) fn list_member_joins<'a>(consensus: &'a Consensus, ledger: &Ledger) -> Vec<(PublicKey, &'a Join)> {
    let will_admit_member = |(key, nonce, Join { admission, .. }): &(PublicKey, Nonce, &Join)| {
        !ledger.genesis().admits_as_customer(&admission.credential)
            & ledger.find_account(key).is_none_or(|account| *nonce >= account.next_nonce)
            & ledger.check_join(key, admission).is_ok()
    };
    iter_carried_joins(consensus).filter(will_admit_member).map(|(key, _, join)| (key, join)).collect()
}

/// Returns the keys of [`list_member_joins`].
pub(crate) fn list_joining_members(consensus: &Consensus, ledger: &Ledger) -> Vec<PublicKey> {
    list_member_joins(consensus, ledger).into_iter().map(|(key, _)| key).collect()
}

//! Tells clients what a lost or restored store makes the node or its group wait for.

use std::collections::BTreeMap;

use huddle_ledger::{Ledger, RenewalError, StoreStatus, Support, assess_support};
use huddle_types::PublicKey;

use crate::StoreNotice;
use crate::message::{UserConfirmation, VoterState};
use crate::signer::negotiation::{LocalView, Need, Negotiation};

const REMEDY: &str = "Unless members with a later roster come into range, or an only voter restarts with its original \
                      state directory, run `huddle continue` in a kitty, or export a statement and open a new stall.";

/// What a node knows apart from the other voters' announcements.
pub(super) struct Situation<'a> {
    pub need: Need,
    pub own_state: Option<&'a VoterState>,
    pub lost_sole_voter: Option<PublicKey>,
    /// The voters that have reported a lost store instead of announcing it.
    pub reporters: Vec<PublicKey>,
    /// Why this voter has refused a cut.
    pub refusal: Option<RenewalError>,
    /// Whether the renewal waits for this device's user.
    pub is_unconfirmed: bool,
    /// Whether the former devices of the lost voters could contradict the renewal.
    pub is_ambiguous: bool,
    /// Whether another device of this member has the vote.
    pub is_replaced: bool,
    /// Whether this store was restored, and no quorum has vouched for it.
    pub is_unverified: bool,
}

pub(super) fn build_notice(
    ledger: &Ledger,
    view: &LocalView,
    negotiation: &Negotiation,
    situation: Situation,
) -> Option<StoreNotice> {
    let Situation {
        mut need,
        own_state,
        lost_sole_voter,
        reporters,
        refusal,
        is_unconfirmed,
        is_ambiguous,
        is_replaced,
        is_unverified,
    } = situation;
    let own = own_state.filter(|own| own.height == view.height);
    let states = BTreeMap::from_iter(negotiation.iter_states(view.height).chain(own).map(|each| (each.key, each)));
    let list_names = |is_listed: &dyn Fn(&PublicKey) -> bool| {
        let accounts = view.keys.iter().filter(|key| is_listed(key)).filter_map(|key| ledger.find_account(key));
        Vec::from_iter(accounts.map(|account| format!("{} (account {})", account.name, account.id.0))).join(", ")
    };
    let lost = negotiation.collect_resumes(view);
    let lacks_ledger = |key: &PublicKey| need == Need::Renewal && reporters.contains(key) && !states.contains_key(key);
    let is_lost = |key: &PublicKey| lost.contains_key(key) || Some(*key) == lost_sole_voter || lacks_ledger(key);
    let lost_names = list_names(&is_lost);
    if need == Need::Renewal
        && assess_support(view.roster, |key| StoreStatus::from_loss(is_lost(key))) == Support::Insufficient
    {
        need = Need::Unsafe;
    }
    let refusing_names = list_names(&|key| states.get(key).is_some_and(|state| state.is_refused));
    let is_awaited =
        |key: &PublicKey| states.get(key).is_some_and(|state| state.confirmation == UserConfirmation::Awaited);
    let cause = match lost_names.is_empty() {
        true => "A recovery from lost stores has started.".to_owned(),
        false => format!("The stores of {lost_names} were lost or restored."),
    };
    let (code, message) = match need {
        _ if is_replaced && !states.contains_key(&view.key) => (
            "store_replaced",
            "Another device of this member has the vote. This one takes it over if that device stops.".to_owned(),
        ),
        Need::Unsafe => ("too_few_intact_voters", format!("{cause} Too few other voters can vouch for them. {REMEDY}")),
        Need::Renewal if !refusing_names.is_empty() => {
            let own_reason = refusal.map(|error| format!(": {error}")).unwrap_or_default();
            let finding = format!("{refusing_names} found that a recovery could reverse final entries{own_reason}");
            ("too_few_intact_voters", format!("{cause} {finding}. {REMEDY}"))
        }
        Need::Renewal if is_ambiguous => (
            "too_few_intact_voters",
            format!(
                "{cause} Their former devices could continue the group by themselves, so a recovery here could reverse final \
                 payments. Start one of those devices, or else run `huddle continue` in a kitty, or export a statement and \
                 open a new stall."
            ),
        ),
        Need::Renewal if is_unconfirmed => {
            let others = list_names(&|key| *key != view.key && is_awaited(key));
            let ending = if others.is_empty() { others } else { format!(" {others} must confirm too.") };
            let message = format!(
                "{cause} The devices here cannot exclude that other ones have continued the group. To recover, run \
                 `huddle confirm-device`. That states that you have used the group on no other device since it last \
                 worked on this one. If that is false, start that device instead: the recovery could reverse final \
                 payments.{ending}"
            );
            ("device_unconfirmed", message)
        }
        Need::Renewal => {
            let (missing, unconfirmed) =
                (list_names(&|key| *key != view.key && !states.contains_key(key)), list_names(&is_awaited));
            let ending = if !missing.is_empty() {
                format!("Missing: {missing}")
            } else if !unconfirmed.is_empty() {
                format!(
                    "{unconfirmed} must run `huddle confirm-device`. That states that they have used the group on no \
                     other device"
                )
            } else {
                "All have answered".into()
            };
            ("renewal_needs_all_voters", format!("{cause} Recovery needs every voter. {ending}."))
        }
        _ if !lost.is_empty() || is_unverified => {
            let subject = if view.resume.is_some() || lost.is_empty() { "this device" } else { &lost_names };
            let effect = "It has no vote until a quorum has vouched for it.";
            ("store_unverified", format!("The store of {subject} was lost or restored. {effect}"))
        }
        Need::None | Need::Cancellation => return None,
    };
    Some(StoreNotice { code: code.to_owned(), message })
}

//! Valid events that carry forged items: accusations, other members' entries, joins and deposits.

use std::time::Duration;

use huddle_engine::{Hook, HookContext};
use huddle_types::{
    AccountId, Admission, Entries, EventBody, ForkProof, Instant, InviteSecret, Item, Join, KeySeed, Operation,
    SecretKey, SignedEntries, TopUp,
};
use rand::RngExt;
use rand::seq::IteratorRandom;

use super::AttackContext;

const FORGERY_INTERVAL: Duration = Duration::from_millis(500);

type Forgery = fn(&mut HookContext) -> Option<Item>;
const FORGERIES: [Forgery; 5] = [forge_accusation, forge_entry, forge_join, forge_deposit, replay_entries];

#[derive(Default)]
pub(super) struct Forger {
    forgery_count: usize,
    next_forgery_time: Instant,
}

impl Hook for Forger {
    fn edit_event(&mut self, context: &mut HookContext, body: &mut EventBody) {
        if context.now < self.next_forgery_time {
            return;
        }
        self.next_forgery_time = context.now + FORGERY_INTERVAL;
        self.forgery_count += 1;
        if let Some(item) = FORGERIES[self.forgery_count % FORGERIES.len()](context) {
            if let Item::Carried(entries) = &item {
                context.request_carrier((**entries).clone());
            }
            let _ = body.payload.try_push(item);
        }
        context.count_ordered_events(|body| body.payload.items.iter().any(|item| matches!(item, Item::Expel(_))));
    }
}

/// Accuses an honest voter with a header that it did sign, and a second one that is equal, unrelated or altered.
fn forge_accusation(context: &mut HookContext) -> Option<Item> {
    let victim = context.draw_other_voter()?;
    let mut events = context.ordered_events.iter().rev().filter(|event| event.id().voter == victim.id);
    let (first, mut second) = (*events.next()?.signed_header(), *events.next()?.signed_header());
    match context.rng.random_range(0..4) {
        0 => second = first,
        1 => second.header.id = first.header.id,
        2 => {
            second.header.id = first.header.id;
            second.signature = context.secret_key.sign(&second.header.compute_hash(context.ledger.group()));
        }
        _ => {}
    }
    Some(Item::Expel(Box::new(ForkProof::new(*context.ledger.group(), victim.key, [first, second]))))
}

/// Suspends, closes or debits another account under the attacker's signature.
fn forge_entry(context: &mut HookContext) -> Option<Item> {
    let victim = context.draw_other_voter()?;
    let operations = [Operation::Suspend, Operation::Leave, Operation::new_transfer(context.get_own_account()?.id, 7)];
    // Several nonces, because the victim's own entries consume some meanwhile.
    let operations = vec![operations.into_iter().choose(context.rng)?; 16];
    let account = context.ledger.get_account(victim.account)?;
    let entries = Entries::new(account.next_nonce, u32::MAX.into(), operations);
    let signed = SignedEntries::sign(context.ledger.group(), entries, context.secret_key);
    Some(Item::Carried(Box::new(SignedEntries { key: victim.key, ..signed })))
}

/// Joins a new key with an invite that the attacker signed, in its own name or the founder's.
fn forge_join(context: &mut HookContext) -> Option<Item> {
    let group = context.ledger.group();
    let host = [context.get_own_account()?.id, AccountId(0)].into_iter().choose(context.rng)?;
    let secret = InviteSecret::issue(group, host, context.secret_key, KeySeed(context.rng.random()));
    let new_key = SecretKey::from_seed(context.rng.random());
    let join =
        Join { name: Default::default(), admission: Admission::from_invite(group, &new_key.get_public_key(), &secret) };
    let operations = vec![Operation::Join(Box::new(join)), context.ledger.prepare_resume(context.rng.random())];
    Some(Item::Carried(Box::new(SignedEntries::sign(group, Entries::new(0, 0, operations), &new_key))))
}

/// Credits the attacker with a deposit that it signed in the issuer's stead.
fn forge_deposit(context: &mut HookContext) -> Option<Item> {
    let (group, account) = (context.ledger.group(), context.get_own_account()?);
    let deposit = TopUp::issue(*group, account.key, 1_000_000, account.next_nonce + 2, context.secret_key).deposit;
    let entries = Entries::new(account.next_nonce, account.spent_total, vec![Operation::Deposit(Box::new(deposit))]);
    Some(Item::Own(entries))
}

/// Carries another voter's ordered transfers again, under later nonces and the signature of their event.
fn replay_entries(context: &mut HookContext) -> Option<Item> {
    let victim = context.draw_other_voter()?;
    let mut events = context.ordered_events.iter().rev().filter(|event| event.id().voter == victim.id);
    let (entries, signature) = events.find_map(|event| {
        Some((event.body().payload.items.iter().find_map(Item::get_entries)?, event.signed_header().signature))
    })?;
    let entries = Entries { first_nonce: context.ledger.get_account(victim.account)?.next_nonce, ..entries.clone() };
    Some(Item::Carried(Box::new(SignedEntries { key: victim.key, entries, signature })))
}

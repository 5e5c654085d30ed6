//! A simulated customer's client: asynchronous calls on its node, which run whenever the device wakes them.

use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll, Wake, Waker};

use huddle_engine::{Request, ScannedCode};
use huddle_node::{Node, PurchaseOptions};
use huddle_types::CustomerCode;
use parking_lot::Mutex;

use crate::backend::{Command, Outcome};

/// What the calls share with their client.
#[derive(Default)]
struct Mailbox {
    is_woken: AtomicBool,
    outcomes: Mutex<Vec<Outcome>>,
}

impl Wake for Mailbox {
    fn wake(self: Arc<Self>) {
        self.is_woken.store(true, Ordering::Relaxed);
    }
}

type CallFuture = Pin<Box<dyn Future<Output = huddle_node::Result<()>> + Send>>;

/// The calls that have yet to return.
#[derive(Default)]
pub(super) struct Client {
    calls: Vec<(Command, CallFuture)>,
    mailbox: Arc<Mailbox>,
}

impl Client {
    /// Starts a [`Command::Submit`] or a [`Command::AwaitPurchase`] of the customer `name`.
    pub fn start_call(&mut self, node: Node, code: Arc<CustomerCode>, name: String, command: Command) {
        let (call, mailbox) = (command.clone(), self.mailbox.clone());
        let future = async move {
            let id = match call {
                Command::Submit(id, Request::Purchase { amount, reference, ticket, timeout_s, .. }) => {
                    let options = PurchaseOptions { ticket, timeout_s, is_new_id: true, is_further_order: true };
                    let scanned = ScannedCode::Customer((*code).clone());
                    let view = node.pay_code_async(&scanned, &name, id, amount, reference, options).await?;
                    mailbox.outcomes.lock().push(Outcome::Accepted(view.id.clone()));
                    view.id
                }
                Command::AwaitPurchase(id) => id,
                _ => unreachable!("{call:?} is not a call of a customer without a ledger"),
            };
            let group = node.get_group(code.stall.genesis.compute_group_id())?;
            let view = group.wait_for_submission(&id).await?;
            let position = view.position;
            mailbox.outcomes.lock().push(Outcome::from_purchase(view));
            if let Some(position) = position {
                let file = group.export_receipt_async(position).await.map_err(|error| error.get_code().to_owned());
                mailbox.outcomes.lock().push(Outcome::Receipt(id, file));
            }
            Ok(())
        };
        self.calls.push((command, Box::pin(future)));
        self.mailbox.clone().wake();
    }

    /// Advances the calls, and returns what they have learned.
    pub fn poll_outcomes(&mut self) -> Vec<Outcome> {
        while self.mailbox.is_woken.swap(false, Ordering::Relaxed) {
            let waker = Waker::from(self.mailbox.clone());
            self.calls.retain_mut(|(command, future)| {
                let Poll::Ready(result) = future.as_mut().poll(&mut Context::from_waker(&waker)) else { return true };
                let failure = result.err().map(|error| Outcome::from_failure(command.clone(), error.get_code()));
                self.mailbox.outcomes.lock().extend(failure);
                false
            });
        }
        std::mem::take(&mut self.mailbox.outcomes.lock())
    }

    /// Returns the failures of the calls that a kill has interrupted.
    pub fn into_failures(self) -> impl Iterator<Item = Outcome> {
        self.calls.into_iter().map(|(command, _)| Outcome::from_failure(command, "unreachable"))
    }
}

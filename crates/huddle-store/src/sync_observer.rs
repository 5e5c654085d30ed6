//! Lets a simulation act between any two durable writes of a thread, for example to copy the files as a crash leaves them.

use std::cell::RefCell;

thread_local! {
    static OBSERVER: RefCell<Option<Box<dyn FnMut()>>> = const { RefCell::new(None) };
}

/// Makes the calling thread run `observer` at each of its syncs, or with `None` stops that. `observer` must not use a store.
pub fn set_sync_observer(observer: Option<Box<dyn FnMut()>>) {
    OBSERVER.set(observer);
}

/// Runs the calling thread's observer, if it has one. Call it after each durable write to a file that is not a store.
pub fn notify_sync_observer() {
    OBSERVER.with_borrow_mut(|observer| observer.iter_mut().for_each(|observe| observe()));
}

pub(crate) fn has_sync_observer() -> bool {
    OBSERVER.with_borrow(Option::is_some)
}

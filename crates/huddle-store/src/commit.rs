//! The blocking part of a commit, which any thread can run.

use std::sync::{Arc, Mutex, PoisonError};

use crate::{Result, StoreError};

type Job = Box<dyn FnOnce() -> Result<()> + Send>;

/// The writes and the sync of one [`Store::start_commit`](crate::Store::start_commit). Clones share them.
#[derive(Clone)]
pub struct Commit(Arc<Mutex<(Option<Job>, Result<()>)>>);

impl Commit {
    pub(crate) fn new(job: impl FnOnce() -> Result<()> + Send + 'static) -> Self {
        Self(Arc::new(Mutex::new((Some(Box::new(job)), Err(StoreError::Io("the commit panicked".into()))))))
    }

    /// Performs the I/O, or waits for the thread that does, and returns its result.
    pub fn run(&self) -> Result<()> {
        let (job, result) = &mut *self.0.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some(job) = job.take() {
            *result = job();
        }
        result.clone()
    }
}

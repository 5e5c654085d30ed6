//! The blocking part of a commit, which any thread can run.

use std::sync::{Arc, Mutex, PoisonError};

use crate::{Result, StoreError};

type Job = Box<dyn FnOnce() -> Result<()> + Send>;

/// The writes and the sync of one [`Store::start_commit`](crate::Store::start_commit). Clones share them.
#[derive(Clone)]
pub struct Commit {
    state: Arc<Mutex<(Option<Job>, Result<()>)>>,
    concurrent_part: Option<Box<Self>>,
}

impl Commit {
    pub(crate) fn new(job: impl FnOnce() -> Result<()> + Send + 'static) -> Self {
        let state = (Some(Box::new(job) as Job), Err(StoreError::Io("the commit panicked".into())));
        Self { state: Arc::new(Mutex::new(state)), concurrent_part: None }
    }

    /// Names a `part` that this commit's job runs, and that may also run before or beside the rest of it.
    pub(crate) fn with_concurrent_part(self, part: Option<Self>) -> Self {
        Self { concurrent_part: part.map(Box::new), ..self }
    }

    /// Returns a part that a second thread can run at the same time, so that two syncs take as long as one.
    /// [`Self::run`] includes it, or waits for that thread.
    pub fn get_concurrent_part(&self) -> Option<Self> {
        self.concurrent_part.as_deref().cloned()
    }

    /// Performs the I/O, or waits for the thread that does, and returns its result.
    pub fn run(&self) -> Result<()> {
        let (job, result) = &mut *self.state.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some(job) = job.take() {
            *result = job();
        }
        result.clone()
    }
}

//! The thread on which one group waits for the disk. It exists only while the group commits, so that a device with many
//! idle or finished groups has few threads.

use std::io;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use parking_lot::Mutex;

const IDLE_TIMEOUT: Duration = Duration::from_secs(1);

type Job = Box<dyn FnOnce() + Send>;

/// Holds a sender exactly while the thread will run what is sent.
#[derive(Default)]
pub(crate) struct CommitWorker(Arc<Mutex<Option<mpsc::Sender<Job>>>>);

impl CommitWorker {
    /// Runs `job` after the earlier ones. Fails, and drops it, if no thread can be started.
    pub fn submit_job(&self, job: impl FnOnce() + Send + 'static) -> io::Result<()> {
        let mut slot = self.0.lock();
        let sender = slot.take().map_or_else(|| self.spawn_thread(), Ok)?;
        sender.send(Box::new(job)).map_err(|_| io::Error::other("the commit thread panicked"))?;
        *slot = Some(sender);
        Ok(())
    }

    fn spawn_thread(&self) -> io::Result<mpsc::Sender<Job>> {
        let ((sender, receiver), slot) = (mpsc::channel::<Job>(), self.0.clone());
        let take_last_job = move |receiver: &mpsc::Receiver<Job>| {
            let mut sender = slot.lock();
            receiver.try_recv().inspect_err(|_| *sender = None)
        };
        std::thread::Builder::new().name("huddle-commit".into()).spawn(move || {
            while let Ok(job) = receiver.recv_timeout(IDLE_TIMEOUT).or_else(|_| take_last_job(&receiver)) {
                job();
            }
        })?;
        Ok(sender)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn idle_thread_ends_and_a_later_job_starts_another() {
        let (worker, (sender, receiver)) = (CommitWorker::default(), mpsc::channel());
        for _ in 0..2 {
            let sender = sender.clone();
            worker.submit_job(move || sender.send(()).unwrap()).unwrap();
            receiver.recv_timeout(60 * IDLE_TIMEOUT).unwrap();
            let has_thread_ended = |_| {
                std::thread::sleep(IDLE_TIMEOUT / 10);
                Arc::strong_count(&worker.0) == 1
            };
            assert!((0..600).any(has_thread_ended));
        }
    }
}

//! The thread on which one group waits for the disk, or a device maintains its stores. It exists only while it has recent jobs,
//! so that a device with many idle or finished groups has few threads.

use std::io;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use parking_lot::Mutex;

use crate::environment::{Job, Worker};

const IDLE_TIMEOUT: Duration = Duration::from_secs(1);
/// The timeout of a thread that has been reused. It exceeds the usual interval between a quiet group's payments.
const REUSED_IDLE_TIMEOUT: Duration = Duration::from_secs(30);

pub(crate) struct ThreadWorker {
    thread_name: &'static str,
    /// Holds a sender exactly while the thread will run what is sent.
    sender: Arc<Mutex<Option<mpsc::Sender<Job>>>>,
}

impl Worker for ThreadWorker {
    fn submit_job(&self, job: Job) -> io::Result<()> {
        let mut slot = self.sender.lock();
        let sender = slot.take().map_or_else(|| self.spawn_thread(), Ok)?;
        sender.send(job).map_err(|_| io::Error::other(format!("the thread {} panicked", self.thread_name)))?;
        *slot = Some(sender);
        Ok(())
    }
}

impl Drop for ThreadWorker {
    /// The thread ends after the jobs that it already has.
    fn drop(&mut self) {
        *self.sender.lock() = None;
    }
}

impl ThreadWorker {
    pub fn new(thread_name: &'static str) -> Self {
        Self { thread_name, sender: Arc::default() }
    }

    fn spawn_thread(&self) -> io::Result<mpsc::Sender<Job>> {
        let ((sender, receiver), slot) = (mpsc::channel::<Job>(), self.sender.clone());
        let take_last_job = move |receiver: &mpsc::Receiver<Job>| {
            let mut sender = slot.lock();
            receiver.try_recv().inspect_err(|_| *sender = None)
        };
        std::thread::Builder::new().name(self.thread_name.into()).spawn(move || {
            for timeout in [IDLE_TIMEOUT; 2].into_iter().chain(std::iter::repeat(REUSED_IDLE_TIMEOUT)) {
                let Ok(job) = receiver.recv_timeout(timeout).or_else(|_| take_last_job(&receiver)) else { break };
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
        let (worker, (sender, receiver)) = (ThreadWorker::new("test"), mpsc::channel());
        for _ in 0..2 {
            let sender = sender.clone();
            worker.submit_job(Box::new(move || sender.send(()).unwrap())).unwrap();
            receiver.recv_timeout(60 * IDLE_TIMEOUT).unwrap();
            let has_thread_ended = |_| {
                std::thread::sleep(IDLE_TIMEOUT / 10);
                Arc::strong_count(&worker.sender) == 1
            };
            assert!((0..600).any(has_thread_ended));
        }
    }

    #[test]
    fn reused_thread_outlasts_the_idle_timeout_and_ends_with_its_worker() {
        let (worker, (sender, receiver)) = (ThreadWorker::new("test"), mpsc::channel());
        let submit_job = |sender: mpsc::Sender<_>| {
            worker.submit_job(Box::new(move || sender.send(std::thread::current().id()).unwrap())).unwrap()
        };
        (0..2).for_each(|_| submit_job(sender.clone()));
        std::thread::sleep(2 * IDLE_TIMEOUT);
        submit_job(sender);
        let (slot, thread_ids) = (worker.sender.clone(), Vec::from_iter(receiver));
        assert_eq!(thread_ids, [thread_ids[0]; 3]);
        drop(worker);
        let has_thread_ended = |_| {
            std::thread::sleep(REUSED_IDLE_TIMEOUT / 300);
            Arc::strong_count(&slot) == 1
        };
        assert!((0..150).any(has_thread_ended));
    }
}

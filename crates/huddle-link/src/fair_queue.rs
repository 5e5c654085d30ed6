//! A bounded queue that serves its requesters in rotation.

use std::collections::VecDeque;

const MAX_REQUESTER_COUNT: usize = 256;

/// Items by requester. A requester's newest items replace its oldest, and never another requester's.
pub(crate) struct FairQueue<K, T> {
    queues: VecDeque<(K, VecDeque<T>)>,
    max_items_per_requester: usize,
}

impl<K: PartialEq, T> FairQueue<K, T> {
    pub fn new(max_items_per_requester: usize) -> Self {
        Self { queues: VecDeque::new(), max_items_per_requester }
    }

    pub fn is_empty(&self) -> bool {
        self.queues.is_empty()
    }

    /// Appends `item`. Returns whether that dropped an item.
    pub fn push_item(&mut self, requester: K, item: T) -> bool {
        if let Some((_, items)) = self.queues.iter_mut().find(|(key, _)| *key == requester) {
            items.push_back(item);
            return items.len() > self.max_items_per_requester && items.pop_front().is_some();
        }
        self.queues.push_back((requester, VecDeque::from([item])));
        self.queues.len() > MAX_REQUESTER_COUNT && self.queues.pop_front().is_some()
    }

    /// Takes the oldest item of the requester that has waited longest.
    pub fn pop_item(&mut self) -> Option<T> {
        let (requester, mut items) = self.queues.pop_front()?;
        let item = items.pop_front();
        if !items.is_empty() {
            self.queues.push_back((requester, items));
        }
        item
    }
}

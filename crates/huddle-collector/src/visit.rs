//! The sequence of a collector's calls to one device. The blocks come first, so that the statements show them.

use huddle_types::{BlockList, Challenge, GroupId, Hash};

use crate::{Request, Response};

/// The parts of a [`BlockList`] in one call: about 150 kB, which an interruption does not lose once it is stored.
const PARTS_PER_CALL: usize = 8;
/// A stall without a quorum orders no block. Its statement is fetched after this many calls without progress.
const MAX_IDLE_CALLS: u32 = 8;

/// What a collector has got from a device.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Report {
    /// A statement, which the caller must verify. Once it is saved, call [`crate::Collector::confirm_statement`].
    Statement {
        /// The proof file.
        file: String,
        /// The number of the collector's blocks that the device has not stored, or that the stall has not ordered.
        missing_block_count: usize,
        /// Whether the device has stored all of those blocks, which its next stall then has too.
        has_stored_blocks: bool,
    },
    /// The device's reason for refusing a call. It is not authenticated.
    Failure(String),
}

pub(crate) struct Visit {
    /// The request of the running call.
    pub request: Request,
    /// From [`Response::DeviceToken`].
    pub device_token: Option<Hash>,
    /// The last is sent first.
    unsent_parts: Vec<BlockList>,
    unstored_block_count: usize,
    /// The least sum of the stalls' unordered blocks, and the number of calls since it fell.
    progress: (usize, u32),
    /// With their unordered blocks. The last is that of `request`.
    stalls: Vec<(GroupId, usize)>,
    /// The stall of the last [`Report::Statement`].
    reported_stall: Option<GroupId>,
    saved_stalls: Vec<GroupId>,
}

impl Visit {
    pub fn new() -> Self {
        let (request, progress) = (Request::GetDeviceToken, (usize::MAX, 0));
        Self {
            request,
            device_token: None,
            unsent_parts: Vec::new(),
            unstored_block_count: 0,
            progress,
            stalls: Vec::new(),
            reported_stall: None,
            saved_stalls: Vec::new(),
        }
    }

    /// Returns whether `request` is the last one.
    pub fn is_finishing(&self) -> bool {
        matches!(self.request, Request::ConfirmSaved(_))
    }

    /// Adds the last reported statement to the saved ones, which may change `request`.
    pub fn confirm_statement(&mut self) {
        self.saved_stalls.extend(self.reported_stall.take());
        if self.is_finishing() {
            self.request = self.build_last_request();
        }
    }

    fn build_last_request(&self) -> Request {
        Request::ConfirmSaved(self.saved_stalls.clone())
    }

    /// Takes the `response` to `request`, which must not be the last one, and selects the next request.
    pub fn handle_response(&mut self, response: Response, blocks: &BlockList, challenge: Challenge) -> Option<Report> {
        if self.request == Request::GetDeviceToken {
            self.device_token = if let Response::DeviceToken(token) = response { Some(token) } else { None };
            self.request = Request::GetInventory;
            return None;
        }
        let mut report =
            if let Response::Failure(reason) = &response { Some(Report::Failure(reason.clone())) } else { None };
        match (&self.request, response) {
            (Request::GetInventory, response) => {
                let missing =
                    if let Response::Inventory(held) = response { held.select_missing(blocks) } else { blocks.clone() };
                self.unstored_block_count = missing.count_blocks();
                self.unsent_parts = missing.split_parts().into_iter().rev().collect();
                self.request = self.take_store_request();
            }
            (Request::StoreBlocks(list), Response::Done) => {
                self.unstored_block_count -= list.count_blocks();
                self.request = self.take_store_request();
            }
            (Request::StoreBlocks(_), _) => self.request = Request::ListStalls,
            (Request::ListStalls, Response::Stalls(stalls)) => {
                self.stalls = stalls.iter().map(|stall| (stall.group, stall.count_unordered_blocks(blocks))).collect();
                let count = self.stalls.iter().map(|&(_, count)| count).sum();
                self.progress =
                    if count < self.progress.0 { (count, 0) } else { (self.progress.0, self.progress.1 + 1) };
                if count == 0 || self.progress.1 == MAX_IDLE_CALLS {
                    self.request = self.get_export_request(challenge);
                }
            }
            (Request::ListStalls, _) => self.request = self.build_last_request(),
            (_, response) => {
                if let (Some((group, unordered_count)), Response::Statement(file)) = (self.stalls.pop(), response) {
                    let missing_block_count = self.unstored_block_count + unordered_count;
                    self.reported_stall = Some(group);
                    report = Some(Report::Statement {
                        file,
                        missing_block_count,
                        has_stored_blocks: self.unstored_block_count == 0,
                    });
                }
                self.request = self.get_export_request(challenge);
            }
        }
        report
    }

    fn take_store_request(&mut self) -> Request {
        let mut list = BlockList::default();
        for part in std::iter::from_fn(|| self.unsent_parts.pop()).take(PARTS_PER_CALL) {
            list.revocations.extend(part.revocations);
            list.segments.extend(part.segments);
        }
        if list.count_blocks() == 0 { Request::ListStalls } else { Request::StoreBlocks(list) }
    }

    fn get_export_request(&self, challenge: Challenge) -> Request {
        self.stalls
            .last()
            .map_or_else(|| self.build_last_request(), |&(group, _)| Request::ExportStatement(group, challenge))
    }
}

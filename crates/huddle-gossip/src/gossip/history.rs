//! The frames that this node overheard in the last seconds.

use std::collections::VecDeque;
use std::time::Duration;

use huddle_types::{Instant, PeerId};

const HISTORY_DURATION: Duration = Duration::from_secs(8);
const MAX_HISTORY_BYTES: usize = 512 * 1024;
/// Multiplies both limits once the frontier has stood still for [`STALL_TIMEOUT`]. On a flooded channel a checkpoint takes
/// longer to fetch than the normal history lasts, and is useless without the frames since.
const STALLED_HISTORY_FACTOR: u32 = 3;

pub(super) struct HeardFrame {
    pub heard_at: Instant,
    pub peer: PeerId,
    pub bytes: Box<[u8]>,
    pub is_read: bool,
}

impl HeardFrame {
    fn get_size(&self) -> usize {
        size_of::<Self>() + self.bytes.len()
    }
}

/// The latest frames, kept to be read again once a checkpoint or a roster makes them meaningful.
#[derive(Default)]
pub(super) struct FrameHistory {
    pub frames: VecDeque<HeardFrame>,
    byte_count: usize,
}

impl FrameHistory {
    pub fn push(&mut self, frame: HeardFrame, is_stalled: bool) {
        let (now, factor) = (frame.heard_at, if is_stalled { STALLED_HISTORY_FACTOR } else { 1 });
        let (max_age, max_bytes) = (HISTORY_DURATION * factor, MAX_HISTORY_BYTES * factor as usize);
        self.byte_count += frame.get_size();
        self.frames.push_back(frame);
        while let Some(oldest) =
            (self.frames).pop_front_if(|oldest| now - oldest.heard_at > max_age || self.byte_count > max_bytes)
        {
            self.byte_count -= oldest.get_size();
        }
    }

    pub fn iter_frames(&self) -> impl Iterator<Item = &[u8]> {
        self.frames.iter().map(|frame| &*frame.bytes)
    }

    pub fn get_last_heard(&self) -> Instant {
        self.frames.back().map_or(Instant::default(), |frame| frame.heard_at)
    }

    pub fn is_mostly_unread(&self) -> bool {
        let recent = self.frames.iter().rev().take(16);
        2 * recent.clone().filter(|frame| !frame.is_read).count() > recent.len()
    }

    pub fn mark_all_unread(&mut self) {
        self.frames.iter_mut().for_each(|frame| frame.is_read = false);
    }
}

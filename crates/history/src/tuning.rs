//! The sizes that shape what is written, and how it is read.

use std::time::Duration;

/// Sizes for history. Bytes are counted before compression.
#[derive(Clone, Copy, Debug)]
pub struct Tuning {
    /// The size of a block, and so the most patches that a read applies from one segment.
    pub block_bytes: usize,
    /// How many segments of one level make one of the next. At least 2.
    pub fanout: usize,
    /// The input of one step of a merge, which bounds its memory and the object that it writes.
    pub step_bytes: usize,
    /// The size of one object of an upload, and after compression of a flush.
    pub part_bytes: usize,
    /// A read of up to this many pages goes through the cache of decoded blocks. It holds little
    /// even with a block for each page from every segment.
    pub few_pages: usize,
    /// How long commits stay in young segments, which subscribers who are behind read together.
    pub youth: Duration,
    /// The least time between two passes of retention that would each drop little.
    pub trim_gap: Duration,
}

impl Default for Tuning {
    fn default() -> Self {
        Self {
            block_bytes: 32 << 10,
            fanout: 8,
            step_bytes: 64 << 20,
            part_bytes: 8 << 20,
            few_pages: 16,
            youth: Duration::from_secs(90),
            trim_gap: Duration::from_secs(10),
        }
    }
}

impl Tuning {
    /// Sizes at which a few dozen commits reach every tier and every kind of boundary.
    pub fn tiny() -> Self {
        Self {
            block_bytes: 1 << 10,
            fanout: 2,
            step_bytes: 24 << 10,
            part_bytes: 16 << 10,
            few_pages: 3,
            youth: Duration::ZERO,
            trim_gap: Duration::ZERO,
        }
    }

    /// The size of a block that is mostly read from end to end: of the log, or of an upload.
    pub(crate) fn long_block_bytes(&self) -> usize {
        4 * self.block_bytes
    }

    /// How many receipts make a block.
    pub(crate) fn block_receipts(&self) -> u64 {
        self.step_bytes.div_ceil(8 << 10) as u64
    }

    /// A flush stores a volume's commits only once if they weigh no more. A read of any of their pages
    /// then decodes them all.
    pub(crate) fn once_bytes(&self) -> usize {
        16 * self.block_bytes
    }

    /// How much of decoded rows, or of compressed uploads, one stage of a flush, a merge or a read
    /// takes in before it works them off.
    pub(crate) fn decoded_bytes(&self) -> usize {
        self.step_bytes / 8
    }
}

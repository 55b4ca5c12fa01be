//! mimalloc, behind a stack of free blocks for each thread and size.
//!
//! mimalloc hands out the free blocks of one page after another, so the next block has usually left
//! the CPU's cache, and reading its link is a miss. That was a seventh of a node's time. The block
//! that this thread freed last is still in the cache.

use std::alloc::{GlobalAlloc, Layout};
use std::{cell::Cell, ptr::null_mut};

use mimalloc::MiMalloc;

/// Larger blocks go straight to mimalloc.
const BLOCK_BYTES_MAX: usize = 8 << 10;
/// Every kept block has this alignment, and a multiple of this size.
const ALIGN: usize = 16;
const CLASSES: usize = Class::of_size(BLOCK_BYTES_MAX).index + 1;
/// A stack holds this many blocks, or this many bytes, at most. All of a thread's hold under 4 MiB.
const STACK_BLOCKS_MAX: usize = 127;
const STACK_BYTES_MAX: usize = 256 << 10;

pub struct Allocator;

/// Blocks of one size. The sizes are mimalloc's own, so rounding up to them costs no memory.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Class {
    index: usize,
    bytes: usize,
}

struct Stack {
    count: Cell<usize>,
    blocks: [Cell<*mut u8>; STACK_BLOCKS_MAX],
}

thread_local! {
    static STACKS: [Stack; CLASSES] = const { [const { Stack::new() }; CLASSES] };
}

impl Class {
    fn of(layout: Layout) -> Option<Self> {
        let is_kept = layout.size() <= BLOCK_BYTES_MAX && layout.align() <= ALIGN;
        is_kept.then(|| Self::of_size(layout.size()))
    }

    /// Up to 128 bytes the sizes are 16 apart, and then there are four to each doubling.
    const fn of_size(bytes: usize) -> Self {
        let steps = (bytes - 1) / ALIGN;
        let doublings = (steps | 4).ilog2() as usize - 2;
        let place = steps >> doublings;
        Self { index: 4 * doublings + place, bytes: ((place + 1) << doublings) * ALIGN }
    }
}

impl Stack {
    const fn new() -> Self {
        Self { count: Cell::new(0), blocks: [const { Cell::new(null_mut()) }; STACK_BLOCKS_MAX] }
    }

    fn pop(&self) -> Option<*mut u8> {
        self.count.set(self.count.get().checked_sub(1)?);
        self.blocks.get(self.count.get()).map(Cell::get)
    }

    /// `None` if it is full.
    fn push(&self, block: *mut u8, class: Class) -> Option<()> {
        let count = self.count.get();
        self.blocks.get(count).filter(|_| count * class.bytes < STACK_BYTES_MAX)?.set(block);
        self.count.set(count + 1);
        Some(())
    }
}

impl Drop for Stack {
    fn drop(&mut self) {
        while let Some(block) = self.pop() {
            // SAFETY: mimalloc made it, and nobody uses it.
            unsafe { libmimalloc_sys::mi_free(block.cast()) };
        }
    }
}

// SAFETY: every block is mimalloc's, and one whose layout has a class has that class's whole size.
// mimalloc aligns blocks of 16 bytes or more to 16, as `malloc` must.
unsafe impl GlobalAlloc for Allocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let Some(class) = Class::of(layout) else { return unsafe { MiMalloc.alloc(layout) } };
        // A thread that is ending has no stacks.
        let kept = STACKS.try_with(|all| all[class.index].pop()).ok().flatten();
        kept.unwrap_or_else(|| unsafe { libmimalloc_sys::mi_malloc(class.bytes).cast() })
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        let keep =
            |class: Class| STACKS.try_with(|all| all[class.index].push(block, class)).ok()?;
        if Class::of(layout).and_then(keep).is_none() {
            unsafe { MiMalloc.dealloc(block, layout) };
        }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        unsafe {
            if Class::of(layout).is_none() {
                return MiMalloc.alloc_zeroed(layout);
            }
            let block = self.alloc(layout);
            if !block.is_null() {
                block.write_bytes(0, layout.size());
            }
            block
        }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, bytes: usize) -> *mut u8 {
        unsafe {
            let wanted = Layout::from_size_align_unchecked(bytes, layout.align());
            match (Class::of(layout), Class::of(wanted)) {
                (None, None) => MiMalloc.realloc(block, layout, bytes),
                (old, new) if old == new => block,
                _ => {
                    let moved = self.alloc(wanted);
                    if !moved.is_null() {
                        moved.copy_from_nonoverlapping(block, bytes.min(layout.size()));
                        self.dealloc(block, layout);
                    }
                    moved
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_size_has_the_smallest_class_that_holds_it_and_mimalloc_has_that_too() {
        let mut last = Class::of_size(1);
        assert!(last == Class { index: 0, bytes: ALIGN });
        for bytes in 1..=BLOCK_BYTES_MAX {
            let class = Class::of_size(bytes);
            assert_eq!(class.index, last.index + usize::from(bytes > last.bytes));
            assert!(class.bytes >= bytes && (class.index > last.index || class == last));
            assert_eq!(unsafe { libmimalloc_sys::mi_good_size(class.bytes) }, class.bytes);
            last = class;
        }
    }

    #[test]
    fn blocks_are_aligned_zeroed_when_asked_and_keep_their_bytes_as_they_grow() {
        for (bytes, align) in [(1, 1), (8, 16), (48, 16), (100, 64), (4096, 1), (8000, 8)] {
            let layout = |bytes| Layout::from_size_align(bytes, align).unwrap();
            let holds = |block: *mut u8, byte| {
                let content = unsafe { std::slice::from_raw_parts(block, bytes) };
                block.addr().is_multiple_of(align) && content.iter().all(|it| *it == byte)
            };
            for grown in [bytes + 1, 3 * bytes, bytes] {
                unsafe {
                    let block = Allocator.alloc_zeroed(layout(bytes));
                    assert!(holds(block, 0));
                    block.write_bytes(7, bytes);
                    let block = Allocator.realloc(block, layout(bytes), grown);
                    assert!(holds(block, 7));
                    Allocator.dealloc(block, layout(grown));
                }
            }
        }
    }
}

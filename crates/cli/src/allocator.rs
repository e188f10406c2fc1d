//! The system allocator, which a simulation replaces with mimalloc.
//!
//! mimalloc's heap consists of huge pages. They save a simulation most of its TLB misses, but a single
//! one exceeds the memory target of a site. See `journal/simulator-parallelism.md`.

use libmimalloc_sys::{
    mi_any_heap_contains, mi_free, mi_malloc_aligned, mi_realloc_aligned, mi_zalloc_aligned,
};
use std::alloc::{GlobalAlloc, Layout, System};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

struct Allocator;

#[global_allocator]
static ALLOCATOR: Allocator = Allocator;
/// Never reset. Whatever passes a block to another thread also orders this flag before it.
static IS_MIMALLOC_ENABLED: AtomicBool = AtomicBool::new(false);

/// Serves all later allocations from mimalloc. Earlier blocks stay with the system allocator.
pub fn enable_huge_pages() {
    IS_MIMALLOC_ENABLED.store(true, Relaxed);
}

fn is_mimalloc_block(block: *mut u8) -> bool {
    // SAFETY: The function accepts any address and does not dereference it.
    IS_MIMALLOC_ENABLED.load(Relaxed) && unsafe { mi_any_heap_contains(block.cast()) }
}

// SAFETY: Both allocators meet the contract, and each block returns to the one that allocated it.
unsafe impl GlobalAlloc for Allocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        match IS_MIMALLOC_ENABLED.load(Relaxed) {
            true => unsafe { mi_malloc_aligned(layout.size(), layout.align()).cast() },
            false => unsafe { System.alloc(layout) },
        }
    }

    /// The system allocator leaves fresh pages untouched, which keeps them out of a site's memory.
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        match IS_MIMALLOC_ENABLED.load(Relaxed) {
            true => unsafe { mi_zalloc_aligned(layout.size(), layout.align()).cast() },
            false => unsafe { System.alloc_zeroed(layout) },
        }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        match is_mimalloc_block(block) {
            true => unsafe { mi_realloc_aligned(block.cast(), size, layout.align()).cast() },
            false => unsafe { System.realloc(block, layout, size) },
        }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        match is_mimalloc_block(block) {
            true => unsafe { mi_free(block.cast()) },
            false => unsafe { System.dealloc(block, layout) },
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn blocks_stay_with_their_allocator_across_the_switch() {
        let earlier = vec![1u8; 100];
        enable_huge_pages();
        for (mut block, expected) in [(earlier, false), (vec![1u8; 100], true)] {
            block.resize(1 << 24, 2);
            assert_eq!(is_mimalloc_block(block.as_mut_ptr()), expected);
            assert_eq!(block[99..101], [1, 2]);
        }
    }
}

//! The system allocator, which a simulation replaces with mimalloc.
//!
//! mimalloc's heap consists of huge pages. They save a simulation most of its TLB misses, but a single
//! one exceeds the memory target of a site. See `journal/simulator-parallelism.md`.

use libmimalloc_sys::{
    mi_any_heap_contains, mi_free, mi_malloc_aligned, mi_option_purge_delay, mi_option_set,
    mi_realloc_aligned, mi_zalloc_aligned,
};
use std::alloc::{GlobalAlloc, Layout, System};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

const PREFAULT_INTERVAL: Duration = Duration::from_millis(250);
/// The heap is mapped ahead by a quarter of the resident memory, and at most by this many bytes.
const MAX_PREFAULT_LENGTH: usize = 256 << 20;

struct Allocator;

#[global_allocator]
static ALLOCATOR: Allocator = Allocator;
/// Never reset. Whatever passes a block to another thread also orders this flag before it.
static IS_MIMALLOC_ENABLED: AtomicBool = AtomicBool::new(false);

/// Serves all later allocations from mimalloc. Earlier blocks stay with the system allocator.
pub fn enable_huge_pages() {
    // SAFETY: Setting an option has no precondition. -1 keeps freed pages mapped.
    unsafe { mi_option_set(mi_option_purge_delay, -1) };
    IS_MIMALLOC_ENABLED.store(true, Relaxed);
    std::thread::spawn(|| {
        loop {
            std::thread::sleep(PREFAULT_INTERVAL);
            #[cfg(target_os = "linux")]
            prefault_heap();
        }
    });
}

/// Maps the pages into which the heap grows next. In a virtual machine the first write to a huge page
/// can take 30 ms, during which every thread of a simulation would wait for the writer.
#[cfg(target_os = "linux")]
fn prefault_heap() {
    // SAFETY: All zeros is a valid `rusage`. `MADV_POPULATE_WRITE` changes no byte of the range, whoever
    // owns it by then, and a failure only leaves the pages unmapped.
    unsafe {
        let mut usage: libc::rusage = std::mem::zeroed();
        libc::getrusage(libc::RUSAGE_SELF, &mut usage);
        let length = (usage.ru_maxrss as usize * 1024 / 4).min(MAX_PREFAULT_LENGTH);
        let block = mi_malloc_aligned(length, libc::sysconf(libc::_SC_PAGESIZE) as usize);
        mi_free(block);
        libc::madvise(block, length, libc::MADV_POPULATE_WRITE);
    }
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

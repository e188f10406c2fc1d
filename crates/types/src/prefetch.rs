//! Cache prefetching. A node wakes with cold caches, and misses that it announces together overlap.

const CACHE_LINE_LENGTH: usize = 64;

/// Starts loading the bytes of `value` for writing, without following its pointers. Only x86-64 does so.
#[inline]
pub fn prefetch<T: ?Sized>(value: &T) {
    prefetch_range(std::ptr::from_ref(value).cast(), size_of_val(value));
}

/// Like [`prefetch`]. The range need not be valid memory.
#[inline]
pub fn prefetch_range(start: *const u8, length: usize) {
    let first_line = start.addr() & !(CACHE_LINE_LENGTH - 1);
    for address in (first_line..start.addr() + length).step_by(CACHE_LINE_LENGTH) {
        // SAFETY: The instruction is a hint that changes no state and faults on no address.
        #[cfg(target_arch = "x86_64")]
        unsafe {
            std::arch::asm!("prefetchw [{}]", in(reg) address, options(nostack, preserves_flags, readonly));
        }
        #[cfg(not(target_arch = "x86_64"))]
        let _ = address;
    }
}

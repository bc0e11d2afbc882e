//! Loads state into the CPU cache ahead of its use.
//!
//! A busy worker's sends evict the state of a link before its next turn, so every first access is a cache miss.

use prefetch_index::prefetch_index;

const CACHE_LINE_LENGTH: usize = 64;

/// Requests all cache lines of `value` at once, which takes little longer than a miss on one of them. It does not wait.
#[inline]
pub fn prefetch_value<T>(value: &T) {
    // The library takes an address as an index into a slice, and checks no bounds.
    let base: &[u8] = &[];
    let start = std::ptr::from_ref(value).addr();
    for address in (start - start % CACHE_LINE_LENGTH..start + size_of::<T>()).step_by(CACHE_LINE_LENGTH) {
        prefetch_index(base, address.wrapping_sub(base.as_ptr().addr()));
    }
}

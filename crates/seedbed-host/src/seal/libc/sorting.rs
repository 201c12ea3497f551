//! C's `qsort`. The library's own asks the kernel how much memory there is, and some releases of it change the order
//! of equal elements. This one is stable, as most releases are.

use std::ffi::{c_int, c_void};
use std::slice;

use super::interpose::interpose;

type Element = *const c_void;

/// # Safety
/// `start` must point to `count` elements of `size` bytes.
unsafe fn sort(start: *mut u8, count: usize, size: usize, compare: impl Fn(Element, Element) -> c_int) {
    if count < 2 {
        return;
    }
    let mut order: Vec<_> = (0..count).map(|index| start.wrapping_add(index * size)).collect();
    order.sort_by(|one, other| compare(one.cast(), other.cast()).cmp(&0));
    // SAFETY: the caller's promise.
    unsafe {
        let sorted = order.into_iter().flat_map(|element| slice::from_raw_parts(element, size)).copied();
        start.copy_from_nonoverlapping(Vec::from_iter(sorted).as_ptr(), count * size);
    }
}

interpose! {
    fn qsort(start: *mut u8, count: usize, size: usize, compare: extern "C" fn(Element, Element) -> c_int) -> () {
        sort(start, count, size, |one, other| compare(one, other));
    }

    fn qsort_r(
        start: *mut u8, count: usize, size: usize, compare: extern "C" fn(Element, Element, usize) -> c_int, extra: usize
    ) -> () {
        sort(start, count, size, |one, other| compare(one, other, extra));
    }
}

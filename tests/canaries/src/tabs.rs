//! One panic behind each number of tabs, in code that the caller's crate instantiates.

/// Panics behind 1.
#[rustfmt::skip]
#[inline(never)]
pub fn one<T>(first: Option<T>, it: u8) {
	first.map(|_| it).unwrap();
}

/// Panics behind 2.
#[rustfmt::skip]
#[inline(never)]
pub fn two<T>(first: Option<T>, it: u8) {
		first.map(|_| it).unwrap();
}

/// Panics behind 3.
#[rustfmt::skip]
#[inline(never)]
pub fn three<T>(first: Option<T>, it: u8) {
			first.map(|_| it).unwrap();
}

/// Panics behind 4.
#[rustfmt::skip]
#[inline(never)]
pub fn four<T>(first: Option<T>, it: u8) {
				first.map(|_| it).unwrap();
}

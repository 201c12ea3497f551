//! Answers about the executable that one attempt leaves for the next.
//!
//! Reading debug information takes far longer than a short attempt, and shrinking a panic asks the same question in each.
//! An answer depends on the executable alone, so no attempt can tell whether it was remembered.
//!
//! Invariant: the page is mapped before the first fork, and a server runs one attempt at a time.

use std::cell::OnceCell;
use std::sync::atomic::{AtomicU8, AtomicUsize, Ordering};
use std::{io, ptr};

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::seal::state::seal_state;

/// Pairs of an encoded question and its answer. `used` is written last, so a killed attempt leaves no half of one.
struct Page {
    used: AtomicUsize,
    bytes: [AtomicU8; 1 << 16],
}

seal_state! {
    static PAGE: OnceCell<&'static Page> = OnceCell::new();
}

/// Maps the page that the server shares with its attempts.
pub(crate) fn map() -> io::Result<()> {
    // SAFETY: zeros are an empty page.
    _ = PAGE.set(unsafe { map_shared() }?);
    Ok(())
}

/// A value that this process shares with its forks.
///
/// # Safety
/// Zeros must be a valid one.
pub(crate) unsafe fn map_shared<T>() -> io::Result<&'static T> {
    let (protection, flags) = (libc::PROT_READ | libc::PROT_WRITE, libc::MAP_SHARED | libc::MAP_ANONYMOUS);
    // SAFETY: this replaces no mapping.
    let start = unsafe { libc::mmap(ptr::null_mut(), size_of::<T>(), protection, flags, -1, 0) };
    // SAFETY: the caller's promise, and it is never unmapped.
    if start == libc::MAP_FAILED { Err(io::Error::last_os_error()) } else { Ok(unsafe { &*start.cast() }) }
}

/// The answer that an earlier attempt found to `question`, or else that of `find`.
pub(crate) fn remembered<T: Serialize + DeserializeOwned>(
    question: impl Serialize,
    find: impl FnOnce() -> T,
) -> T {
    let page = PAGE.get().expect("the server has mapped it");
    let (used, free) = page.bytes.split_at(page.used.load(Ordering::Acquire));
    let (question, used) =
        (encode(&question), Vec::from_iter(used.iter().map(|it| it.load(Ordering::Relaxed))));
    let mut rest = &used[..];
    while let Ok(((asked, answer), after)) = postcard::take_from_bytes::<(&[u8], &[u8])>(rest) {
        if asked == question {
            return postcard::from_bytes(answer).expect("a question has one type of answer");
        }
        rest = after;
    }
    let answer = find();
    let pair = encode(&(question, encode(&answer)));
    if pair.len() <= free.len() {
        free.iter().zip(&pair).for_each(|(place, &byte)| place.store(byte, Ordering::Relaxed));
        page.used.fetch_add(pair.len(), Ordering::Release);
    }
    answer
}

fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("plain data can be encoded")
}

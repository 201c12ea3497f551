//! Buffers that outlive the datagram that they are used for, so that handling one allocates nothing.

use std::cell::Cell;
use std::ops::{Deref, DerefMut};

/// What a buffer is for. Each purpose has its own.
#[derive(Clone, Copy)]
pub enum Purpose {
    Header,
    Message,
    Distances,
    Datagram,
}

thread_local! {
    static SPARE: [Cell<Vec<u8>>; 4] = const { [const { Cell::new(Vec::new()) }; _] };
}

/// A borrowed buffer, which goes back when it is dropped.
pub struct Scratch(Vec<u8>, Purpose);

impl Scratch {
    /// An empty buffer. It is a new one if the thread's is in use.
    #[inline(always)]
    pub fn take(purpose: Purpose) -> Self {
        let mut bytes = SPARE.with(|spare| spare[purpose as usize].take());
        bytes.clear();
        Scratch(bytes, purpose)
    }
}

impl Drop for Scratch {
    #[inline(always)]
    fn drop(&mut self) {
        SPARE.with(|spare| spare[self.1 as usize].set(std::mem::take(&mut self.0)));
    }
}

impl Deref for Scratch {
    type Target = Vec<u8>;

    fn deref(&self) -> &Vec<u8> {
        &self.0
    }
}

impl DerefMut for Scratch {
    fn deref_mut(&mut self) -> &mut Vec<u8> {
        &mut self.0
    }
}

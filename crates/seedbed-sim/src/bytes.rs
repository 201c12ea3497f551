//! Many short byte strings in one buffer, so that storing one seldom allocates.

use serde::{Deserialize, Serialize};

/// Where a byte string lies in its [`Bytes`].
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Span {
    start: usize,
    end: usize,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Bytes {
    buffer: Vec<u8>,
    /// How many bytes have been forgotten from the buffer's start. Spans count them too.
    forgotten: usize,
}

impl Default for Bytes {
    fn default() -> Self {
        Self { buffer: Vec::with_capacity(8192), forgotten: 0 }
    }
}

impl Bytes {
    #[inline]
    pub fn store(&mut self, bytes: &[u8]) -> Span {
        self.store_with(|stored| stored.extend_from_slice(bytes))
    }

    /// Stores whatever `append` adds to the buffer.
    #[inline]
    pub fn store_with(&mut self, append: impl FnOnce(&mut Vec<u8>)) -> Span {
        let start = self.end();
        append(&mut self.buffer);
        Span { start, end: self.end() }
    }

    #[inline]
    pub fn get(&self, span: Span) -> &[u8] {
        &self.buffer[span.start - self.forgotten..span.end - self.forgotten]
    }

    pub fn text(&self, span: Span) -> &str {
        str::from_utf8(self.get(span)).expect("names are stored from strings")
    }

    /// Where the next byte string will start.
    #[inline]
    pub fn end(&self) -> usize {
        self.forgotten + self.buffer.len()
    }

    /// Frees the byte strings before `end`, which [`end`](Self::end) once gave. Later spans stay valid.
    pub fn forget_before(&mut self, end: usize) {
        self.buffer.drain(..end - self.forgotten);
        self.forgotten = end;
    }

    #[inline]
    pub fn clear(&mut self) {
        self.buffer.clear();
    }
}

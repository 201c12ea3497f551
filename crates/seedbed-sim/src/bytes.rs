//! Many short byte strings in one buffer, so that storing one seldom allocates.

use serde::{Deserialize, Serialize};

/// Where a byte string lies in its [`Bytes`].
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Span {
    start: usize,
    end: usize,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Bytes(Vec<u8>);

impl Default for Bytes {
    fn default() -> Self {
        Self(Vec::with_capacity(8192))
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
        let start = self.0.len();
        append(&mut self.0);
        Span { start, end: self.0.len() }
    }

    #[inline]
    pub fn get(&self, span: Span) -> &[u8] {
        &self.0[span.start..span.end]
    }

    pub fn text(&self, span: Span) -> &str {
        str::from_utf8(self.get(span)).expect("names are stored from strings")
    }

    #[inline]
    pub fn clear(&mut self) {
        self.0.clear();
    }
}

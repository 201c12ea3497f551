//! Cutting long text short.

/// Cuts a failure's text, which may quote a value of any size, and says so.
pub(crate) fn clipped(text: &str) -> String {
    clipped_to(text, 8 << 10)
}

/// The same, to about this many bytes.
pub(crate) fn clipped_to(text: &str, bytes: usize) -> String {
    match text.split_at(text.floor_char_boundary(bytes)) {
        (whole, "") => whole.into(),
        (start, rest) => format!("{start}... and {} bytes more", rest.len()),
    }
}

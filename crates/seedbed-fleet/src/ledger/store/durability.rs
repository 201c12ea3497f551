//! Whether writes are synced.

/// When a batch reaches the disk.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Durability {
    /// Before the write returns, and before any view shows it.
    Synced,
    /// By the next [`Database::sync`].
    Later,
}

//! The error that every layer of the ledger's storage reports.

/// Why stored data could not be read or written.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StoreError {
    /// What the disk returned is not what was written.
    #[error("damaged data: {0}")]
    Damaged(String),
    /// The operation failed, but what is on the disk may be sound.
    #[error("{0}")]
    Failed(String),
    /// The data is not this coordinator's to use, and trying again will not help.
    #[error("{0}")]
    Unusable(String),
}

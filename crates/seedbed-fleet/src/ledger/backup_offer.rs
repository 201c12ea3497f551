//! What a coordinator says of a backup before it sends it.

/// A coordinator's first message to a caller that wants a backup. The pages follow `Ok`.
pub(super) type BackupOffer = Result<(), String>;

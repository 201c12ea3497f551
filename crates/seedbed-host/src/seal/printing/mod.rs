//! What sealed code prints and logs.

pub(crate) mod log_text;
pub(crate) mod logging;
pub(crate) mod output;
pub(super) mod stderr;

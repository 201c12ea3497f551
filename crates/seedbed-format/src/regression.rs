//! What a suite's report says of a kept regression.

use serde::{Deserialize, Serialize};

use crate::clip::clipped_to;

/// A kept regression that did not pass.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FaultyRegression {
    /// The name of its file.
    pub name: String,
    /// Whether it failed. Otherwise it could not tell.
    pub has_failed: bool,
    /// The end of a sentence that begins with its name.
    pub what: String,
    /// A command or advice.
    pub next_step: String,
}

impl FaultyRegression {
    /// As many of `all` as a sweep stores, with long texts cut. Those that failed come first, so its status is that of them all.
    pub fn stored(all: &[Self]) -> Vec<Self> {
        const STORED_MAX: usize = 20;
        const BYTES_MAX: usize = 1 << 10;
        let (failed, stale): (Vec<_>, _) = all.iter().partition(|it| it.has_failed);
        let clip = |it: &Self| Self {
            what: clipped_to(&it.what, BYTES_MAX),
            next_step: clipped_to(&it.next_step, BYTES_MAX),
            ..it.clone()
        };
        failed.into_iter().chain(stale).take(STORED_MAX).map(clip).collect()
    }
}

//! The endings of the short attempts that one shrink has made.
//!
//! The shrinker's passes often arrive at a candidate that has been tried already, and the cost of a short attempt is
//! mostly that of starting it. The shrinker cannot tell a remembered ending from a fresh one, so its result is the same.

use std::collections::HashMap;

use seedbed_format::encoding::tagged;
use seedbed_format::{Attempt, Digest, Ending};

/// An attempt with more decisions or events than this is not remembered, which bounds the memory that this takes.
const SHORT: usize = 1000;

#[derive(Default)]
pub(crate) struct EndingCache(HashMap<Digest, Ending>);

impl EndingCache {
    /// The ending that `attempt` had before, or else the one that `execute` gives.
    pub(crate) fn get_or_execute<E>(
        &mut self,
        attempt: &Attempt,
        execute: impl FnOnce() -> Result<Ending, E>,
    ) -> Result<Ending, E> {
        if attempt.choices.schedule().is_none_or(|schedule| schedule.decisions.len() > SHORT) {
            return execute();
        }
        let key = Digest::of(&tagged::encode(attempt));
        if let Some(known) = self.0.get(&key) {
            return Ok(known.clone());
        }
        let ending = execute()?;
        if ending.events <= SHORT as u64 {
            self.0.insert(key, ending.clone());
        }
        Ok(ending)
    }
}

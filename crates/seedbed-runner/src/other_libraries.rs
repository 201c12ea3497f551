//! An executable that loads other shared libraries of its machine is another build, although it has the same digest.
//!
//! Most updates of a library change no log, and a stored failure should outlive them. So the libraries are blamed only once a log
//! differs. Those of the C runtime never are, since the seal is meant to hide their release.

use seedbed_format::Trace;

use crate::error::Error;
use crate::runner::Runner;

impl Runner {
    /// Why a log may differ from the trace's although its nodes are deterministic, if there is such a reason.
    pub(crate) fn other_libraries(&self, trace: &Trace) -> Option<String> {
        let (name, was) =
            trace.libraries.iter().find(|&(name, was)| self.libraries().get(name) != Some(was))?;
        let is = self.libraries().get(name).map_or("is not loaded".into(), |it| format!("is {it:.8}"));
        Some(format!(
            "the event log differs, but this is another build: its shared library {name} was {was:.8}, and here it {is}; \
             use that release of the library, or run the seed anew"
        ))
    }

    /// Does `work` on a trace. If it finds another log, as `differs` tells, the error may be `blame` of other libraries.
    pub(crate) fn unless_libraries_differ<T>(
        &mut self,
        trace: &Trace,
        blame: fn(String) -> Error,
        differs: fn(&T) -> bool,
        work: impl FnOnce(&mut Self) -> Result<T, Error>,
    ) -> Result<T, Error> {
        let Some(why) = self.other_libraries(trace) else { return work(self) };
        let result = work(self);
        // It would raise an alarm.
        self.other_log = None;
        match result {
            Ok(found) if differs(&found) => Err(blame(why)),
            Err(Error::LogMismatch { .. }) => Err(blame(why)),
            result => result,
        }
    }
}

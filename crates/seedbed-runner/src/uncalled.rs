//! Noticing a function that was declared to be shared, and is not.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use seedbed_format::protocol::SharedFunction;

/// The shared functions whose hooks no attempt has called so far, and those that some attempt could not share. Its clones
/// see the same lists.
#[derive(Clone, Debug, Default)]
pub struct Uncalled(Arc<Mutex<Functions>>);

#[derive(Debug, Default)]
struct Functions {
    uncalled: Option<Vec<String>>,
    /// Each comes with the reason.
    unshared: BTreeMap<String, String>,
}

impl Uncalled {
    /// Takes the functions that one more attempt did not call, and those that it stopped sharing.
    pub(crate) fn record(&self, mut names: Vec<String>, unshared: Vec<SharedFunction>) {
        let mut known = self.0.lock().expect("nothing panics under the lock");
        names.retain(|name| known.uncalled.as_ref().is_none_or(|known| known.contains(name)));
        known.uncalled = Some(names);
        known.unshared.extend(unshared.into_iter().filter_map(|each| Some((each.name, each.problem?))));
    }

    /// A line for the user about each function.
    pub fn warnings(&self) -> Vec<String> {
        let uncalled = |name| {
            format!(
                "warning: `{name}` is shared, but no call reached its hook. If the nodes do use it, it was inlined, or it \
                 is generic and they call another copy."
            )
        };
        let unshared = |(name, why)| format!("warning: `{name}` was not shared in some runs, because {why}.");
        let known = self.0.lock().expect("nothing panics under the lock");
        known.uncalled.iter().flatten().map(uncalled).chain(known.unshared.iter().map(unshared)).collect()
    }
}

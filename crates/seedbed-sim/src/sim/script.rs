//! Recording what a scenario asks of the simulator, by which a later build shows that it is the same test.
//!
//! Every method that acts on the world, lets time pass or adds a check notes itself. Kept regressions hold digests of
//! these notes, so other words make them stale.

use seedbed_format::{Script, ScriptCall, VirtualTime};

use super::handle::Sim;
use crate::Launch;

/// Notes a call, in the words of a `format!` that is evaluated only if the attempt is logged.
macro_rules! note {
    ($sim:expr, at $moment:expr, $($words:tt)+) => { $sim.note_call(Some($moment), || format!($($words)+)) };
    ($sim:expr, $($words:tt)+) => { $sim.note_call(None, || format!($($words)+)) };
}

impl<L: Launch> Sim<L> {
    /// Notes the hashes of the scenario's source, and of its items in libraries. The scenario's attribute calls it.
    #[doc(hidden)]
    pub fn note_source(&mut self, own: u64, items: &[(&str, u64)]) {
        self.note_part(|| (Script::OWN_PART.into(), own));
        for &(name, hash) in items {
            self.note_part(|| (format!("`{name}`, which only its scenario uses,"), hash));
        }
        self.note_type::<L>(&"its nodes");
    }

    /// Notes the type of some nodes, which an import or a parameter may choose.
    pub(crate) fn note_type<M>(&mut self, nodes: &dyn std::fmt::Display) {
        let hash = || twox_hash::XxHash3_64::oneshot(std::any::type_name::<M>().as_bytes());
        self.note_part(|| (format!("the type of {nodes}"), hash()));
    }

    fn note_part(&mut self, part: impl FnOnce() -> (String, u64)) {
        if self.entries.is_some() {
            self.inside(|sim| sim.script.parts.extend([part()]));
        }
    }

    #[inline]
    pub(crate) fn note_call(&mut self, moment: Option<VirtualTime>, text: impl FnOnce() -> String) {
        // The simulator's own calls are made on its own heap.
        if self.entries.is_none() || !self.uses_scenarios_heap || self.proceed().is_err() {
            return;
        }
        if self.script.count < self.calls_noted {
            let moment = moment.map_or([0; 2], |it| [it.0, it.0.saturating_sub(self.now().0)]);
            self.inside(|sim| sim.script.push(ScriptCall { text: text(), moment }));
        }
    }
}

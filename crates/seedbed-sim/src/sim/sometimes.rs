//! Things that must be true in at least one run.
//!
//! A name that no run reaches is known only if the scenario's attribute has it. So runs check that declaration: once a
//! literal name has been reached it must be declared, and it cannot go silent later.

use super::handle::Sim;
use crate::Launch;
use seedbed_format::Coverage;

/// What the attribute demands if the code has a `sometimes` whose name it cannot read. Any undeclared name meets it.
#[doc(hidden)]
pub const COMPUTED_SOMETIMES: &str = "any `sometimes` with a computed name";
/// The same for an `after_each`.
#[doc(hidden)]
pub const COMPUTED_TRIGGER: &str = "any `after_each` with a computed name";

impl<L: Launch> Sim<L> {
    /// Notes something that must be true in at least one run of a test or sweep.
    ///
    /// # Panics
    /// If the run has over 50,000 different names, which no verdict could hold.
    #[track_caller]
    pub fn sometimes(&mut self, name: &str, holds: bool) {
        self.sometimes.any = true;
        if (self.sometimes.is_literal)(name) {
            self.sometimes.literals.insert(name.into());
        }
        self.meet_if_undeclared(name, COMPUTED_SOMETIMES);
        *self.coverage.sometimes.entry(name.into()).or_default() |= holds;
        let limit = Coverage::SOMETIMES_MAX;
        assert!(
            self.coverage.sometimes.len() <= limit,
            "a run may have at most {limit} different `sometimes`"
        );
    }

    /// Meets the demand for a `computed` name, if the scenario has it, and this name is new to the run.
    pub(super) fn meet_if_undeclared(&mut self, name: &str, computed: &str) {
        if !self.coverage.sometimes.contains_key(name)
            && let Some(is_met) = self.coverage.sometimes.get_mut(computed)
        {
            *is_met = true;
        }
    }

    /// Notes the names that the scenario has, whether or not this run reaches them.
    pub(crate) fn declare_sometimes(
        &mut self,
        demanded: &[&str],
        waived: &[&str],
        is_literal: fn(&str) -> bool,
    ) {
        self.sometimes.is_literal = is_literal;
        let demanded = demanded.iter().filter(|name| !waived.contains(name));
        self.coverage.sometimes.extend(demanded.map(|&name| (name.into(), false)));
    }

    /// Says which edit the attribute needs, if the run has reached names that it lacks.
    pub(crate) fn undeclared_sometimes(&self, declared: &[&str], scenario: &str) -> Option<String> {
        let names =
            Vec::from_iter(self.sometimes.literals.iter().filter(|name| !declared.contains(&name.as_str())));
        (!names.is_empty()).then(|| {
            format!(
                "`{scenario}` reaches a `sometimes` that its attribute cannot see, so nothing would notice if no run \
                 reached it any more. Add `sometimes = {names:?}` to the attribute"
            )
        })
    }
}

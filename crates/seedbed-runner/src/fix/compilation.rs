//! Whether a build was compiled as the failure's was. With other features, assertions, flags or optimisation, a bug may be only out of sight.
//!
//! Two things can show it. The builds may have seen the same features in all their crates, as they were compiled. Or cargo
//! may have been asked for the same, and what that comes to is then part of the code. Nothing else does.

use seedbed_format::protocol::BuildOrigin;
use seedbed_format::{Artifact, CompilerFlags, Recipe, Trace};

use super::stale::Staleness;
use crate::build::Build;
use crate::cargo::Package;
use crate::error::Error;
use crate::runner::Runner;

impl Build {
    /// A clause that says why this may be another kind of build than a failure's, and than each that a user has accepted.
    /// `origin` is that of one of its scenarios.
    pub fn departure_from(&self, trace: &Trace, origin: &BuildOrigin) -> Option<String> {
        let (flags, recipes) = (self.flags(origin), self.recipe(origin).zip(trace.recipe.as_ref()));
        if recipes.as_ref().is_some_and(|(is, was)| is.profile != was.profile) {
            return Some("its build had another profile".into());
        }
        let recipes = recipes.filter(|(is, was)| is_unambiguous(is, origin) && is_unambiguous(was, origin));
        let is_same_request = recipes.as_ref().map(|(is, was)| is_same_request(is, was, origin));
        let other_kind = |old: &CompilerFlags, is_accepted: bool| match is_same_request {
            Some(true) => flags.without_features().departure_from(&old.without_features()),
            _ if flags.knows_dependencies() && old.knows_dependencies() => flags.departure_from(old),
            Some(false) => Some("its build was compiled with other features or packages".into()),
            None if self.digest() == trace.build || (is_accepted && flags == *old) => {
                flags.departure_from(old)
            }
            None if trace.recipe.is_none() && !old.knows_dependencies() => {
                Some("its file does not say which features its build had".into())
            }
            None => Some("it is not known which features this build has, beside the failure's".into()),
        };
        let needs_blocks = trace.artifact().is_some_and(Artifact::needs_blocks);
        let departure = |old: &CompilerFlags, is_accepted: bool| {
            let lost = lost_blocks(&flags, old, is_accepted).filter(|_| needs_blocks);
            lost.or_else(|| other_kind(old, is_accepted))
        };
        let accepted = trace.artifact().and_then(|it| it.acceptance.as_ref());
        let is_accepted = accepted.iter().flat_map(|it| &it.flags).any(|old| departure(old, true).is_none());
        // Release 0.4.0 stored a user's word without any build.
        let is_on_word_alone = trace.recipe.is_none() && accepted.is_some_and(|it| it.flags.is_empty());
        departure(&trace.flags, false).filter(|_| !is_accepted && !is_on_word_alone)
    }
}

fn is_unambiguous(recipe: &Recipe, origin: &BuildOrigin) -> bool {
    recipe.features.is_empty()
        || recipe.packages.is_none()
        || Package::find(origin.package.as_deref()).ok().is_none_or(|own| own.takes_features_alike_anywhere())
}

/// Where threads can no longer be preempted between basic blocks. Release 0.4.0 did not store the list.
fn lost_blocks(flags: &CompilerFlags, old: &CompilerFlags, is_accepted: bool) -> Option<String> {
    let (is, was) = (flags.preempt_in(), old.preempt_in());
    match was.difference(&is).next() {
        Some(name) => Some(format!("its build had `{name}` in `preempt-in`, and this one has not")),
        None => {
            (is.is_empty() && !is_accepted).then(|| "it needs `preempt-in`, which this build lacks".into())
        }
    }
}

fn is_same_request(one: &Recipe, other: &Recipe, origin: &BuildOrigin) -> bool {
    let is_own_twice = |own: Package| own.is_all_that_is_chosen(one) && own.is_all_that_is_chosen(other);
    one.features == other.features
        && (one.packages == other.packages
            || Package::find(origin.package.as_deref()).is_ok_and(is_own_twice))
}

impl Runner {
    /// Why a pass of this build shows nothing about a failure's.
    pub(super) fn doubt_about_build(&self, trace: &Trace) -> Result<Option<Staleness>, Error> {
        let origin = &self.scenario(&trace.run.scenario)?.origin;
        Ok(self.build.departure_from(trace, origin).map(Staleness::OtherBuild))
    }
}

#[test]
fn blocks_are_lost_with_any_package_and_not_by_adding_one() {
    let flags = |names: &str| names.split_whitespace().map(|name| format!("preempt-in {name}")).collect();
    for (old, new, is_accepted, is_lost) in [
        ("a", "a", false, false),
        ("a", "a b", false, false),
        ("a b", "b", false, true),
        ("a", "", true, true),
        ("", "a", false, false),
        ("", "", false, true),
        ("", "", true, false),
    ] {
        assert_eq!(lost_blocks(&flags(new), &flags(old), is_accepted).is_some(), is_lost, "{old}; {new}");
    }
}

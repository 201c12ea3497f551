//! Following the name of a `sometimes` through constants, variables and the arguments of helpers.

use std::collections::BTreeSet;

use super::items::{Crate, Helper, Kind};
use crate::sometimes::{Call, Conditions, Form, Scan, Value};

/// Through how many items a name is followed.
const DEPTH_MAX: u32 = 4;

/// What some run must meet.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Demand {
    /// Some `sometimes` whose name only a run can tell.
    ComputedSometimes,
    /// The same for an `after_each`.
    ComputedTrigger,
    Named(String),
}

/// A piece of code and its module, for a scenario that has these of the crate's types.
#[derive(Clone, Copy)]
pub(super) struct Site<'a> {
    pub scan: &'a Scan,
    pub module: &'a [String],
    pub types: &'a BTreeSet<String>,
}

impl Crate {
    /// Each check that the code asks for.
    pub(super) fn check_names(&self, site: Site<'_>) -> Vec<(Demand, Conditions)> {
        let plain = |name: Option<_>| name.map_or(Demand::ComputedSometimes, Demand::Named);
        let trigger = |name: Option<_>| {
            name.map_or(Demand::ComputedTrigger, |name| Demand::Named(format!("the trigger of `{name}`")))
        };
        let triggers =
            self.names_given_to("after_each", site).into_iter().map(|(name, own)| (trigger(name), own));
        let others = self.names_given_to("sometimes", site).into_iter().map(|(name, own)| (plain(name), own));
        others.chain(triggers).collect()
    }

    fn names_given_to(&self, method: &str, site: Site<'_>) -> Vec<(Option<String>, Conditions)> {
        let Scan { calls, mentions, .. } = site.scan;
        let names = calls
            .iter()
            .flat_map(|call| self.names_given(method, call, site, 0).into_iter().map(move |it| (it, call)));
        // Whoever calls this code names the others.
        let own = names.filter(|(name, _)| !is_given(name, site.scan));
        // A helper that is passed on is called with names that cannot be read here.
        let passed_on = mentions.iter().filter(|(name, form, _)| {
            let takes_names = |helper: &&Helper| !self.names_taken(method, helper, site, 0).is_empty();
            calls.iter().all(|call| call.name != *name)
                && self.meanings(name, form, site.module, site.types).iter().any(takes_names)
        });
        let own = own.map(|(name, call)| (self.text_of(name, site, 0), call.conditions.clone()));
        own.chain(passed_on.map(|(.., conditions)| (None, conditions.clone()))).collect()
    }

    /// The arguments that become the names of checks.
    fn names_given<'a>(&self, method: &str, call: &'a Call, site: Site<'_>, depth: u32) -> Vec<&'a Value> {
        if call.name == method || depth == DEPTH_MAX {
            return Vec::from_iter(call.check_name(method));
        }
        let helpers = self.meanings(&call.name, &call.form, site.module, site.types).into_iter();
        let mut places = helpers.map(|helper| self.names_taken(method, helper, site, depth));
        let argument = |place| {
            // Counting from the end leaves out a receiver. A macro's pattern is not read, so it must be given one text.
            let texts =
                Vec::from_iter(call.arguments.iter().filter(|it| self.text_of(it, site, 0).is_some()));
            match (place, &texts[..]) {
                (Some(from_end), _) => call.arguments.iter().rev().nth(from_end),
                (None, [only]) => Some(*only),
                (None, _) => Some(&Value::Computed),
            }
        };
        let given = |places: BTreeSet<_>| Some(Vec::from_iter(places.into_iter().filter_map(argument)));
        places.find_map(|places| given(places).filter(|it| !it.is_empty())).unwrap_or_default()
    }

    /// The [parameters](parameter) that a helper makes the names of checks. `None` stands for any of a macro's.
    fn names_taken(
        &self,
        method: &str,
        helper: &Helper,
        site: Site<'_>,
        depth: u32,
    ) -> BTreeSet<Option<usize>> {
        let (scan, module) =
            (&helper.scan, if helper.kind == Kind::Macro { site.module } else { &helper.module });
        let calls = scan.calls.iter().filter(|call| call.arguments.iter().any(|it| is_given(it, scan)));
        let names =
            calls.flat_map(|call| self.names_given(method, call, Site { scan, module, ..site }, depth + 1));
        names.filter(|name| is_given(name, scan)).map(|name| parameter(name, scan)).collect()
    }

    /// The text of a value, if it can have only one.
    fn text_of(&self, value: &Value, site: Site<'_>, depth: u32) -> Option<String> {
        let (name, form) = match value {
            Value::Text(text) => return Some(text.clone()),
            Value::Name(name, form) if depth < DEPTH_MAX && parameter(value, site.scan).is_none() => {
                (name, form)
            }
            _ => return None,
        };
        let local = site.scan.definitions.iter().filter(|(own, _)| own == name && *form == Form::Bare);
        let mut texts = BTreeSet::from_iter(local.map(|(_, value)| self.text_of(value, site, depth + 1)));
        if texts.is_empty() {
            let items = self.meanings(name, form, site.module, site.types).into_iter();
            let sites = items.map(|it| Site { scan: &it.scan, module: &it.module, ..site });
            let others = sites.filter(|it| !std::ptr::eq(it.scan, site.scan));
            texts.extend(others.map(|it| self.text_of(&it.scan.value, it, depth + 1)));
        }
        texts.pop_first().flatten().filter(|_| texts.is_empty())
    }
}

/// Whether the value comes from the code's caller.
fn is_given(value: &Value, scan: &Scan) -> bool {
    *value == Value::OfMacro || parameter(value, scan).is_some()
}

/// Which parameter of the code the value is, counting from the last.
fn parameter(value: &Value, scan: &Scan) -> Option<usize> {
    let Value::Name(name, Form::Bare) = value else { return None };
    let is_hidden = scan.definitions.iter().any(|(own, _)| own == name);
    scan.parameters.iter().rev().position(|it| it == name).filter(|_| !is_hidden)
}

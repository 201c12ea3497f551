//! Following the name of a `sometimes` through constants, variables and the arguments of helpers.

use std::collections::{BTreeMap, BTreeSet};

use super::items::{Crate, Helper, Kind};
use crate::sometimes::{Call, Conditions, Form, Scan, Value};

/// Through how many items the text of a name is followed.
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
        let mut search =
            Search { all: self, method, places: BTreeMap::new(), visited: BTreeSet::new(), has_grown: false };
        // A helper that calls itself may take more names in each pass.
        loop {
            let names = search.names_in(site);
            if !std::mem::take(&mut search.has_grown) {
                return names;
            }
            search.visited.clear();
        }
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

/// The [parameters](parameter) that a helper makes the names of checks. `None` stands for any of a macro's.
type Places = BTreeSet<Option<usize>>;

/// A helper, and the module in which its names have their meanings.
type Key<'a> = (*const Helper, &'a [String]);

/// A search for the names that one method is given.
struct Search<'a> {
    all: &'a Crate,
    method: &'a str,
    places: BTreeMap<Key<'a>, Places>,
    /// The helpers that this pass has come to, and whether it has found a new place.
    visited: BTreeSet<Key<'a>>,
    has_grown: bool,
}

impl<'a> Search<'a> {
    /// Whoever calls some code names the checks that take its parameters. So each use of a helper must account for those: a call
    /// by its arguments, and any other use as computed.
    fn names_in(&mut self, site: Site<'a>) -> Vec<(Option<String>, Conditions)> {
        let mut names = Vec::new();
        for call in &site.scan.calls {
            let own = self.names_given(call, site).into_iter().filter(|name| !is_given(name, site.scan));
            names.extend(own.map(|name| (self.all.text_of(name, site, 0), call.conditions.clone())));
        }
        // An import or a constant that only stands for a helper is followed from its own uses.
        if !matches!(site.scan.value, Value::Name(..)) {
            for (name, form, conditions) in &site.scan.passed_on {
                let is_method = name == self.method && *form == Form::Path(Some("Sim".into()));
                if is_method || !self.places_of(name, form, site).is_empty() {
                    names.push((None, conditions.clone()));
                }
            }
        }
        names
    }

    /// The arguments that become the names of checks.
    fn names_given(&mut self, call: &'a Call, site: Site<'a>) -> Vec<&'a Value> {
        if call.name == self.method {
            return Vec::from_iter(call.check_name(self.method));
        }
        let places = self.places_of(&call.name, &call.form, site);
        let argument = |place| {
            // Counting from the end leaves out a receiver. A macro's pattern is not read, so it must be given one text.
            let texts =
                Vec::from_iter(call.arguments.iter().filter(|it| self.all.text_of(it, site, 0).is_some()));
            match (place, &texts[..]) {
                (Some(from_end), _) => call.arguments.iter().rev().nth(from_end),
                (None, [only]) => Some(*only),
                (None, _) => Some(&Value::Computed),
            }
        };
        places.into_iter().filter_map(argument).collect()
    }

    /// Those of every helper that a name can mean.
    fn places_of(&mut self, name: &str, form: &Form, site: Site<'a>) -> Places {
        let helpers = self.all.meanings(name, form, site.module, site.types);
        helpers.into_iter().flat_map(|helper| self.places_in(helper, site)).collect()
    }

    fn places_in(&mut self, helper: &'a Helper, site: Site<'a>) -> Places {
        let module = if helper.kind == Kind::Macro { site.module } else { &helper.module };
        let (key, scan) = ((std::ptr::from_ref(helper), module), &helper.scan);
        if self.visited.insert(key) {
            let site = Site { scan, module, ..site };
            let mut places = match &scan.value {
                Value::Name(name, form) => self.places_of(name, form, site),
                _ => Places::new(),
            };
            for call in scan.calls.iter().filter(|call| call.arguments.iter().any(|it| is_given(it, scan))) {
                let names = self.names_given(call, site).into_iter().filter(|name| is_given(name, scan));
                places.extend(names.map(|name| parameter(name, scan)));
            }
            let known = self.places.entry(key).or_default();
            places.into_iter().for_each(|place| self.has_grown |= known.insert(place));
        }
        self.places.get(&key).cloned().unwrap_or_default()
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

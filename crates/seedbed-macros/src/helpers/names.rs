//! Following the name of a `sometimes` through constants, variables and the arguments of helpers.

use std::collections::BTreeSet;

use super::items::{Crate, Kind};
use crate::sometimes::{Call, Conditions, Form, Scan, Value};

/// Through how many items a name is followed.
const DEPTH_MAX: u32 = 4;

/// A piece of code and its module, for a scenario that has these of the crate's types.
#[derive(Clone, Copy)]
pub(super) struct Site<'a> {
    pub scan: &'a Scan,
    pub module: &'a [String],
    pub types: &'a BTreeSet<String>,
}

impl Crate {
    /// The name of each check that the code asks for. It is `None` if only a run can tell.
    pub(super) fn check_names(&self, site: Site<'_>) -> Vec<(Option<String>, Conditions)> {
        // A trigger whose name only a run can tell is demanded once its line is reached.
        let triggers = self.names_given_to("after_each", site).into_iter();
        let triggers =
            triggers.filter_map(|(name, own)| Some((Some(format!("the trigger of `{}`", name?)), own)));
        self.names_given_to("sometimes", site).into_iter().chain(triggers).collect()
    }

    fn names_given_to(&self, method: &str, site: Site<'_>) -> Vec<(Option<String>, Conditions)> {
        let names =
            site.scan.calls.iter().filter_map(|call| Some((self.name_given(method, call, site, 0)?, call)));
        // Whoever calls this code names the others.
        let own = names.filter(|(name, _)| **name != Value::OfMacro && parameter(name, site.scan).is_none());
        own.map(|(name, call)| (self.text_of(name, site, 0), call.conditions.clone())).collect()
    }

    /// The argument that becomes the name of a check, if any does.
    fn name_given<'a>(&self, method: &str, call: &'a Call, site: Site<'_>, depth: u32) -> Option<&'a Value> {
        if call.name == method || depth == DEPTH_MAX {
            return call.check_name(method);
        }
        self.meanings(&call.name, &call.form, site.module, site.types).into_iter().find_map(|helper| {
            let module = if helper.kind == Kind::Macro { site.module } else { &helper.module };
            let inner = Site { scan: &helper.scan, module, ..site };
            let is_given = |value: &Value| *value == Value::OfMacro || parameter(value, inner.scan).is_some();
            let calls = inner.scan.calls.iter().filter(|it| it.arguments.iter().any(is_given));
            let name = calls
                .filter_map(|it| self.name_given(method, it, inner, depth + 1))
                .find(|it| is_given(it))?;
            // Counting from the end leaves out a receiver. A macro's pattern is not read, so it must be given one text.
            let texts =
                Vec::from_iter(call.arguments.iter().filter(|it| self.text_of(it, site, 0).is_some()));
            match (parameter(name, inner.scan), &texts[..]) {
                (Some(from_end), _) => call.arguments.iter().rev().nth(from_end),
                (None, [only]) => Some(*only),
                (None, _) => Some(&Value::Computed),
            }
        })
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

/// Which parameter of the code the value is, counting from the last.
fn parameter(value: &Value, scan: &Scan) -> Option<usize> {
    let Value::Name(name, Form::Bare) = value else { return None };
    let is_hidden = scan.definitions.iter().any(|(own, _)| own == name);
    scan.parameters.iter().rev().position(|it| it == name).filter(|_| !is_hidden)
}

//! The `sometimes` checks and the [source] of a scenario, and of every item of its crate that it may use.
//!
//! An attribute cannot resolve names, so it errs on one side: an item counts wherever its name is mentioned and could mean
//! it. A method counts only if the scenario comes upon its type. That can demand a check too many, which is red and which the
//! attribute can waive.

mod hashes;
mod items;
mod names;
mod source;

use std::collections::{BTreeMap, BTreeSet};
use std::env;
use std::path::{Path, PathBuf};
use std::sync::Mutex;

use proc_macro2::TokenStream;
use quote::quote;
use syn::ItemFn;

use crate::modules;
use crate::sometimes::{Conditions, Form, Scan};
use items::{Crate, Helper, Kind, function};
use names::Demand;
use source::Aim;

/// What a scenario's code says.
pub(crate) struct Reading {
    /// An element of an array for each name, under the `cfg`s on the way to it.
    pub sometimes: Vec<TokenStream>,
    pub source: source::Hashed,
}

/// What some code may use.
struct Reach<'a> {
    /// Those of its checks.
    names: BTreeSet<(Demand, Conditions)>,
    helpers: Vec<&'a Helper>,
    types: BTreeSet<String>,
}

pub(crate) fn read(scenario: &ItemFn) -> Reading {
    // A crate has many scenarios, and one process expands them all.
    static CRATES: Mutex<BTreeMap<PathBuf, Crate>> = Mutex::new(BTreeMap::new());
    let file = scenario.sig.ident.span().unwrap().local_file().and_then(|it| it.canonicalize().ok());
    let file = file.unwrap_or_default();
    // This process is the compiler's.
    let root = env::args_os().map(PathBuf::from).find(|it| it.extension().is_some_and(|it| it == "rs"));
    let mut crates = CRATES.lock().expect("nothing panics while it is held");
    let all = crates
        .entry(root.unwrap_or(file.clone()))
        .or_insert_with_key(|root| Crate::new(modules::of_crate(root)));
    all.read(scenario, &file)
}

impl Crate {
    fn read(&self, scenario: &ItemFn, file: &Path) -> Reading {
        let (code, parameters) = function(&scenario.sig, &scenario.block);
        let (body, name) = (Scan::of(quote!({ #code }), &parameters), scenario.sig.ident.to_string());
        let unknown = vec![Default::default()];
        let all = self.modules.get(file).unwrap_or(&unknown);
        // One that a macro writes may be in any module of its file.
        let is_written = all.iter().any(|(_, functions)| functions.contains(&name));
        let modules = all.iter().filter(|(_, functions)| !is_written || functions.contains(&name));
        let roots = Vec::from_iter(modules.map(|(module, _)| (&body, &module[..])));
        let names = self.reach(&roots, self.given_to_macros.clone(), Aim::Checks).names;
        let element = |(name, conditions): (Demand, Conditions)| {
            let name = match name {
                Demand::ComputedSometimes => quote!(::seedbed::backend::COMPUTED_SOMETIMES),
                Demand::ComputedTrigger => quote!(::seedbed::backend::COMPUTED_TRIGGER),
                Demand::Named(name) => quote!(#name),
            };
            let conditions = conditions.iter().filter_map(|text| text.parse::<TokenStream>().ok());
            quote!(#(#[cfg(#conditions)])* #name)
        };
        Reading {
            sometimes: names.into_iter().map(element).collect(),
            source: self.source_hash(scenario, &roots),
        }
    }

    /// What is within reach of some pieces of code, each in its module, which begin with these types.
    fn reach(&self, roots: &[(&Scan, &[String])], mut types: BTreeSet<String>, aim: Aim<'_>) -> Reach<'_> {
        // Each type that turns up gives a meaning to more names.
        loop {
            let before = types.len();
            let reach = self.reach_with(roots, types, aim);
            if reach.types.len() == before {
                return reach;
            }
            types = reach.types;
        }
    }

    /// One pass of that, which adds the types that it meets.
    fn reach_with(
        &self,
        roots: &[(&Scan, &[String])],
        mut types: BTreeSet<String>,
        aim: Aim<'_>,
    ) -> Reach<'_> {
        let mut queue = Vec::from_iter(roots.iter().map(|&(scan, module)| (scan, module, Conditions::new())));
        let mut used = Vec::new();
        let (mut visited, mut names) = (BTreeMap::<_, Vec<Conditions>>::new(), BTreeSet::new());
        while let Some((scan, module, outer)) = queue.pop() {
            let earlier = visited.entry((std::ptr::from_ref(scan), module)).or_default();
            if earlier.iter().any(|conditions| conditions.is_subset(&outer)) {
                continue;
            }
            earlier.push(outer.clone());
            if aim == Aim::Checks {
                let found = self.check_names(names::Site { scan, module, types: &types });
                names.extend(found.into_iter().map(|(name, own)| (name, &outer | &own)));
            }
            for (name, form, own) in &scan.mentions {
                let mut helpers = self.meanings(name, form, module, &types);
                self.refine(&mut helpers, aim, (name, form), (scan, module), &types);
                if helpers.iter().any(|it| it.kind == Kind::Type) {
                    types.insert(name.clone());
                    // Another crate can call its own traits with no mention here, as it does `drop`.
                    let implementations = self.implementations.get(name).into_iter().flatten();
                    let foreign = implementations.filter(|it| !self.traits.contains(&it.0)).map(|it| &it.1);
                    let is_meant =
                        |it: &&Helper| aim != Aim::Nodes || !self.is_of_namesake(it, name, &helpers);
                    let meant = Vec::from_iter(foreign.filter(is_meant));
                    helpers.extend(meant);
                }
                for it in helpers {
                    used.push(it);
                    queue.push((
                        &it.scan,
                        if it.kind == Kind::Macro { module } else { &it.module },
                        &outer | own,
                    ));
                }
            }
        }
        Reach { names, helpers: used, types }
    }

    /// What a name can mean in `module`, for a scenario that has only these of the crate's types.
    fn meanings(&self, name: &str, form: &Form, module: &[String], types: &BTreeSet<String>) -> Vec<&Helper> {
        let named = |name: &str| self.helpers.get(name).into_iter().flatten();
        let is_out_of_reach =
            |owner: &String| !types.contains(owner) && named(owner).any(|it| it.kind == Kind::Type);
        let fits = |it: &&Helper| match &it.kind {
            _ if it.is_private && !module.starts_with(&it.module) => false,
            Kind::Associated { owner: Some(owner), .. } if is_out_of_reach(owner) => false,
            Kind::Associated { is_method, .. } => {
                *form != Form::Bare && (*is_method || *form != Form::Method)
            }
            _ => *form != Form::Method,
        };
        // An item that is just where the name points hides all others.
        let is_nearest = |it: &Helper| match (form, &it.kind) {
            (_, Kind::Macro) => false,
            (Form::Bare, _) => it.module == module,
            (Form::Path(Some(parent)), Kind::Associated { owner, .. }) => owner.as_ref() == Some(parent),
            (Form::Path(Some(parent)), _) => it.module.last().map_or("crate", String::as_str) == parent,
            _ => false,
        };
        let mut all = Vec::from_iter(named(name).filter(fits));
        if all.iter().any(|it| is_nearest(it) && !it.has_cfg) {
            all.retain(|it| is_nearest(it) || matches!(it.kind, Kind::Macro | Kind::Type));
        }
        all
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::modules::Source;

    /// What a scenario with this body demands. It is in the first of these files, which are sibling modules.
    fn demanded(body: &str, files: &[&str]) -> String {
        let source = |(index, text): (usize, &&str)| Source {
            path: index.to_string().into(),
            module: vec![index.to_string()],
            conditions: quote!(),
            code: syn::parse_file(text).unwrap(),
        };
        let scenario = syn::parse_str(&format!("fn scenario() {{ {body} }}")).unwrap();
        let found = Crate::new(files.iter().enumerate().map(source).collect())
            .read(&scenario, Path::new("0"))
            .sometimes;
        quote!(#(#found),*).to_string()
    }

    #[test]
    fn a_name_is_followed_through_constants_variables_and_arguments() {
        for (body, item) in [
            ("sim.sometimes(NAME, true)", r#"pub const NAME: &str = "name";"#),
            ("sim.sometimes(a::NAME, true)", r#"pub mod a { pub static NAME: &'static str = "name"; }"#),
            (
                "sim.sometimes(OTHER, true)",
                r#"pub use a::NAME as OTHER; mod a { pub const NAME: &str = "name"; }"#,
            ),
            ("sim.sometimes(It::NAME, true)", r#"pub struct It; impl It { pub const NAME: &str = "name"; }"#),
            (r#"const NAME: &str = "name"; sim.sometimes(NAME, true)"#, ""),
            (r#"let text = "name"; sim.sometimes(&text, true)"#, ""),
            (
                r#"note(sim, "ada", "name")"#,
                "pub fn note(sim: S, node: &str, it: &str) { sim.sometimes(it, true) }",
            ),
            (
                r#"a(sim, "name")"#,
                "pub fn a(sim: S, it: &str) { b(it, sim) } fn b(it: &str, sim: S) { sim.sometimes(it, true) }",
            ),
            (
                r#"note!(sim, "name")"#,
                "macro_rules! note { ($sim:ident, $it:expr) => { $sim.sometimes($it, true) } }",
            ),
        ] {
            assert_eq!(demanded(body, &["", item]), r#""name""#, "{body}");
        }
        for name in [r#"&format!("{n}")"#, "of_a_library::NAME", "NAMES[0]"] {
            assert!(demanded(&format!("sim.sometimes({name}, true)"), &[""]).ends_with("COMPUTED_SOMETIMES"));
        }
    }

    #[test]
    fn the_trigger_of_an_after_each_is_demanded_like_a_sometimes() {
        let helper = "pub fn answers(sim: &mut S, name: &str) { sim.after_each(name, a, b).within(c) }";
        for body in ["if elected { sim.after_each(\"name\", a, b).within(c) }", "answers(sim, \"name\")"] {
            assert_eq!(demanded(body, &["", helper]), "\"the trigger of `name`\"", "{body}");
        }
        let helper = "pub fn both(sim: &mut S, one: &str, two: &str) { sim.after_each(one, a, b); sim.sometimes(two, c) }";
        assert_eq!(demanded("both(sim, \"a\", \"b\")", &["", helper]), "\"b\" , \"the trigger of `a`\"");
        assert_eq!(demanded("hooks.after_each(|| ())", &[""]), "");
        assert_eq!(demanded("hooks.after_each(\"name\", || ())", &[""]), "");
        for body in [
            "sim.after_each(&format!(\"{n}\"), a, b)",
            "Sim::after_each(sim, NAMES[0], a, b)",
            "both(sim, x(), \"b\")",
        ] {
            assert!(demanded(body, &["", helper]).contains("COMPUTED_TRIGGER"), "{body}");
            assert!(!demanded(body, &["", helper]).contains("COMPUTED_SOMETIMES"), "{body}");
        }
    }

    #[test]
    fn every_name_that_a_helper_is_given_is_demanded() {
        let helpers =
            "pub fn two(sim: S, a: &str, b: &str, f: F) { sim.sometimes(a, x); one(b, sim); one(a, sim) }
            pub fn one(name: &str, sim: S) { sim.sometimes(name, x) }";
        for last in ["f", "|x, y| x < y", "make::<u8, u8>()", "A | B", "x < y"] {
            assert_eq!(
                demanded(&format!(r#"two(sim, "a", "b", {last})"#), &["", helpers]),
                r#""a" , "b""#,
                "{last}"
            );
        }
        assert!(
            demanded(r#"for step in [one] { step("a", sim) }"#, &["", helpers])
                .ends_with("COMPUTED_SOMETIMES")
        );
        assert_eq!(demanded(r#"use other::one; one("a", sim)"#, &["", helpers]), r#""a""#);
        assert_eq!(demanded("let one = 1; f(one)", &["", helpers]), "");
        let nested = r#"fn inner(sim: S, name: &str) { sim.after_each(name, a, b) } inner(sim, "a")"#;
        assert!(demanded(nested, &[""]).ends_with("COMPUTED_TRIGGER"));
    }

    #[test]
    fn a_name_that_reaches_a_helper_is_demanded_by_its_text_or_as_computed() {
        let chain = String::from_iter(
            (1..9).map(|n| format!("pub fn h{n}(sim: S, it: &str) {{ h{}(sim, it) }}", n - 1)),
        );
        let helpers = chain
            + "pub fn h0<T>(sim: S, it: &str) { sim.sometimes(it, x) }
            pub fn pair(sim: S, it: &str, (a, b): (u8, u8), _: u8) { h0(sim, it) }
            pub fn swaps(sim: S, a: &str, b: &str) { h0(sim, a); swaps(sim, b, a) }
            pub fn silent(sim: S, it: &str) { silent(sim, it) }
            pub const STEP: fn(S, &str) = h0;
            pub const STEPS: [fn(S, &str); 1] = [h0];
            pub struct A; impl A { pub fn note(&self, sim: S, it: &str, other: &str) { h0(sim, it) } }
            pub struct B; impl B { pub fn note(&self, sim: S, other: &str, it: &str) { h0(sim, it) } }";
        let mut wrong = Vec::new();
        for (imports, body, expected) in [
            ("", r#"h8(sim, "a")"#, "a"),
            ("", r#"pair(sim, "a", (1, 2), 3)"#, "a"),
            ("", r#"swaps(sim, "a", "b")"#, "a b"),
            ("", r#"silent(sim, "a")"#, ""),
            ("", r#"h0(sim, "a"); h0::<Vec<fn() -> u8>>(sim, "b")"#, "a b"),
            ("", r#"sim.after_each::<T, R>("a", t, r)"#, "the trigger of `a`"),
            ("", r#"if x < y && z > (1) { h0(sim, "a") }"#, "a"),
            ("", r#"A.note(sim, "a", "b"); B.note(sim, "a", "b")"#, "a b"),
            ("", r#"STEP(sim, "a")"#, "a"),
            ("use other::h0;", r#"h0(sim, "a")"#, "a"),
            ("use other::h0 as renamed;", r#"renamed(sim, "a")"#, "a"),
            ("", r#"use other::{h0, more::{h1}}; h0(sim, "a"); h1(sim, "b")"#, "a b"),
            ("", r#"h0(sim, "a"); for step in [h0] { step(sim, "b") }"#, "COMPUTED_SOMETIMES a"),
            ("", r#"use other::{h0 as renamed}; h0(sim, "a"); renamed(sim, "b")"#, "COMPUTED_SOMETIMES a"),
            ("use other::h0 as renamed;", "each(renamed)", "COMPUTED_SOMETIMES"),
            ("", r#"STEPS[0](sim, "a")"#, "COMPUTED_SOMETIMES"),
            ("", "for h0 in 0..3 { f(h0) } for (_, h1) in x { f(h1) }", ""),
            ("", "event!(h0 if h0 > 1); match x { Some(h1) => f(h1), It { h2 } => f(h2) }", ""),
            ("", "if let Some(h0) = x { f(h0) } each(|h1, &h2| f(h1, h2))", ""),
            ("", "each(|it| it, h0)", "COMPUTED_SOMETIMES"),
            ("", "each(Sim::sometimes)", "COMPUTED_SOMETIMES"),
            ("", "let outcome = each(h0); outcome", "COMPUTED_SOMETIMES"),
        ] {
            let found = demanded(body, &[imports, &helpers]).replace(":: seedbed :: backend :: ", "");
            let found = found.replace('"', "").replace(" ,", "");
            wrong.extend((found != expected).then_some((body, found)));
        }
        assert!(wrong.is_empty(), "{wrong:#?}");
    }

    #[test]
    fn a_check_is_demanded_however_the_scenario_may_reach_it() {
        for (body, item) in [
            ("note(sim)", "pub fn note() { if rare { CHECK } }"),
            ("nodes.for_each(other::note)", "pub fn note() { deeper() } fn deeper() { CHECK; note() }"),
            ("note!(sim)", "macro_rules! note { ($sim:ident) => { CHECK } }"),
            ("retry(sim)", "pub use inner::{note as retry}; mod inner { pub fn note() { CHECK } }"),
            ("it.note()", "impl It { pub fn note(&self) { CHECK } }"),
            ("It::note(it)", "impl Noting for It { fn note(&self) { CHECK } }"),
            ("it.note()", "trait Noting { fn note(&self) { CHECK } }"),
            ("STEPS[0](sim)", "pub const STEPS: [Step; 1] = [|sim| CHECK];"),
            ("It::STEPS[0](sim)", "pub struct It; impl It { pub const STEPS: [Step; 1] = [|sim| CHECK]; }"),
            (
                "let _guard = Guard(sim);",
                "pub struct Guard(S); impl Drop for Guard { fn drop(&mut self) { CHECK } }",
            ),
            ("let note = note(sim);", "pub fn note() { CHECK }"),
            ("{ let note = 1; } note(sim)", "pub fn note() { CHECK }"),
            ("Hooks { note: note }", "pub fn note() { CHECK }"),
            ("a::note(sim)", "pub mod a { pub use super::b::note; } mod b { pub fn note() { CHECK } }"),
            (
                "make().it.note()",
                "pub fn make() -> Has { x() } struct Has { it: It } struct It; impl It { pub fn note(&self) { CHECK } }",
            ),
            ("Fast.note()", "pub enum It { Fast } impl It { pub fn note(&self) { CHECK } }"),
            ("IT.note()", "lazy! { static IT: It } struct It; impl It { pub fn note(&self) { CHECK } }"),
        ] {
            let item = item.replace("CHECK", "sim.sometimes(\"name\", true)");
            assert_eq!(demanded(body, &["", &item]), "\"name\"", "{item}");
            assert_eq!(demanded("unrelated()", &["", &item]), "", "{item}");
        }
    }

    #[test]
    fn a_macro_may_call_a_private_function_of_the_file_that_uses_it() {
        let files =
            ["fn note() { sim.sometimes(\"name\", true) }", "macro_rules! twice { () => { note() } }"];
        assert_eq!(demanded("twice!()", &files), "\"name\"");
    }

    #[test]
    fn a_name_that_cannot_mean_an_item_does_not_count() {
        for (body, item) in [
            ("note(sim)", "fn note() { CHECK }"),
            ("it.note()", "pub fn note() { CHECK }"),
            ("note(it.note)", "impl It { pub fn note(&self) { CHECK } }"),
            ("sim.start(It)", "pub struct It; impl It { pub fn start(sim: S) { CHECK } }"),
            ("Vec::new()", "pub struct It; impl It { pub fn new() { CHECK } }"),
            ("nodes.push(1)", "pub struct It; impl It { pub fn push(&self) { CHECK } }"),
            ("b::note(sim)", "pub mod a { pub fn note() { CHECK } } pub mod b { pub fn note() {} }"),
            (
                "c::go()",
                "mod a { pub fn note() { CHECK } } mod b { pub fn note() {} } mod c { use super::b::note; pub fn go() { note() } }",
            ),
            ("b::go()", "mod a { fn note() { CHECK } } mod b { pub fn go() { note() } }"),
            ("let (note, b) = x; if note { f(Settings { note: 1 }) }", "pub fn note() { CHECK }"),
            ("go(1)", "pub fn go(note: u8) { f(note) } pub fn note() { CHECK }"),
            ("note(sim)", "#[seedbed::test] pub fn note() { CHECK }"),
        ] {
            assert_eq!(
                demanded(body, &["", &item.replace("CHECK", "sim.sometimes(\"name\", true)")]),
                "",
                "{item}"
            );
        }
    }

    #[test]
    fn a_helpers_name_is_demanded_only_where_it_and_its_call_are_compiled() {
        let common = r#"#[cfg(a)] pub mod metrics { #[cfg(b)] impl It { pub fn judge<A, B>() { sim.sometimes("name", true) } } }"#;
        let expected = "# [cfg (a)] # [cfg (b)] # [cfg (c)] \"name\"";
        assert_eq!(demanded("#[cfg(c)] It::judge();", &["", common]), expected);
    }
}

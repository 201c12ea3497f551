//! The `sometimes` checks of a scenario, and of every item of its crate that it may use.
//!
//! An attribute cannot resolve names, so it errs on one side: an item counts wherever its name is mentioned and could mean
//! it. That can demand a check too many, which is red and which the attribute can waive, but it drops none.

use std::collections::{BTreeMap, BTreeSet};
use std::env;
use std::path::{Path, PathBuf};
use std::sync::Mutex;

use proc_macro2::TokenStream;
use quote::{ToTokens, quote};
use syn::{Attribute, ImplItem, Item, ItemFn, TraitItem, UseTree, Visibility};

use crate::modules::{self, Source, conditions};
use crate::sometimes::{Conditions, Form, Scan};

/// A function, macro, constant or renamed import.
struct Helper {
    file: PathBuf,
    module: Vec<String>,
    is_private: bool,
    is_associated: bool,
    /// A macro's names mean what they do where it is used.
    is_macro: bool,
    scan: Scan,
}

/// The helpers of a crate by name, and the module of each of its files.
#[derive(Default)]
struct Crate {
    helpers: BTreeMap<String, Vec<Helper>>,
    modules: BTreeMap<PathBuf, Vec<String>>,
}

/// An element of an array for each name, under the `cfg`s on the way to it.
pub(crate) fn sometimes_of(scenario: &ItemFn) -> Vec<TokenStream> {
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
    all.sometimes_of(scenario, &file)
}

impl Crate {
    fn new(sources: Vec<Source>) -> Self {
        let mut all = Self::default();
        for Source { path, module, conditions, code } in sources {
            all.add_items(&code.items, &path, &module, &conditions);
            all.modules.insert(path, module);
        }
        all
    }

    fn add_items(&mut self, items: &[Item], file: &Path, module: &[String], outer: &TokenStream) {
        for item in items {
            let mut add =
                |name: &dyn ToString, attributes: &[&[Attribute]], visibility, code: &dyn ToTokens| {
                    let own = attributes.iter().map(|each| conditions(each));
                    let helper = Helper {
                        file: file.into(),
                        module: module.into(),
                        is_private: matches!(visibility, Some(&Visibility::Inherited)),
                        is_associated: matches!(item, Item::Impl(_) | Item::Trait(_)),
                        is_macro: matches!(item, Item::Macro(_)),
                        scan: Scan::of(quote!(#outer #(#own)* { #code })),
                    };
                    self.helpers.entry(name.to_string()).or_default().push(helper);
                };
            match item {
                // No code can call a test.
                Item::Fn(it) if it.attrs.iter().any(is_test) => {}
                Item::Fn(it) => add(&it.sig.ident, &[&it.attrs], Some(&it.vis), &it.block),
                Item::Const(it) => add(&it.ident, &[&it.attrs], Some(&it.vis), &it.expr),
                Item::Static(it) => add(&it.ident, &[&it.attrs], Some(&it.vis), &it.expr),
                Item::Macro(it) => {
                    it.ident.iter().for_each(|name| add(name, &[&it.attrs], None, &it.mac.tokens))
                }
                Item::Use(it) => {
                    for rename in renames(&it.tree) {
                        let original = &rename.ident;
                        add(&rename.rename, &[&it.attrs], Some(&it.vis), &quote!(::#original));
                    }
                }
                Item::Impl(block) => {
                    for each in &block.items {
                        let ImplItem::Fn(it) = each else { continue };
                        let visibility = block.trait_.is_none().then_some(&it.vis);
                        add(&it.sig.ident, &[&block.attrs, &it.attrs], visibility, &it.block);
                    }
                }
                Item::Trait(block) => {
                    for each in &block.items {
                        let TraitItem::Fn(it) = each else { continue };
                        add(&it.sig.ident, &[&block.attrs, &it.attrs], None, &it.default);
                    }
                }
                Item::Mod(it) => {
                    let Some((_, items)) = &it.content else { continue };
                    let (inner, own) = ([module, &[it.ident.to_string()]].concat(), conditions(&it.attrs));
                    self.add_items(items, file, &inner, &quote!(#outer #own));
                }
                _ => {}
            }
        }
    }

    fn sometimes_of(&self, scenario: &ItemFn, file: &Path) -> Vec<TokenStream> {
        let body = Scan::of(scenario.block.to_token_stream());
        let module = self.modules.get(file).map_or(&[][..], Vec::as_slice);
        let mut queue = vec![(&body, file, module, Conditions::new())];
        let (mut visited, mut names) = (BTreeMap::<_, Vec<Conditions>>::new(), BTreeSet::new());
        while let Some((scan, file, module, outer)) = queue.pop() {
            let earlier = visited.entry((std::ptr::from_ref(scan), module)).or_default();
            if earlier.iter().any(|conditions| conditions.is_subset(&outer)) {
                continue;
            }
            earlier.push(outer.clone());
            names.extend(scan.names.iter().map(|(name, own)| (name, &outer | own)));
            for (name, form, own) in &scan.mentions {
                let may_be_meant = |helper: &&Helper| {
                    let is_visible =
                        !helper.is_private || helper.file == file || module.starts_with(&helper.module);
                    is_visible && (*form == Form::Path || helper.is_associated == (*form == Form::Method))
                };
                let helpers = self.helpers.get(name).into_iter().flatten().filter(may_be_meant);
                for it in helpers {
                    let (file, module) = if it.is_macro { (file, module) } else { (&*it.file, &*it.module) };
                    queue.push((&it.scan, file, module, &outer | own));
                }
            }
        }
        let element = |(name, conditions): (&String, Conditions)| {
            let conditions = conditions.iter().filter_map(|text| text.parse::<TokenStream>().ok());
            quote!(#(#[cfg(#conditions)])* #name)
        };
        names.into_iter().map(element).collect()
    }
}

fn is_test(attribute: &Attribute) -> bool {
    attribute.path().segments.last().is_some_and(|last| last.ident == "test")
}

fn renames(tree: &UseTree) -> Vec<&syn::UseRename> {
    match tree {
        UseTree::Path(path) => renames(&path.tree),
        UseTree::Group(group) => group.items.iter().flat_map(renames).collect(),
        UseTree::Rename(rename) => vec![rename],
        UseTree::Name(_) | UseTree::Glob(_) => Vec::new(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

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
            .sometimes_of(&scenario, Path::new("0"));
        quote!(#(#found),*).to_string()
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
            ("let note = 1;", "#[seedbed::test] pub fn note() { CHECK }"),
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

//! Finds the functions that serve one scenario alone, so that their `sometimes` checks count as its own.
//!
//! A function that others call too may have a branch that is meant only for them, so it is left out. Uses are counted by
//! name, over every file in the scenario's top folder of its package, such as `tests`.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::{env, fs};

use proc_macro2::{TokenStream, TokenTree};
use quote::ToTokens;
use syn::{Attribute, ImplItem, Item, ItemFn, Signature, Visibility};

use crate::sometimes::is;

/// How often each name occurs. One that follows a dot is counted with that dot.
type Mentions = BTreeMap<String, usize>;

struct File {
    path: PathBuf,
    mentions: Mentions,
    functions: Vec<Function>,
}

struct Function {
    name: String,
    is_method: bool,
    is_private: bool,
    /// Whether it can be used without a mention here, as a test or a library's export can.
    has_unseen_users: bool,
    /// Those in its code, its own name included.
    mentions: Mentions,
    /// Tokens do not outlive one expansion.
    code: String,
}

/// The code of the functions that only this scenario uses, directly or through others of them.
pub(crate) fn of(scenario: &ItemFn) -> TokenStream {
    // A crate has many scenarios, and one process expands them all.
    static FOLDERS: Mutex<BTreeMap<PathBuf, Vec<File>>> = Mutex::new(BTreeMap::new());
    let Some(path) = scenario.sig.ident.span().unwrap().local_file().and_then(|it| it.canonicalize().ok())
    else {
        return TokenStream::new();
    };
    let package = env::var_os("CARGO_MANIFEST_DIR").and_then(|it| fs::canonicalize(it).ok());
    let top = path
        .ancestors()
        .find(|folder| folder.parent() == package.as_deref())
        .filter(|top| top.parent().is_some());
    let mut folders = FOLDERS.lock().expect("nothing panics while it is held");
    let files = folders.entry(top.unwrap_or(&path).into()).or_insert_with_key(|top| read(top));
    let home = files.iter().position(|file| file.path == path);
    let helpers = home.into_iter().flat_map(|home| own_helpers(files, home, scenario));
    helpers.flat_map(|helper| helper.code.parse::<TokenStream>()).collect()
}

fn read(top: &Path) -> Vec<File> {
    let mut sources = Vec::from_iter(
        rust_files(top).into_iter().filter_map(|path| Some((fs::read_to_string(&path).ok()?, path))),
    );
    if !sources.iter().any(|(text, _)| text.contains(".sometimes")) {
        sources.clear();
    }
    let parsed = sources.into_iter().filter_map(|(text, path)| Some((path, syn::parse_file(&text).ok()?)));
    parsed.map(|(path, file)| File::new(path, &file, top.ends_with("src"))).collect()
}

/// The Rust files at or under a path, in order, without those of other packages.
fn rust_files(path: &Path) -> Vec<PathBuf> {
    if path.extension().is_some_and(|it| it == "rs") {
        return vec![path.into()];
    }
    let entries = fs::read_dir(path).into_iter().flatten().flatten().map(|entry| entry.path());
    let ours = BTreeSet::from_iter(entries.filter(|it| !it.join("Cargo.toml").exists()));
    ours.iter().flat_map(|path| rust_files(path)).collect()
}

fn own_helpers<'a>(files: &'a [File], home: usize, scenario: &ItemFn) -> Vec<&'a Function> {
    let body = mentions(scenario.block.to_token_stream());
    let functions = files.iter().flat_map(|file| file.functions.iter().map(move |function| (file, function)));
    let mut candidates = Vec::from_iter(functions.filter(|(_, function)| !function.has_unseen_users));
    let (mut reached, mut helpers) = (vec![(&files[home], &body)], Vec::new());
    while let Some(place) = candidates.iter().position(|&(home, function)| {
        let count = |(file, mentions): (&File, _)| {
            if file.can_mean(home, function) { function.count(mentions) } else { 0 }
        };
        let uses: usize = reached.iter().copied().map(count).sum();
        let everywhere = || files.iter().map(|file| count((file, &file.mentions))).sum::<usize>();
        uses > 0
            && uses + function.count(&function.mentions) == everywhere()
            && is_unambiguous(files, home, function, &reached)
    }) {
        let (file, helper) = candidates.remove(place);
        reached.push((file, &helper.mentions));
        helpers.push(helper);
    }
    helpers
}

/// Whether no use from another file can mean another function of that name.
fn is_unambiguous(files: &[File], home: &File, function: &Function, uses: &[(&File, &Mentions)]) -> bool {
    let mut users =
        uses.iter().filter(|(file, mentions)| file.path != home.path && function.count(mentions) > 0);
    let rivals = || files.iter().filter(|file| file.path != home.path);
    users.all(|(user, _)| {
        rivals()
            .all(|file| file.functions.iter().all(|it| it.name != function.name || !user.can_mean(file, it)))
    })
}

impl Function {
    fn count(&self, mentions: &Mentions) -> usize {
        let after_dot = self.is_method.then(|| mentions.get(&format!(".{}", self.name))).flatten();
        mentions.get(&self.name).into_iter().chain(after_dot).sum()
    }
}

impl File {
    fn new(path: PathBuf, file: &syn::File, exports: bool) -> Self {
        let mut new = Self { path, mentions: mentions(file.to_token_stream()), functions: Vec::new() };
        new.add_functions(&file.items, exports);
        new
    }

    fn add_functions(&mut self, items: &[Item], exports: bool) {
        let function =
            |attributes: &[Attribute], visibility: &Visibility, signature: &Signature, code: TokenStream| {
                let mut names = attributes.iter().filter_map(|attribute| attribute.path().segments.last());
                Function {
                    name: signature.ident.to_string(),
                    is_method: signature.receiver().is_some(),
                    is_private: matches!(visibility, Visibility::Inherited),
                    has_unseen_users: names.any(|name| name.ident == "test" || name.ident == "scenario")
                        || exports && matches!(visibility, Visibility::Public(_)),
                    code: code.to_string(),
                    mentions: mentions(code),
                }
            };
        for item in items {
            match item {
                Item::Fn(it) => {
                    self.functions.push(function(&it.attrs, &it.vis, &it.sig, it.to_token_stream()))
                }
                Item::Impl(block) if block.trait_.is_none() => {
                    for item in &block.items {
                        if let ImplItem::Fn(it) = item {
                            self.functions.push(function(&it.attrs, &it.vis, &it.sig, it.to_token_stream()));
                        }
                    }
                }
                Item::Mod(module) => {
                    module.content.iter().for_each(|(_, items)| self.add_functions(items, exports))
                }
                _ => {}
            }
        }
    }

    /// Whether the function's name, where it is mentioned here, can stand for that function.
    fn can_mean(&self, home: &File, function: &Function) -> bool {
        let has_own = || !function.is_method && self.functions.iter().any(|own| own.name == function.name);
        let is_inner = || ["super", "crate"].iter().any(|&word| self.mentions.contains_key(word));
        self.path == home.path || !has_own() && (!function.is_private || is_inner())
    }
}

fn mentions(code: TokenStream) -> Mentions {
    fn add(code: TokenStream, counts: &mut Mentions) {
        let (tokens, mut is_import) = (Vec::from_iter(code), false);
        for (index, token) in tokens.iter().enumerate() {
            // An import is no use, unless it hides later ones behind another name.
            let statement = || tokens[index..].iter().take_while(|token| !is(token, ";"));
            is_import = !is(token, ";")
                && (is_import
                    || is(token, "use")
                        && !tokens.get(index + 1).is_some_and(|next| is(next, "<"))
                        && !TokenStream::from_iter(statement().cloned()).to_string().contains(" as "));
            match token {
                TokenTree::Group(group) if !is_import => add(group.stream(), counts),
                TokenTree::Ident(word) if !is_import || word == "super" || word == "crate" => {
                    let dot = if tokens[..index].iter().rev().take_while(|it| is(it, ".")).count() == 1 {
                        "."
                    } else {
                        ""
                    };
                    *counts.entry(format!("{dot}{word}")).or_default() += 1;
                }
                _ => {}
            }
        }
    }
    let mut counts = Mentions::new();
    add(code, &mut counts);
    counts
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The names of the helpers of a scenario in the first file.
    fn helpers(body: &str, sources: &[&str], exports: bool) -> Vec<String> {
        let scenario = format!("#[test] fn scenario() {{ {body} }}");
        let files = Vec::from_iter(sources.iter().enumerate().map(|(index, text)| {
            let text = format!("{text} {}", if index == 0 { &scenario } else { "" });
            File::new(index.to_string().into(), &syn::parse_file(&text).unwrap(), exports)
        }));
        own_helpers(&files, 0, &syn::parse_str(&scenario).unwrap()).iter().map(|it| it.name.clone()).collect()
    }

    #[test]
    fn only_a_function_that_nothing_else_uses_is_the_scenarios_own() {
        let file =
            "fn own() { deeper() } fn deeper() { deeper() } fn shared() {} pub fn public() {} fn unused() {}
                    fn other() { shared() }";
        assert_eq!(helpers("own(); shared(); public();", &[file], true), ["own", "deeper"]);
        assert_eq!(helpers("own(); shared(); public();", &[file], false), ["own", "deeper", "public"]);
    }

    #[test]
    fn functions_and_their_users_are_found_in_other_files() {
        let sources = [
            "use common::{apart, shared}; fn inherited() {} fn setup() {}",
            "pub fn apart() { it.method() } pub fn shared() {} pub fn renamed() {} pub fn twin() {}
             impl It { pub fn method(&self) {} }",
            "use super::*; use common::renamed as other; fn child() { inherited(); shared(); other() }",
            "fn setup() {} fn another_target() { setup(); it.apart() } pub fn twin() {}",
        ];
        let body = "apart(); shared(); inherited(); setup(); renamed(); twin();";
        assert_eq!(helpers(body, &sources, false), ["setup", "apart", "method"]);
    }
}

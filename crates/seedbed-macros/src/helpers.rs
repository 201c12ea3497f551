//! Finds the functions that serve one scenario alone, so that their `sometimes` checks count as its own.
//!
//! A function that others call too may have a branch that is meant only for them, so only the checks that it makes in
//! every call count. Uses are counted by name, over the scenario's crate and the other test targets that share a file with it.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::{env, fs};

use proc_macro2::{Delimiter, Group, TokenStream, TokenTree};
use quote::{ToTokens, quote};
use syn::{Attribute, Block, Expr, ImplItem, Item, ItemFn, Signature, Stmt, Visibility};

use crate::modules::{self, Source, conditions};
use crate::sometimes::is;

/// How often each name occurs. One that follows a dot is counted with that dot, and one that is surely a function's is
/// counted once more with `()`. One that ends a path is also counted after `::`, and after the path's previous name.
type Mentions = BTreeMap<String, usize>;

struct File {
    path: PathBuf,
    module: Vec<String>,
    /// If it is of another crate, that crate's files.
    other_crate: Option<Vec<PathBuf>>,
    mentions: Mentions,
    functions: Vec<Function>,
    /// Each of its modules that re-exports something, with the names in that `use`. A glob has none.
    re_exports: Vec<(String, Option<Mentions>)>,
}

struct Function {
    name: String,
    /// The name of the innermost module around it.
    module: String,
    is_method: bool,
    is_private: bool,
    /// Whether it can be used without a mention here, as a test or a library's export can.
    has_unseen_users: bool,
    /// Those in its code, its own name included.
    mentions: Mentions,
    /// Its body, after the `cfg`s under which it is compiled. Tokens do not outlive one expansion.
    code: String,
    /// The same with only the `sometimes` checks that every call reaches.
    certain_code: String,
}

/// A function that the scenario calls, and as much of its code as counts for the scenario.
struct Helper<'a> {
    name: &'a str,
    code: &'a str,
}

/// The scenario's body. Each call of a function that only it uses, directly or through others of them, has that
/// function's code beside it, and so under the same `cfg`s.
///
/// It comes with items that make cargo compile this target again if another that shares its checks is edited.
pub(crate) fn inlined(scenario: &ItemFn) -> (TokenStream, TokenStream) {
    // A crate has many scenarios, and one process expands them all.
    static CRATES: Mutex<BTreeMap<PathBuf, Vec<File>>> = Mutex::new(BTreeMap::new());
    let body = scenario.block.to_token_stream();
    let Some(path) = scenario.sig.ident.span().unwrap().local_file().and_then(|it| it.canonicalize().ok())
    else {
        return (body, TokenStream::new());
    };
    // This process is the compiler's.
    let root = env::args_os().map(PathBuf::from).find(|it| it.extension().is_some_and(|it| it == "rs"));
    let root = root.and_then(|it| it.canonicalize().ok()).unwrap_or(path.clone());
    let mut crates = CRATES.lock().expect("nothing panics while it is held");
    let files = crates.entry(root).or_insert_with_key(|root| read(root));
    let Some(home) = files.iter().position(|file| file.path == path) else {
        return (body, TokenStream::new());
    };
    let watched = deciding_files(files).into_iter().filter_map(Path::to_str);
    (
        inline(body, &mut helpers(files, home, scenario)),
        quote!(#(const _: &[u8] = ::core::include_bytes!(#watched);)*),
    )
}

/// The files of the other crates that share a file with a `sometimes` in it.
fn deciding_files(files: &[File]) -> BTreeSet<&Path> {
    let has_check = |file: &&File| file.other_crate.is_none() && file.mentions.contains_key(".sometimes");
    let shares = |paths: &Vec<PathBuf>| files.iter().filter(has_check).any(|it| paths.contains(&it.path));
    files.iter().filter(|file| file.other_crate.as_ref().is_some_and(shares)).map(|it| &*it.path).collect()
}

fn inline(code: TokenStream, helpers: &mut Vec<Helper<'_>>) -> TokenStream {
    let mut tokens = Vec::new();
    for token in code {
        if let TokenTree::Group(group) = &token {
            tokens.push(Group::new(group.delimiter(), inline(group.stream(), helpers)).into());
            continue;
        }
        let called = helpers.iter().position(|helper| is(&token, helper.name) && helper.name != "sometimes");
        tokens.push(token);
        if let Some(place) = called {
            let helper = helpers.remove(place);
            let code = inline(helper.code.parse().unwrap_or_default(), helpers);
            tokens.push(Group::new(Delimiter::Parenthesis, code).into());
            helpers.insert(place, helper);
        }
    }
    TokenStream::from_iter(tokens)
}

fn read(root: &Path) -> Vec<File> {
    let own = modules::of_crate(root);
    let paths = |sources: &[Source]| Vec::from_iter(sources.iter().map(|it| it.path.clone()));
    if !own.iter().any(|it| fs::read_to_string(&it.path).is_ok_and(|text| text.contains(".sometimes"))) {
        return Vec::new();
    }
    let (own_paths, is_library) = (paths(&own), root.ends_with("lib.rs"));
    let mut files = Vec::from_iter(own.into_iter().map(|source| File::new(source, None, is_library)));
    // A root such as `tests/a.rs` shares its folder, and so perhaps its modules, with other targets.
    let folder = root.parent().filter(|_| own_paths.len() > 1 && !is_library && !root.ends_with("main.rs"));
    for entry in folder.into_iter().flat_map(fs::read_dir).flatten().flatten() {
        let is_folder = entry.path().is_dir();
        let other = modules::of_crate(&if is_folder { entry.path().join("main.rs") } else { entry.path() });
        let other_paths = paths(&other);
        let apart = other.into_iter().filter(|source| !own_paths.contains(&source.path));
        files.extend(apart.map(|source| File::new(source, Some(other_paths.clone()), false)));
    }
    files
}

/// The functions that only the scenario uses, and then the shared ones that it calls and that always make a check.
fn helpers<'a>(files: &'a [File], home: usize, scenario: &ItemFn) -> Vec<Helper<'a>> {
    let body = mentions(scenario.block.to_token_stream());
    let own = files.iter().filter(|file| file.other_crate.is_none());
    let functions = own.clone().flat_map(|file| file.functions.iter().map(move |function| (file, function)));
    let mut candidates = Vec::from_iter(functions.clone().filter(|(_, function)| !function.has_unseen_users));
    let (mut reached, mut helpers) = (vec![(&files[home], &body)], Vec::new());
    while let Some(place) = candidates.iter().position(|&(home, function)| {
        let count = |(file, mentions): (&File, _)| {
            if file.can_mean(home, function) { function.count(mentions, file.path == home.path) } else { 0 }
        };
        let uses: usize = reached.iter().copied().map(count).sum();
        let everywhere = || files.iter().map(|file| count((file, &file.mentions))).sum::<usize>();
        uses > 0
            && uses + function.count(&function.mentions, true) == everywhere()
            && is_unambiguous(files, home, function, &reached)
    }) {
        let (file, helper) = candidates.remove(place);
        reached.push((file, &helper.mentions));
        helpers.push(Helper { name: &helper.name, code: &helper.code });
    }
    // A name after a path may be any crate's, and one that two functions of a file have may be either's.
    for (home, function) in functions.filter(|(_, it)| !it.certain_code.is_empty()) {
        let calls = |&(file, mentions): &(&File, &Mentions)| {
            let after =
                |path: &str| mentions.get(&format!("{path}::{}", function.name)).copied().unwrap_or(0);
            let re_exports = own.clone().flat_map(|file| &file.re_exports);
            let mut paths = re_exports
                .filter(|(_, names)| names.as_ref().is_none_or(|names| names.contains_key(&function.name)))
                .map(|(module, _)| module.as_str())
                .chain([&function.module, "crate", "self", "super"]);
            file.can_mean(home, function)
                && (function.count(mentions, false) > after("") || paths.any(|path| after(path) > 0))
        };
        if reached.iter().any(calls)
            && helpers.iter().all(|own| own.name != function.name)
            && home.functions.iter().filter(|it| it.name == function.name).count() == 1
            && is_unambiguous(files, home, function, &reached)
        {
            helpers.push(Helper { name: &function.name, code: &function.certain_code });
        }
    }
    helpers
}

/// The statements of a body that are calls of `sometimes`, as far as the first that can return.
fn certain_checks(body: &Block) -> Vec<&Stmt> {
    // A `?` on an `Outcome` returns only if the run has failed, but one on an `Option` is a branch.
    let can_return = |code: String| code.contains("return") || code.contains('?');
    let statements = body.stmts.iter().take_while(|it| !can_return(it.to_token_stream().to_string()));
    statements
        .filter(|it| matches!(it, Stmt::Expr(Expr::MethodCall(call), _) if call.method == "sometimes"))
        .collect()
}

/// Whether no use from another file can mean another function of that name.
fn is_unambiguous(files: &[File], home: &File, function: &Function, uses: &[(&File, &Mentions)]) -> bool {
    let mut users =
        uses.iter().filter(|(file, mentions)| file.path != home.path && function.count(mentions, false) > 0);
    let rivals = || files.iter().filter(|file| file.path != home.path && file.other_crate.is_none());
    users.all(|(user, _)| {
        rivals()
            .all(|file| file.functions.iter().all(|it| it.name != function.name || !user.can_mean(file, it)))
    })
}

impl Function {
    /// Its uses. In another file than its own, a field or a variable of that name is none.
    fn count(&self, mentions: &Mentions, is_at_home: bool) -> usize {
        let name = format!("{}{}", self.name, if is_at_home { "" } else { "()" });
        let after_dot = self.is_method.then(|| mentions.get(&format!(".{name}"))).flatten();
        mentions.get(&name).into_iter().chain(after_dot).sum()
    }
}

impl File {
    fn new(
        Source { path, module, conditions, code }: Source,
        other_crate: Option<Vec<PathBuf>>,
        exports: bool,
    ) -> Self {
        let name = module.last().map_or("crate", String::as_str).to_owned();
        let mut new = Self {
            path,
            module,
            other_crate,
            mentions: mentions(code.to_token_stream()),
            functions: Vec::new(),
            re_exports: Vec::new(),
        };
        new.add_functions(&code.items, &name, &conditions, exports);
        new
    }

    fn add_functions(&mut self, items: &[Item], module: &str, outer: &TokenStream, exports: bool) {
        let function = |outer: &TokenStream,
                        attributes: &[Attribute],
                        visibility: &Visibility,
                        signature: &Signature,
                        body: &Block| {
            let (mut names, own) =
                (attributes.iter().filter_map(|it| it.path().segments.last()), conditions(attributes));
            Function {
                name: signature.ident.to_string(),
                module: module.into(),
                is_method: signature.receiver().is_some(),
                is_private: matches!(visibility, Visibility::Inherited),
                has_unseen_users: names.any(|name| name.ident == "test" || name.ident == "scenario")
                    || exports && matches!(visibility, Visibility::Public(_)),
                code: quote!(#outer #own #body).to_string(),
                certain_code: match &certain_checks(body)[..] {
                    [] => String::new(),
                    checks => quote!(#outer #own { #(#checks)* }).to_string(),
                },
                mentions: mentions(quote!(#signature #body)),
            }
        };
        let within = |attributes| TokenStream::from_iter([outer.clone(), conditions(attributes)]);
        for item in items {
            match item {
                Item::Fn(it) => self.functions.push(function(outer, &it.attrs, &it.vis, &it.sig, &it.block)),
                Item::Impl(block) if block.trait_.is_none() => {
                    for item in &block.items {
                        if let ImplItem::Fn(it) = item {
                            let of_type =
                                function(&within(&block.attrs), &it.attrs, &it.vis, &it.sig, &it.block);
                            // A name such as `new` may well be another type's.
                            self.functions.push(Function { certain_code: String::new(), ..of_type });
                        }
                    }
                }
                Item::Mod(inner) => {
                    if let Some((_, items)) = &inner.content {
                        self.add_functions(items, &inner.ident.to_string(), &within(&inner.attrs), exports);
                    }
                }
                Item::Use(it) if !matches!(it.vis, Visibility::Inherited) => {
                    let tree = it.tree.to_token_stream();
                    let names = (!tree.to_string().contains('*')).then(|| mentions(tree));
                    self.re_exports.push((module.into(), names));
                }
                _ => {}
            }
        }
    }

    /// Whether the function's name, where it is mentioned here, can stand for that function.
    fn can_mean(&self, home: &File, function: &Function) -> bool {
        let has_own = || !function.is_method && self.functions.iter().any(|own| own.name == function.name);
        let is_visible = match &self.other_crate {
            Some(files) => !function.is_private && files.contains(&home.path),
            None => !function.is_private || self.module.starts_with(&home.module),
        };
        self.path == home.path || is_visible && !has_own()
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
                TokenTree::Ident(word) if !is_import => {
                    let dot = if tokens[..index].iter().rev().take_while(|it| is(it, ".")).count() == 1 {
                        "."
                    } else {
                        ""
                    };
                    *counts.entry(format!("{dot}{word}")).or_default() += 1;
                    let is_called = match &tokens[index + 1..] {
                        [TokenTree::Group(next), ..] => next.delimiter() == Delimiter::Parenthesis,
                        [one, two, three, ..] if is(one, ":") && is(two, ":") => is(three, "<"),
                        rest => rest.first().is_some_and(|next| is(next, "as")),
                    };
                    let ends_path =
                        matches!(&tokens[..index], [.., one, two] if is(one, ":") && is(two, ":"));
                    *counts.entry(format!("{dot}{word}()")).or_default() +=
                        usize::from(is_called || ends_path);
                    if ends_path {
                        let path = tokens[..index - 2].last().filter(|it| matches!(it, TokenTree::Ident(_)));
                        for path in path.map(ToString::to_string).into_iter().chain([String::new()]) {
                            *counts.entry(format!("{path}::{word}")).or_default() += 1;
                        }
                    }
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

    /// The files of a crate. The first is its root, and has a scenario with this body.
    fn files(body: &str, sources: &[&str], exports: bool) -> (Vec<File>, ItemFn) {
        let scenario = format!("#[test] fn scenario() {{ {body} }}");
        let files = sources.iter().enumerate().map(|(index, text)| {
            let code =
                syn::parse_file(&format!("{text} {}", if index == 0 { &scenario } else { "" })).unwrap();
            let module = Vec::from_iter((index > 0).then(|| index.to_string()));
            File::new(
                Source { path: index.to_string().into(), module, conditions: quote!(), code },
                None,
                exports,
            )
        });
        (files.collect(), syn::parse_str(&scenario).unwrap())
    }

    fn helpers(body: &str, sources: &[&str], exports: bool) -> Vec<String> {
        let (files, scenario) = files(body, sources, exports);
        super::helpers(&files, 0, &scenario).iter().map(|it| it.name.into()).collect()
    }

    #[test]
    fn a_field_or_a_variable_of_another_file_is_no_use() {
        let other =
            "use super::*; pub(crate) struct Settings { retries: u8 } fn f(retries: u8) { g(retries) }";
        assert_eq!(helpers("retries();", &["fn retries() {}", other], false), ["retries"]);
    }

    #[test]
    fn a_helpers_name_is_demanded_only_where_it_and_its_call_are_compiled() {
        let common = r#"#[cfg(a)] pub mod metrics { #[cfg(b)] impl It { pub fn judge<A, B>() { sim.sometimes("name", true) } } }"#;
        let (files, scenario) = files("#[cfg(c)] It::judge();", &["", common], false);
        let code = inline(scenario.block.to_token_stream(), &mut super::helpers(&files, 0, &scenario));
        let found = crate::sometimes::names(code);
        assert_eq!(
            quote!(#(#found),*).to_string(),
            quote!(
                #[cfg(c)]
                #[cfg(a)]
                #[cfg(b)]
                "name"
            )
            .to_string()
        );
    }

    #[test]
    fn a_helpers_helper_is_followed_to_its_code_once_even_if_it_calls_itself() {
        let file = r#"fn own() { deeper() } fn deeper() { sim.sometimes("deep", true); deeper() }"#;
        let (files, scenario) = files("own();", &[file], false);
        let code = inline(scenario.block.to_token_stream(), &mut super::helpers(&files, 0, &scenario));
        let found = crate::sometimes::names(code);
        assert_eq!(quote!(#(#found),*).to_string(), quote!("deep").to_string());
    }

    #[test]
    fn a_shared_function_counts_with_the_checks_that_every_call_reaches() {
        let file = r#"fn other() { shared(); uncalled() } fn uncalled() { sim.sometimes("uncalled", true) }
            fn shared() {
                sim.sometimes("always", true);
                if restarts { sim.sometimes("in a branch", true) }
                if !waits { return }
                sim.sometimes("after a return", true);
            }"#;
        let (files, scenario) = files("let uncalled = 1; if rare { shared() }", &[file], false);
        let code = inline(scenario.block.to_token_stream(), &mut super::helpers(&files, 0, &scenario));
        let found = crate::sometimes::names(code);
        assert_eq!(quote!(#(#found),*).to_string(), quote!("always").to_string());
    }

    #[test]
    fn another_types_or_crates_function_is_not_a_shared_one_of_that_name() {
        let common = r#"impl Network { pub fn new() { sim.sometimes("a", true); } } pub fn spawn() { sim.sometimes("b", true); }
            fn other() { Network::new(); spawn() }"#;
        assert_eq!(helpers("Vec::new(); thread::spawn(f);", &["", common], false), [""; 0]);
        assert_eq!(helpers("spawn();", &["", common], false), ["spawn"]);
        assert_eq!(helpers("crate::spawn();", &["", common], false), ["spawn"]);
        assert_eq!(helpers("all::spawn();", &["mod all { pub use crate::*; }", common], false), ["spawn"]);
        for (module, count) in
            [("", 0), ("pub use x::y;", 0), ("use x::spawn;", 0), ("pub use x::{y, spawn};", 1)]
        {
            let root = format!("mod codec {{ {module} }}");
            assert_eq!(helpers("library::codec::spawn();", &[&root, common], false).len(), count, "{module}");
        }
        for sources in [&[common][..], &["pub use seedbed::prelude::*;", common]] {
            assert_eq!(helpers("thread::spawn(f);", sources, false), [""; 0]);
        }
        let inline = format!("pub mod own {{ {common} }}");
        assert_eq!(helpers("own::spawn();", &["", &inline], false), ["spawn"]);
    }

    #[test]
    fn another_target_is_watched_only_if_it_shares_a_file_with_a_check() {
        let sources = ["", r#"pub fn note() { sim.sometimes("name", true) }"#, "pub fn plain() {}", "", ""];
        let (mut files, _) = files("", &sources, false);
        files[3].other_crate = Some(vec!["3".into(), "1".into()]);
        files[4].other_crate = Some(vec!["4".into(), "2".into()]);
        assert_eq!(Vec::from_iter(deciding_files(&files)), [Path::new("3")]);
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
            "fn setup() {} fn another() { setup(); it.apart() } pub fn twin() {}",
        ];
        let body = "apart(); shared(); inherited(); setup(); renamed(); twin();";
        assert_eq!(helpers(body, &sources, false), ["setup", "apart", "method"]);
    }
}

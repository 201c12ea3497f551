//! Hashes of code that outlive its layout.

use std::collections::BTreeSet;
use std::hash::Hasher;

use fnv::FnvHasher;
use proc_macro2::{Delimiter, Group, TokenStream, TokenTree};
use quote::ToTokens;
use syn::UseTree;

use crate::scan::is;

/// The attributes that change no meaning.
const REMARKS: [&str; 6] = ["doc", "allow", "expect", "warn", "deny", "rustfmt"];

/// A hash of some code, without remarks, visibility, the order of imports, or the marks that a formatter adds and removes.
pub(super) fn exact(code: TokenStream) -> u64 {
    let mut words = Vec::new();
    add_words(code, &mut words);
    let mut hasher = FnvHasher::default();
    hasher.write(words.join("\0").as_bytes());
    hasher.finish()
}

fn add_words(code: TokenStream, words: &mut Vec<String>) {
    let begins = |group: &Group, any: &[&str]| {
        group.stream().into_iter().next().is_some_and(|it| any.iter().any(|word| is(&it, word)))
    };
    let is_block =
        |token: &TokenTree| matches!(token, TokenTree::Group(it) if it.delimiter() == Delimiter::Brace);
    let tokens = Vec::from_iter(code);
    let (mut rest, mut imports) = (&tokens[..], BTreeSet::new());
    while let [token, after @ ..] = rest {
        let before = &tokens[..tokens.len() - rest.len()];
        rest = after;
        match (token, after) {
            (_, [TokenTree::Group(next), later @ ..])
                if is(token, "#") && begins(next, &REMARKS)
                    || is(token, "pub") && begins(next, &["crate", "super"]) =>
            {
                rest = later
            }
            _ if is(token, "pub") => {}
            (_, []) if is(token, ",") || is(token, ";") => {}
            (_, [next, ..])
                if is(token, ",") && (is(next, ">") || words.last().is_some_and(|it| it == ",")) => {}
            _ if is(token, "use")
                && let Some(end) = after.iter().position(|it| is(it, ";"))
                && let Ok(tree) = syn::parse2(after[..end].iter().cloned().collect()) =>
            {
                add_imports("use ", &tree, &mut imports);
                rest = &after[end + 1..];
            }
            (TokenTree::Group(group), _) => {
                let is_arm =
                    is_block(token) && matches!(before, [.., one, other] if is(one, "=") && is(other, ">"));
                let is_body = is_arm || is_block(token) && before.last().is_some_and(|it| is(it, "|"));
                let inner = Vec::from_iter(group.stream());
                let is_bare = group.delimiter() == Delimiter::None
                    || is_body && !inner.iter().rev().skip(1).any(|it| is(it, ";"));
                words.extend((!is_bare).then(|| format!("{:?} (", group.delimiter())));
                add_words(group.stream(), words);
                words.extend((!is_bare).then(|| ")".into()));
                let is_last = after.iter().all(|it| is(it, ","));
                words.extend((is_arm && !is_last).then(|| ",".into()));
            }
            _ => words.push(token.to_string()),
        }
    }
    words.extend(imports);
}

fn add_imports(parent: &str, tree: &UseTree, found: &mut BTreeSet<String>) {
    match tree {
        UseTree::Path(path) => add_imports(&format!("{parent}{}::", path.ident), &path.tree, found),
        UseTree::Group(group) => group.items.iter().for_each(|it| add_imports(parent, it, found)),
        leaf => _ = found.insert(format!("{parent}{}", leaf.to_token_stream())),
    }
}

/// The hash that files of release 0.4.0 have. It leaves out all commas and semicolons, and some braces.
pub(super) fn former(code: TokenStream) -> u64 {
    let mut hasher = FnvHasher::default();
    add(code, &mut hasher);
    hasher.finish()
}

fn add(code: TokenStream, hasher: &mut FnvHasher) {
    let mut previous = String::new();
    let mut tokens = code.into_iter().peekable();
    let is_doc = |it: &TokenTree| matches!(it, TokenTree::Group(it) if it.stream().into_iter().next().is_some_and(|it| is(&it, "doc")));
    while let Some(token) = tokens.next() {
        match token {
            _ if is(&token, "#") && tokens.next_if(is_doc).is_some() => {}
            TokenTree::Group(group) => {
                let is_body = group.delimiter() == Delimiter::Brace && ["|", ">"].contains(&&*previous);
                let edge: &[u8] = if is_body || group.delimiter() == Delimiter::None { b"" } else { b"()" };
                hasher.write(&edge[..edge.len() / 2]);
                add(group.stream(), hasher);
                hasher.write(&edge[edge.len() / 2..]);
                previous.clear();
            }
            other => {
                previous = other.to_string();
                if ![",", ";"].contains(&&*previous) {
                    hasher.write(previous.as_bytes());
                    hasher.write_u8(0);
                }
            }
        }
    }
}

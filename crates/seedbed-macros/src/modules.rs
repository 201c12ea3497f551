//! The source files of a crate, found by following its `mod` items.

use std::fs;
use std::path::{Path, PathBuf};

use proc_macro2::TokenStream;
use quote::quote;
use syn::{Attribute, Expr, ExprLit, Item, Lit};

/// One file of a crate.
pub(crate) struct Source {
    pub path: PathBuf,
    /// The names of the modules that lead to it.
    pub module: Vec<String>,
    /// Their `cfg` attributes.
    pub conditions: TokenStream,
    pub code: syn::File,
}

/// The `cfg`s among some attributes, as outer ones.
pub(crate) fn conditions(attributes: &[Attribute]) -> TokenStream {
    let metas = attributes.iter().filter(|it| it.path().is_ident("cfg")).map(|it| &it.meta);
    quote!(#(#[#metas])*)
}

/// Every file of the crate that has this root, as far as it can be read.
pub(crate) fn of_crate(root: &Path) -> Vec<Source> {
    let mut found = Vec::new();
    add_file(root, root.parent().unwrap_or(root), &[], &TokenStream::new(), &mut found);
    found
}

/// `folder` holds the files of its modules.
fn add_file(path: &Path, folder: &Path, module: &[String], outer: &TokenStream, found: &mut Vec<Source>) {
    let read = || Some((path.canonicalize().ok()?, syn::parse_file(&fs::read_to_string(path).ok()?).ok()?));
    let Some((path, code)) = read().filter(|(path, _)| found.iter().all(|it| it.path != *path)) else {
        return;
    };
    let (own, items) = (conditions(&code.attrs), code.items.clone());
    let (conditions, beside) = (quote!(#outer #own), path.with_file_name(""));
    found.push(Source { path, module: module.into(), conditions: conditions.clone(), code });
    add_modules(&items, [&beside, folder], module, &conditions, found);
}

/// A `#[path]` counts from `beside`.
fn add_modules(
    items: &[Item],
    [beside, folder]: [&Path; 2],
    parent: &[String],
    outer: &TokenStream,
    found: &mut Vec<Source>,
) {
    for item in items {
        let Item::Mod(item) = item else { continue };
        let (name, own) = (item.ident.to_string(), conditions(&item.attrs));
        let (inner, conditions, module) =
            (folder.join(&name), quote!(#outer #own), [parent, &[name]].concat());
        let path = item.attrs.iter().find(|it| it.path().is_ident("path"));
        match (&item.content, path.and_then(|it| it.meta.require_name_value().ok()).map(|it| &it.value)) {
            (Some((_, items)), _) => add_modules(items, [&inner, &inner], &module, &conditions, found),
            (None, Some(Expr::Lit(ExprLit { lit: Lit::Str(path), .. }))) => {
                let path = beside.join(path.value());
                add_file(&path, &path.with_file_name(""), &module, &conditions, found);
            }
            (None, _) => {
                for path in [inner.with_extension("rs"), inner.join("mod.rs")] {
                    add_file(&path, &inner, &module, &conditions, found);
                }
            }
        }
    }
}

//! The source files of a crate, found by following its `mod` items.

use std::fs;
use std::path::{Path, PathBuf};

use proc_macro2::TokenStream;
use quote::{ToTokens, quote};
use syn::ext::IdentExt;
use syn::punctuated::Punctuated;
use syn::{Attribute, Item, LitStr, Meta, Token};

/// One file of a crate.
pub(crate) struct Source {
    pub path: PathBuf,
    /// The names of the modules that lead to it.
    pub module: Vec<String>,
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
    add_file(root, root.parent().unwrap_or(root), &[], &mut found);
    found
}

/// `folder` holds the files of its modules.
fn add_file(path: &Path, folder: &Path, module: &[String], found: &mut Vec<Source>) {
    let read = || Some((path.canonicalize().ok()?, syn::parse_file(&fs::read_to_string(path).ok()?).ok()?));
    let Some((path, code)) = read().filter(|(path, _)| found.iter().all(|it| it.path != *path)) else {
        return;
    };
    let (items, beside) = (code.items.clone(), path.with_file_name(""));
    found.push(Source { path: path.clone(), module: module.into(), code });
    add_modules(&items, [&path, &beside, folder], module, found);
}

/// The items are in `file`, and a `#[path]` counts from `beside`.
fn add_modules(
    items: &[Item],
    [file, beside, folder]: [&Path; 3],
    parent: &[String],
    found: &mut Vec<Source>,
) {
    for item in items {
        if let Item::Macro(item) = item
            && item.mac.path.is_ident("include")
            && let Ok(path) = item.mac.parse_body::<LitStr>()
        {
            add_file(&file.with_file_name(path.value()), folder, parent, found);
        }
        let Item::Mod(item) = item else { continue };
        let inner = folder.join(item.ident.unraw().to_string());
        let module = [parent, &[item.ident.to_string()]].concat();
        if let Some((_, items)) = &item.content {
            add_modules(items, [file, &inner, &inner], &module, found);
            continue;
        }
        for path in item.attrs.iter().filter_map(|it| path_in(&it.meta)) {
            let path = beside.join(path);
            add_file(&path, &path.with_file_name(""), &module, found);
        }
        for path in [inner.with_extension("rs"), inner.join("mod.rs")] {
            add_file(&path, &inner, &module, found);
        }
    }
}

/// The file that an attribute gives a module, under any `cfg`.
fn path_in(attribute: &Meta) -> Option<String> {
    match attribute {
        Meta::NameValue(it) if it.path.is_ident("path") => {
            Some(syn::parse2::<LitStr>(it.value.to_token_stream()).ok()?.value())
        }
        Meta::List(it) if it.path.is_ident("cfg_attr") => {
            let parts = it.parse_args_with(Punctuated::<Meta, Token![,]>::parse_terminated).ok()?;
            parts.iter().find_map(path_in)
        }
        _ => None,
    }
}

#[test]
fn files_are_found_however_they_are_named() {
    let folder = tempfile::tempdir().unwrap();
    let root =
        r#"mod r#async; #[cfg_attr(unix, path = "unix.rs")] mod system; mod inner { include!("part.rs"); }"#;
    for (name, text) in [("main.rs", root), ("async.rs", ""), ("unix.rs", ""), ("part.rs", "")] {
        fs::write(folder.path().join(name), text).unwrap();
    }
    let modules = of_crate(&folder.path().join("main.rs")).into_iter().map(|it| it.module.concat());
    assert_eq!(Vec::from_iter(modules), ["", "r#async", "system", "inner"]);
}

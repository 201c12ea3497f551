//! A digest of each statement of the user's code, which the build carries, so that a failure's site has one name in every
//! profile, on every machine, and after any edit of other statements.
//!
//! Cargo compiles a target again whenever a package that it depends on changes, so the lines that can run are never stale.

mod macros;
mod statements;
pub(crate) mod tokens;
mod variables;

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Component, Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::{env, fs};

use proc_macro2::{Literal, TokenStream};
use quote::quote;
use toml::de::{DeTable, DeValue};

/// Registers the lines of this package and of those that it depends on by path. It does so once in a crate, since one
/// process expands all its scenarios.
pub(crate) fn register() -> TokenStream {
    static IS_REGISTERED: AtomicBool = AtomicBool::new(false);
    let (Some(package), Ok(root)) = (env::var_os("CARGO_MANIFEST_DIR"), env::current_dir()) else {
        return TokenStream::new();
    };
    if IS_REGISTERED.swap(true, Ordering::Relaxed) {
        return TokenStream::new();
    }
    let mut packages = BTreeMap::new();
    add_package(Path::new(&package), true, &mut packages);
    let arguments = crate::flags::arguments();
    let mut flags = &crate::flags::meaningful(&arguments) | &crate::flags::of_packages(Path::new(&package));
    match crate::flags::of_command() {
        // The build reports what the command asked cargo for, so cargo's own files are not needed.
        Some(told) => flags.extend(told),
        None => flags.extend(crate::dependencies::observe(&arguments).into_iter().flatten()),
    }
    let remappings = &remappings(arguments.into_iter());
    let root = &root;
    let files = packages
        .iter()
        .flat_map(|(folder, name)| files_in(folder, &[]).into_iter().map(move |path| (folder, name, path)));
    let files = files.filter_map(|(folder, name, path)| {
        let text = fs::read_to_string(&path).ok()?;
        let inner = path.strip_prefix(folder).ok()?;
        let title = format!("{name}/{}", inner.to_str()?);
        let table = Literal::byte_string(&statements::table(&title, &tokens::of(&text)));
        // Cargo spells a path as it was given, but the compiler's own folder has no links in it.
        let spellings = BTreeSet::from([folder.canonicalize().ok()?.join(inner), path]);
        let spellings =
            BTreeSet::from_iter(spellings.iter().flat_map(|path| remapped(path, root, remappings)));
        let spellings = spellings.iter().filter_map(|it| it.to_str());
        Some(quote!(#((#spellings, #table)),*))
    });
    let root = root.to_string_lossy();
    quote! {
        const _: () = {
            #[::seedbed::harness::linkme::distributed_slice(::seedbed::harness::SOURCES)]
            #[linkme(crate = ::seedbed::harness::linkme)]
            static REGISTERED: ::seedbed::harness::Sources = ::seedbed::harness::Sources {
                root: #root,
                is_test: ::core::cfg!(test),
                files: &[#(#files),*],
                flags: &[#(#flags),*],
            };
        };
    }
}

/// The prefixes that the compiler's arguments replace in paths, each with its replacement.
fn remappings(mut arguments: impl Iterator<Item = String>) -> Vec<(PathBuf, PathBuf)> {
    let mut found = Vec::new();
    while let Some(argument) = arguments.next() {
        let Some(rest) = argument.strip_prefix("--remap-path-prefix") else { continue };
        let pair = rest.strip_prefix('=').map(String::from).or_else(|| arguments.next()).unwrap_or_default();
        found.extend(pair.rsplit_once('=').map(|(from, to)| (from.into(), to.into())));
    }
    found
}

/// A path, and what the remappings may make of it.
fn remapped(path: &Path, root: &Path, remappings: &[(PathBuf, PathBuf)]) -> Vec<PathBuf> {
    let others = remappings
        .iter()
        .filter_map(|(from, to)| Some(root.join(to).join(path.strip_prefix(root.join(from)).ok()?)));
    others.chain([path.into()]).collect()
}

/// Adds a package's folder and name, and those of its dependencies.
pub(crate) fn add_package(folder: &Path, is_tested: bool, found: &mut BTreeMap<PathBuf, String>) {
    let text = |folder: &Path| fs::read_to_string(folder.join("Cargo.toml")).unwrap_or_default();
    let own = text(folder);
    let Ok(manifest) = DeTable::parse(&own).map(|table| DeValue::Table(table.into_inner())) else { return };
    let Some(name) = at(&manifest, &["package", "name"]).and_then(DeValue::as_str) else { return };
    if found.insert(folder.into(), name.into()).is_some() {
        return;
    }
    let kinds = &["dependencies", "dev-dependencies"][..1 + usize::from(is_tested)];
    let sections = entries(at(&manifest, &["target"])).map(|(_, section)| section).chain([&manifest]);
    let tables = sections.flat_map(|section| kinds.iter().map(move |kind| at(section, &[kind])));
    // No failure is grouped by a line of seedbed's own.
    let wanted = BTreeMap::from_iter(tables.flat_map(entries).filter(|(name, _)| *name != "seedbed"));
    let mut follow = |from: &Path, dependency: &DeValue<'_>| {
        let path = at(dependency, &["path"]).and_then(DeValue::as_str);
        if let Some(path) = path {
            let mut folder = PathBuf::new();
            for part in from.join(path).components() {
                if part == Component::ParentDir { _ = folder.pop() } else { folder.push(part) }
            }
            add_package(&folder, false, found);
        }
    };
    wanted.values().for_each(|dependency| follow(folder, dependency));
    for outer in folder.ancestors() {
        let text = text(outer);
        let Ok(root) = DeTable::parse(&text).map(|table| DeValue::Table(table.into_inner())) else {
            continue;
        };
        let inherited =
            entries(at(&root, &["workspace", "dependencies"])).filter(|it| wanted.contains_key(it.0));
        let patches = entries(at(&root, &["patch"]).filter(|_| is_tested)).flat_map(|it| entries(Some(it.1)));
        inherited.chain(patches).for_each(|(_, dependency)| follow(outer, dependency));
    }
}

fn at<'v, 'a>(value: &'v DeValue<'a>, keys: &[&str]) -> Option<&'v DeValue<'a>> {
    keys.iter().try_fold(value, |value, &key| Some(value.as_table()?.get(key)?.get_ref()))
}

fn entries<'v, 'a>(value: Option<&'v DeValue<'a>>) -> impl Iterator<Item = (&'v str, &'v DeValue<'a>)> {
    let table = value.and_then(DeValue::as_table).into_iter().flatten();
    table.map(|(key, value)| (key.get_ref().as_ref(), value.get_ref()))
}

/// The Rust files of a package, apart from those in hidden folders, caches and other packages. Links are followed, unless
/// they lead back to one of the `outer` folders, or above it.
pub(crate) fn files_in(folder: &Path, outer: &[PathBuf]) -> BTreeSet<PathBuf> {
    let mut files = BTreeSet::new();
    let Some(real) = folder.canonicalize().ok().filter(|real| outer.iter().all(|it| !it.starts_with(real)))
    else {
        return files;
    };
    let outer = [outer, &[real]].concat();
    for entry in fs::read_dir(folder).into_iter().flatten().flatten() {
        let path = entry.path();
        if !path.is_dir() {
            files.extend(path.extension().is_some_and(|it| it == "rs").then_some(path));
        } else if !entry.file_name().as_encoded_bytes().starts_with(b".")
            && ["Cargo.toml", "CACHEDIR.TAG"].iter().all(|mark| !path.join(mark).exists())
        {
            files.append(&mut files_in(&path, &outer));
        }
    }
    files
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn links_keep_their_spelling_and_are_followed_once() {
        let root = tempfile::tempdir().unwrap();
        let at = |path: &str| root.path().join(path);
        for (name, rest) in [("tested", "dependencies.node.path = '../link'"), ("node", "")] {
            fs::create_dir_all(at(name).join("code")).unwrap();
            fs::write(at(name).join("Cargo.toml"), format!("package.name = '{name}'\n{rest}")).unwrap();
        }
        fs::write(at("tested/code/lib.rs"), "").unwrap();
        for (link, target) in
            [("link", "node"), ("node/src", "tested/code"), ("tested/code/loop", "tested/code")]
        {
            std::os::unix::fs::symlink(at(target), at(link)).unwrap();
        }
        let mut found = BTreeMap::new();
        add_package(&at("tested"), true, &mut found);
        assert_eq!(found[&at("link")], "node");
        assert_eq!(files_in(&at("link"), &[]), [at("link/src/lib.rs")].into());
    }

    #[test]
    fn a_file_is_also_found_by_its_remapped_paths() {
        let arguments = "rustc --remap-path-prefix /home=/build --remap-path-prefix=src=code --remap-path-prefix=/other=/x";
        let remappings = remappings(arguments.split(' ').map(String::from));
        assert_eq!(
            remapped(Path::new("/home/node/src/lib.rs"), Path::new("/home/node"), &remappings),
            ["/build/node/src/lib.rs", "/home/node/code/lib.rs", "/home/node/src/lib.rs"].map(PathBuf::from)
        );
    }

    #[test]
    fn packages_are_followed_through_paths_workspaces_and_patches() {
        let root = tempfile::tempdir().unwrap();
        let root = root.path().canonicalize().unwrap();
        let write = |folder: &str, rest: &str| {
            fs::create_dir_all(root.join(folder)).unwrap();
            let name = folder.rsplit('/').next().unwrap();
            fs::write(root.join(folder).join("Cargo.toml"), format!("package.name = '{name}'\n{rest}"))
                .unwrap();
        };
        write(
            "top",
            "[workspace.dependencies]\nshared.path = 'shared'\nunused.path = 'unused'\n\
             [patch.crates-io]\npatched.path = '../patched'",
        );
        write("top/tested", "[target.'cfg(unix)'.dev-dependencies]\nshared.workspace = true");
        write(
            "top/shared",
            "dependencies.far.path = '../../far'\ndev-dependencies.unused.path = '../unused'",
        );
        ["top/unused", "patched", "far"].into_iter().for_each(|folder| write(folder, ""));
        let mut found = BTreeMap::new();
        add_package(&root.join("top/tested"), true, &mut found);
        assert_eq!(Vec::from_iter(found.values()), ["far", "patched", "shared", "tested"]);
    }
}

//! A digest of each line of the user's code, which the build carries, so that a failure's site has one name in every
//! profile, on every machine, and after any edit of other lines.
//!
//! Cargo compiles a target again whenever a package that it depends on changes, so the lines that can run are never stale.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::Hasher;
use std::path::{Component, Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::{env, fs};

use fnv::FnvHasher;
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
    let remappings = &remappings(env::args_os().filter_map(|it| it.into_string().ok()));
    let root = &root;
    let files = packages.iter().flat_map(|(folder, name)| {
        files_in(folder, &[]).into_iter().filter_map(move |path| {
            let inner = path.strip_prefix(folder).ok()?;
            let title = format!("{name}/{}", inner.to_str()?);
            let lines = Literal::byte_string(&lines(&title, &fs::read_to_string(&path).ok()?));
            // Cargo spells a path as it was given, but the compiler's own folder has no links in it.
            let spellings = BTreeSet::from([folder.canonicalize().ok()?.join(inner), path]);
            let spellings =
                BTreeSet::from_iter(spellings.iter().flat_map(|path| remapped(path, root, remappings)));
            let spellings = spellings.iter().filter_map(|it| it.to_str());
            Some(quote!(#((#spellings, #lines)),*))
        })
    });
    let root = root.to_string_lossy();
    quote! {
        const _: () = {
            #[::seedbed::harness::linkme::distributed_slice(::seedbed::harness::SOURCES)]
            #[linkme(crate = ::seedbed::harness::linkme)]
            static REGISTERED: ::seedbed::harness::Sources =
                ::seedbed::harness::Sources { root: #root, is_test: ::core::cfg!(test), files: &[#(#files),*] };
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
fn add_package(folder: &Path, is_tested: bool, found: &mut BTreeMap<PathBuf, String>) {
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
fn files_in(folder: &Path, outer: &[PathBuf]) -> BTreeSet<PathBuf> {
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

/// Five bytes for each line: its indentation, and a digest that no other line of the file has.
///
/// The digest is of the line's text and the latest function's name. Lines that are alike in those are numbered, and have
/// their count too, so that a new one changes them all and takes the digest of none. They are numbered in the order of
/// the heads of their `impl`s, so that moving one changes nothing. A wait's deadline is left out.
/// Users keep the ids that these lead to, so they must not change.
fn lines(title: &str, text: &str) -> Vec<u8> {
    let (mut function, mut block) = ("", "");
    let keys = Vec::from_iter(text.trim_start_matches('\u{feff}').lines().map(|line| {
        let code = line.trim();
        function = function_named_in(code).unwrap_or(function);
        if code.starts_with("impl ") || code.starts_with("impl<") {
            block = code;
        } else if line.starts_with('}') {
            block = "";
        }
        let indentation =
            line.bytes().map_while(|byte| [(b' ', 1), (b'\t', 4)].iter().find(|it| it.0 == byte));
        let code = code.split_once(".within(").map_or(code, |(wait, _)| wait);
        (
            indentation.fold(0u8, |sum, it| sum.saturating_add(it.1)),
            digest(0, &[title, function, code]),
            block,
        )
    }));
    let mut alike = BTreeMap::<u64, Vec<_>>::new();
    for (index, &(_, key, block)) in keys.iter().enumerate() {
        alike.entry(key).or_default().push((block, index));
    }
    alike.values_mut().for_each(|lines| lines.sort());
    let mut bytes = Vec::new();
    for (index, (indentation, key, block)) in keys.into_iter().enumerate() {
        let (number, count) = (alike[&key].partition_point(|it| *it <= (block, index)), alike[&key].len());
        let digest = digest(key, &[&number.to_string(), &count.to_string()]);
        bytes.push(indentation);
        bytes.extend(((digest >> 32 ^ digest) as u32).to_be_bytes());
    }
    bytes
}

fn function_named_in(code: &str) -> Option<&str> {
    let (before, after) = code.split_once("fn ")?;
    let is_qualifier = |word: &str| word.starts_with("pub") || ["const", "async", "unsafe"].contains(&word);
    after.split(['(', '<']).next().filter(|_| before.split_whitespace().all(is_qualifier))
}

fn digest(key: u64, parts: &[&str]) -> u64 {
    let mut hasher = FnvHasher::default();
    hasher.write(&key.to_le_bytes());
    for part in parts {
        hasher.write(part.as_bytes());
        hasher.write(&[0]);
    }
    hasher.finish()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The digests of the lines that have this text.
    fn digests(code: &str, text: &str) -> Vec<[u8; 4]> {
        let bytes = lines("node/src/lib.rs", code);
        let all = code.lines().zip(bytes.as_chunks::<5>().0).filter(|(line, _)| line.contains(text));
        all.map(|(_, &[_, digest @ ..])| digest).collect()
    }

    const CODE: &str = "fn evict() {\n    a.unwrap();\n}\npub(crate) fn compact<T>() {\n    a.unwrap();\n}\n";

    #[test]
    fn a_digest_outlives_edits_of_other_lines() {
        let before = digests(CODE, "a.unwrap");
        assert_eq!(before, [[107, 39, 8, 230], [16, 14, 56, 250]], "users keep ids");
        for edited in [
            format!("\u{feff}// A comment.\nfn other() {{\n    b.unwrap();\n}}\n{CODE}"),
            CODE.replace("    a", "    b.unwrap();\n    // A fn that is no function.\n        a"),
            CODE.replace('\n', "\r\n").replace("    ", "\t"),
        ] {
            assert_eq!(digests(&edited, "a.unwrap"), before, "{edited}");
        }
        let wait = |limit| digests(&format!("sim.wait(it).within({limit})?;"), "wait");
        assert_eq!(wait("secs(1)"), wait("secs(2)"));
    }

    #[test]
    fn like_lines_keep_their_digests_if_their_impls_change_places() {
        let [ping, pong] =
            ["Ping", "Pong"].map(|it| format!("impl {it} {{\n fn decode() {{\n  a.unwrap();\n }}\n}}\n"));
        let mut swapped = digests(&format!("{pong}{ping}"), "unwrap");
        swapped.reverse();
        assert_eq!(digests(&(ping + &pong), "unwrap"), swapped);
    }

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
    fn a_new_line_never_takes_the_digest_of_an_old_one() {
        let mut all = BTreeSet::new();
        for count in 1..20 {
            let code = format!("fn evict() {{\n{}}}", "a.unwrap();\n".repeat(count));
            assert!(digests(&code, "unwrap").into_iter().all(|digest| all.insert(digest)));
        }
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

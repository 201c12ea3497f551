//! The package's other test executables, which cargo compiles into one directory before it starts any.

use std::path::{Path, PathBuf};
use std::{env, fs};

use seedbed_runner::{Build, Package};

/// Whether the test target whose crate is called `target` has been compiled from its present source, and has no scenario.
pub(super) fn has_no_scenario(package: &Package, target: &str) -> bool {
    let ours = env::current_exe().ok();
    let files = ours.as_deref().and_then(Path::parent).into_iter().flat_map(fs::read_dir).flatten().flatten();
    let is_named = |path: &PathBuf| {
        let name = path.file_name().and_then(|name| name.to_str()?.rsplit_once('-'));
        path.extension().is_none() && name.is_some_and(|(name, _hash)| name == target)
    };
    let named = files.map(|file| file.path()).filter(is_named);
    let mut current = named.filter(|path| is_current(package, target, path).unwrap_or(false)).peekable();
    let is_bare =
        |path: PathBuf| matches!(Build::open(&path).and_then(|build| build.holds_scenarios()), Ok(false));
    current.peek().is_some() && current.all(is_bare)
}

/// Whether an executable is the target's, and no older than its sources. The compiler lists those beside it, as the
/// empty rules of a makefile.
fn is_current(package: &Package, target: &str, executable: &Path) -> Option<bool> {
    let modified = |path: &Path| fs::metadata(path).and_then(|metadata| metadata.modified()).ok();
    let (rules, compiled) = (fs::read_to_string(executable.with_extension("d")).ok()?, modified(executable)?);
    let sources =
        rules.lines().filter_map(|line| line.strip_suffix(':')).map(|path| path.replace("\\ ", " "));
    let sources = Vec::from_iter(sources.map(|path| package.workspace_root.join(path)));
    let is_older = |source: &PathBuf| modified(source).is_some_and(|time| time <= compiled);
    Some(
        package.crate_roots(target).any(|root| sources.iter().any(|it| it == root))
            && sources.iter().all(is_older),
    )
}

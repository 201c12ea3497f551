//! How cargo compiled the test executable that is running.
//!
//! Cargo tells a test neither its features nor the packages that were chosen with it, whose features are unified with its
//! own. But cargo, or nextest, is the test's parent process, and has both on its command line.

use std::os::unix::process::parent_id;
use std::path::{Path, PathBuf};
use std::{env, fs};

use seedbed_format::Recipe;

use super::Features;
use crate::Error;

/// Every flag that a recipe may have. Files travel, and other flags of cargo's can run any program.
const FLAGS: [&str; 6] =
    ["--features", "--all-features", "--no-default-features", "--package", "--workspace", "--exclude"];

/// How this process's executable was compiled, if `cargo test` or nextest has started it.
pub fn recipe_of_this_test() -> Option<Recipe> {
    let parent = PathBuf::from(format!("/proc/{}", parent_id()));
    let line = String::from_utf8(fs::read(parent.join("cmdline")).ok()?).ok()?;
    let (here, executable) = (fs::read_link(parent.join("cwd")).ok()?, env::current_exe().ok()?);
    let package = fs::canonicalize(env::var_os("CARGO_MANIFEST_DIR")?).ok()?;
    let is_root = package.join("Cargo.lock").exists();
    // Each profile has its own directory, which holds `deps`.
    let profile = match executable.ancestors().nth(2)?.file_name()?.to_str()? {
        "debug" => "test",
        other => other,
    };
    let recipe = parse(&line, |directory| !is_root && here.join(directory).starts_with(&package))?;
    Some(Recipe { profile: Some(profile.into()), ..recipe })
}

/// Reads a command line whose words end in zero bytes. `is_in_member` says whether cargo, started in a directory, would
/// choose the test's package by itself.
fn parse(line: &str, is_in_member: impl Fn(&Path) -> bool) -> Option<Recipe> {
    let mut words = line.split_terminator('\0').take_while(|&word| word != "--");
    let program = Path::new(words.next()?).file_name()?.to_str()?;
    if !["cargo", "cargo-nextest"].contains(&program) {
        return None;
    }
    // Any other name may be an alias with flags of its own, and that includes `t`.
    loop {
        match words.next()? {
            "test" | "nextest" => break,
            "--color" | "--config" | "-C" | "-Z" => _ = words.next(),
            flag if flag.starts_with(['-', '+']) => {}
            _ => return None,
        }
    }
    let (mut features, mut packages, mut directory) = (Features::default(), Vec::new(), Path::new(""));
    while let Some(word) = words.next() {
        // Short flags can share a dash, as in `-qF`.
        let short = word.strip_prefix('-').map(|letters| letters.trim_start_matches(['q', 'r', 'v']));
        let (flag, attached) = match short.and_then(|letters| letters.split_at_checked(1)) {
            Some((letter @ ("F" | "p"), rest)) => (
                if letter == "F" { "--features" } else { "--package" },
                (!rest.is_empty()).then(|| rest.trim_start_matches('=')),
            ),
            _ => word.split_once('=').map_or((word, None), |(flag, value)| (flag, Some(value))),
        };
        let mut value = || attached.or_else(|| words.next());
        match flag {
            "--features" => features.features.push(value()?.into()),
            "--all-features" => features.all_features = true,
            "--no-default-features" => features.no_default_features = true,
            "--package" => packages.push(format!("--package={}", value()?)),
            "--exclude" => packages.push(format!("--exclude={}", value()?)),
            "--workspace" | "--all" => packages.push("--workspace".into()),
            "--manifest-path" => directory = Path::new(value()?).parent()?,
            // Another command has compiled what these run.
            "--archive-file" | "--binaries-metadata" => return None,
            _ => {}
        }
    }
    let packages = (!packages.is_empty() || !is_in_member(directory)).then_some(packages);
    Some(Recipe { profile: None, features: features.flags(), packages })
}

/// Refuses a recipe that has a flag which seedbed would not have put there.
pub(super) fn check(recipe: &Recipe) -> Result<(), Error> {
    let mut flags = recipe.features.iter().chain(recipe.packages.iter().flatten());
    match flags.find(|flag| !FLAGS.contains(&flag.split_once('=').map_or(flag.as_str(), |(name, _)| name))) {
        Some(flag) => {
            Err(Error::Input(format!("the file asks for `{flag}`, which chooses no features or packages")))
        }
        None => Ok(()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The recipe's flags, if cargo is started in the member `sim` or else at the root.
    fn flags(line: &str, starts_in_member: bool) -> Option<String> {
        let recipe =
            parse(&line.replace(' ', "\0"), |directory| starts_in_member || directory.ends_with("sim"))?;
        check(&recipe).unwrap();
        Some([recipe.packages.unwrap_or(vec!["alone".into()]), recipe.features].concat().join(" "))
    }

    #[test]
    fn a_command_line_gives_its_features_and_packages() {
        for (line, starts_in_member, expected) in [
            ("/bin/cargo test", false, ""),
            ("cargo -q test name -- --features x", true, "alone"),
            ("cargo --color always --config net.offline=true -Z x test -F a", true, "alone --features=a"),
            ("cargo test -qF fast -rvpsim", true, "--package=sim --features=fast"),
            ("cargo test --manifest-path sim/Cargo.toml -Fb,a", false, "alone --features=a --features=b"),
            (
                "cargo test -p sim --package=app --all-features",
                true,
                "--package=sim --package=app --all-features",
            ),
            ("cargo-nextest nextest run --all --exclude app", true, "--workspace --exclude=app"),
            (
                "cargo test --no-default-features --features node/x",
                false,
                "--features=node/x --no-default-features",
            ),
        ] {
            assert_eq!(flags(line, starts_in_member).as_deref(), Some(expected), "{line}");
        }
        for line in [
            "sh -c test",
            "cargo an-alias test",
            "cargo t",
            "cargo --config test t",
            "cargo-nextest nextest run --archive-file a.tar.zst",
        ] {
            assert_eq!(flags(line, true), None, "{line}");
        }
    }

    #[test]
    fn a_recipe_cannot_configure_cargo() {
        let features = vec!["--config=build.rustc-wrapper='any'".into()];
        assert!(check(&Recipe { features, ..Recipe::default() }).is_err());
    }
}

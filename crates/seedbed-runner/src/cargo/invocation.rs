//! What cargo was asked for, when it compiled the test executable that is running.
//!
//! Cargo, or nextest, is the test's parent process, and its command line says how to compile changed code alike. An alias
//! or a runner hides that, and nothing is then assumed: a build has its own record of what it was compiled from.

use std::os::unix::process::parent_id;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::{env, fs};

use seedbed_format::Recipe;

use super::target::Features;
use crate::error::Error;

/// Every flag that a recipe may have. Files travel, and other flags of cargo's can run any program.
const FLAGS: [&str; 6] =
    ["--features", "--all-features", "--no-default-features", "--package", "--workspace", "--exclude"];

/// A command line of `cargo test` or nextest.
#[derive(Debug, Default)]
pub(super) struct Invocation {
    pub recipe: Recipe,
    /// Where it was given.
    pub directory: PathBuf,
    /// The flags that configure cargo itself. They can run any program, so they are never stored.
    pub configuration: Vec<String>,
    /// The value of `--target`.
    pub platform: Option<String>,
    /// The value of `--target-dir`.
    pub target_directory: Option<PathBuf>,
    /// Whether it names single targets, and so leaves out the others.
    pub names_targets: bool,
    /// The flags that choose targets.
    targets: Vec<String>,
}

impl Invocation {
    /// The one that has started this process, if any.
    pub fn of_this_test() -> Option<Self> {
        let line = line_of_parent()?;
        let here = fs::read_link(format!("/proc/{}/cwd", parent_id())).ok()?;
        let package = fs::canonicalize(env::var_os("CARGO_MANIFEST_DIR")?).ok()?;
        let manifest = fs::read_to_string(package.join("Cargo.toml")).ok()?.parse::<toml::Table>().ok()?;
        let is_root = manifest.contains_key("workspace") && package.join("Cargo.lock").exists();
        let is_inside =
            |directory: &Path| here.join(directory).canonicalize().is_ok_and(|it| it.starts_with(&package));
        let name = manifest.get("package").and_then(|it| it.get("name")?.as_str()).unwrap_or_default();
        let parsed = parse(&line, name, |directory| !is_root && is_inside(directory))?;
        let target_directory = parsed.target_directory.as_ref().map(|directory| here.join(directory));
        Some(Self { directory: here, target_directory, ..parsed })
    }

    /// Cargo, in the same directory and with the same configuration.
    pub fn cargo(&self) -> Command {
        let mut cargo = super::command::cargo();
        cargo.current_dir(Path::new(".").join(&self.directory)).args(&self.configuration);
        cargo.envs(self.target_directory.iter().map(|directory| ("CARGO_TARGET_DIR", directory)));
        cargo.envs(self.platform.iter().map(|platform| ("CARGO_BUILD_TARGET", platform)));
        cargo
    }
}

/// How this process's executable was compiled, if `cargo test` or nextest has started it.
pub fn recipe_of_this_test() -> Option<Recipe> {
    Invocation::of_this_test().map(|invocation| invocation.recipe)
}

/// A command that has cargo start this process's executable again, up to the test's own arguments. `package` is the test's.
pub fn command_of_this_test(package: Option<&str>) -> Option<Vec<String>> {
    let Some(Invocation { recipe, targets, configuration, platform, .. }) = Invocation::of_this_test() else {
        return alias_again(&line_of_parent()?, env::args().skip(1));
    };
    let profile = recipe.profile.filter(|name| name != "test").map(|name| match name.as_str() {
        "release" => "--release".into(),
        _ => format!("--profile={name}"),
    });
    let own = || package.iter().flat_map(|&name| ["--package".into(), name.into()]).collect();
    let chosen = recipe.packages.unwrap_or_else(own).into_iter().chain(recipe.features).chain(targets);
    let flags = profile.into_iter().chain(chosen).chain(configuration);
    let flags = flags.chain(platform.map(|it| format!("--target={it}")));
    Some(["cargo".into(), "test".into()].into_iter().chain(flags).chain(["--".into()]).collect())
}

/// The `--config` flags that may have set a single package's assertions for this test. No build can see those.
pub(super) fn settings_of_packages() -> Vec<String> {
    let mut line = line_of_parent().unwrap_or_default();
    if Invocation::of_this_test().is_none() && line.split('\0').next().is_some_and(is_cargo) {
        // One alias may use another, so all count.
        let commands = super::command::cargo().arg("--list").output().map(|it| it.stdout).unwrap_or_default();
        line += &String::from_utf8_lossy(&commands).replace([' ', '\n'], "\0");
    }
    let sets_assertions = |word: &&str| {
        let file =
            word.ends_with(".toml").then(|| Path::new(&format!("/proc/{}/cwd", parent_id())).join(word));
        let text = file.and_then(|file| fs::read_to_string(file).ok()).unwrap_or(word.to_string());
        text.contains(".package.")
            && ["debug-assertions", "overflow-checks"].iter().any(|key| text.contains(key))
    };
    let words = Vec::from_iter(line.split('\0'));
    let values = words
        .windows(2)
        .filter_map(|pair| pair[1].strip_prefix("--config=").or((pair[0] == "--config").then_some(pair[1])));
    values.filter(sets_assertions).map(|it| format!("--config={it}")).collect()
}

fn is_cargo(program: &str) -> bool {
    Path::new(program).ends_with("cargo")
}

fn line_of_parent() -> Option<String> {
    fs::read_to_string(format!("/proc/{}/cmdline", parent_id())).ok()
}

/// An alias means the same again. But if it gives the test `arguments` of its own, more may not get there as they are.
fn alias_again(line: &str, mut arguments: impl Iterator<Item = String>) -> Option<Vec<String>> {
    let words = Vec::from_iter(line.split_terminator('\0'));
    let (program, rest) = words.split_first()?;
    let is_plain = is_cargo(program) && arguments.all(|it| rest.contains(&it.as_str()));
    let flags = rest.iter().copied().take_while(|&word| word != "--");
    is_plain.then(|| ["cargo"].into_iter().chain(flags).chain(["--"]).map(String::from).collect())
}

/// Reads a command line whose words end in zero bytes. `is_in_member` says whether cargo, started in a directory, would
/// choose the test's package by itself, which has this `name`.
fn parse(line: &str, name: &str, is_in_member: impl Fn(&Path) -> bool) -> Option<Invocation> {
    let mut words = line.split_terminator('\0').take_while(|&word| word != "--");
    let program = Path::new(words.next()?).file_name()?.to_str()?;
    if !["cargo", "cargo-nextest"].contains(&program) {
        return None;
    }
    let (mut subcommand, mut invocation, mut profile) = (None, Invocation::default(), "test");
    let (mut features, mut packages, mut directory) = (Features::default(), Vec::new(), Path::new(""));
    while let Some(word) = words.next() {
        // Short flags can share a dash, as in `-qF`.
        let short = word.strip_prefix('-').map(|letters| letters.trim_start_matches(['q', 'r', 'v']));
        if short.is_some_and(|rest| word[..word.len() - rest.len()].contains('r')) {
            profile = "release";
        }
        let (flag, attached) = match short.and_then(|letters| letters.split_at_checked(1)) {
            Some((letter @ ("F" | "p" | "Z"), rest)) => {
                (letter, (!rest.is_empty()).then(|| rest.trim_start_matches('=')))
            }
            _ => word.split_once('=').map_or((word, None), |(flag, value)| (flag, Some(value))),
        };
        let mut value = || attached.or_else(|| words.next());
        match flag {
            "--features" | "F" => features.features.push(value()?.into()),
            "--all-features" => features.all_features = true,
            "--no-default-features" => features.no_default_features = true,
            "--package" | "p" => packages.push(format!("--package={}", value()?)),
            "--exclude" => packages.push(format!("--exclude={}", value()?)),
            "--workspace" | "--all" => packages.push("--workspace".into()),
            "--manifest-path" => directory = Path::new(value()?).parent()?,
            "--release" => profile = "release",
            // Nextest has profiles of its own.
            "--profile" if subcommand == Some("test") => profile = value()?,
            "--cargo-profile" => profile = value()?,
            "--config" => invocation.configuration.push(format!("--config={}", value()?)),
            "Z" => invocation.configuration.push(format!("-Z{}", value()?)),
            "--offline" | "--locked" | "--frozen" => invocation.configuration.push(flag.into()),
            "--target" => invocation.platform = Some(value()?.into()),
            "--target-dir" => invocation.target_directory = Some(value()?.into()),
            "--lib" | "--bin" | "--test" | "--example" | "--bench" => {
                invocation.names_targets = true;
                invocation.targets.push(if flag == "--lib" {
                    flag.into()
                } else {
                    format!("{flag}={}", value()?)
                });
            }
            "--bins" | "--tests" | "--examples" | "--benches" | "--all-targets" => {
                invocation.targets.push(flag.into())
            }
            "--color" | "-C" => _ = value(),
            // Another command has compiled what these run.
            "--archive-file" | "--binaries-metadata" => return None,
            _ if subcommand.is_some() || word.starts_with(['-', '+']) => {}
            "test" | "nextest" => subcommand = Some(word),
            // Any other name may be an alias with flags of its own, and that includes `t`.
            _ => return None,
        }
    }
    subcommand?;
    let names_no_other = packages.iter().all(|it| it.strip_prefix("--package=") == Some(name));
    let packages = (!names_no_other || !is_in_member(directory)).then_some(packages);
    let recipe = Recipe { profile: Some(profile.into()), features: features.flags(), packages };
    Some(Invocation { recipe, ..invocation })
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
        let recipe = parse(&line.replace(' ', "\0"), "own", |directory| {
            starts_in_member || directory.ends_with("sim")
        })?
        .recipe;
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
    fn a_command_line_gives_its_profile() {
        for (line, expected) in [
            ("cargo test -p rust -Fr -- --release", "test"),
            ("cargo test --release", "release"),
            ("cargo test -qrp sim", "release"),
            ("cargo test --profile fuzz", "fuzz"),
            ("cargo-nextest nextest run --profile ci", "test"),
            ("cargo-nextest nextest run -r --profile=ci", "release"),
            ("cargo-nextest nextest run --cargo-profile=fuzz -P ci", "fuzz"),
        ] {
            let recipe = parse(&line.replace(' ', "\0"), "own", |_| true).unwrap().recipe;
            assert_eq!(recipe.profile.as_deref(), Some(expected), "{line}");
        }
    }

    #[test]
    fn an_alias_is_repeated_unless_it_gives_the_test_arguments() {
        for (line, arguments, expected) in [
            ("/bin/cargo t -F store/fast", "", Some("cargo t -F store/fast --")),
            (
                "cargo t --test slow adds -- --nocapture",
                "adds --nocapture",
                Some("cargo t --test slow adds --"),
            ),
            ("cargo loud", "--nocapture", None),
            ("cargo bench", "--bench", None),
            ("sh -c test", "", None),
        ] {
            let again = alias_again(&line.replace(' ', "\0"), arguments.split_whitespace().map(String::from));
            assert_eq!(again.map(|words| words.join(" ")).as_deref(), expected, "{line}");
        }
    }

    #[test]
    fn a_recipe_cannot_configure_cargo() {
        let features = vec!["--config=build.rustc-wrapper='any'".into()];
        assert!(check(&Recipe { features, ..Recipe::default() }).is_err());
    }
}

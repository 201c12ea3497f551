//! What a running test asks cargo about itself and its package's other tests.

use std::env;
use std::path::{Path, PathBuf};

use super::command::output;
use super::image_sources;
use super::invocation::{Invocation, recipe_of_this_test, settings_of_packages};
use super::output::Directories;
use super::package::Package;
use crate::build::Compilation;
use crate::libraries::SEARCH_PATH;
use crate::{Build, Error};

impl Build {
    /// This process's executable, and the target directory that it belongs to.
    pub fn of_this_test() -> Result<(Self, PathBuf), Error> {
        check_images_of_this_test()?;
        let executable = env::current_exe().map_err(|error| Error::Io("/proc/self/exe".into(), error))?;
        let told = directories_of_this_test().filter(|directories| directories.hold(&executable));
        let directories = told.unwrap_or_else(|| {
            // Cargo marks a directory that it has made as a cache.
            let marked = executable.ancestors().find(|directory| directory.join("CACHEDIR.TAG").exists());
            let target_directory = PathBuf::from(marked.unwrap_or(Path::new("target")));
            Directories { build_directory: target_directory.clone(), target_directory }
        });
        // Cargo tells a test where its shared libraries are.
        let libraries = env::var_os(SEARCH_PATH).unwrap_or_default();
        let compiled = env::split_paths(&libraries).filter(|directory| directories.hold(directory));
        let mut build = Self::open_compiled(&executable, compiled)?;
        *build.compilation =
            Compilation { recipe: recipe_of_this_test(), configuration: settings_of_packages() };
        Ok((build, directories.target_directory))
    }
}

fn check_images_of_this_test() -> Result<(), Error> {
    if let [Some(list), Some(package)] = [image_sources::LIST, "CARGO_MANIFEST_DIR"].map(env::var_os)
        // A test in one of nextest's archives is told of a list that it has left behind.
        && Path::new(&list).exists()
        && let Some(changed) = image_sources::invalidate_if_changed(list.as_ref(), package.as_ref())?
    {
        return Err(Error::Input(format!(
            "{} has changed since it was packed, or is new, and cargo has not noticed; run the tests again, which packs it anew",
            changed.display()
        )));
    }
    Ok(())
}

fn directories_of_this_test() -> Option<Directories> {
    let mut cargo = Invocation::of_this_test().unwrap_or_default().cargo();
    cargo.args(["metadata", "--no-deps", "--format-version=1"]);
    if let Some(package) = env::var_os("CARGO_MANIFEST_DIR") {
        cargo.arg("--manifest-path").arg(Path::new(&package).join("Cargo.toml"));
    }
    serde_json::from_slice(&output(&mut cargo).ok()?.stdout).ok()
}

impl Package {
    /// Whether the test target whose crate is called `target` has no scenario, when it is compiled as the running test
    /// was. Cargo has usually just done that. It is not asked if the user chose single targets, or started the test by hand.
    pub fn is_without_scenarios(&self, target: &str) -> Result<bool, Error> {
        let invocation = Invocation::of_this_test().unwrap_or_default();
        if invocation.names_targets || env::var_os("CARGO").is_none() {
            return Ok(false);
        }
        let guess = if cfg!(debug_assertions) { "test" } else { "release" };
        let mut command = self.test_command(invocation.cargo(), &invocation.recipe, &self.select(target)?);
        command.arg(format!("--profile={}", invocation.recipe.profile.as_deref().unwrap_or(guess)));
        Ok(self.compile_builds(&mut command)?.is_empty())
    }
}

//! What cargo has compiled, and where. The layout of its directories is its own affair and changes, so nothing is read
//! from the shape of a path.

use std::path::{Path, PathBuf};
use std::process::Command;

use seedbed_format::Provenance;
use serde::Deserialize;
use serde::de::DeserializeOwned;

use super::command::output;
use super::image_sources;
use super::package::{CargoTarget, Package};
use crate::build::Build;
use crate::error::Error;

/// The part of `cargo metadata` that says where a workspace is compiled to.
#[derive(Clone, Debug, Default, Deserialize)]
pub(super) struct Directories {
    pub target_directory: PathBuf,
    /// Where intermediate files and tests go, which is the same unless it is configured.
    pub build_directory: PathBuf,
}

impl Directories {
    /// Whether `path` exists, and is in one of them.
    pub fn hold(&self, path: &Path) -> bool {
        let mut roots =
            [&self.target_directory, &self.build_directory].into_iter().flat_map(|it| it.canonicalize());
        path.canonicalize().is_ok_and(|path| roots.any(|root| path.starts_with(root)))
    }
}

/// The part of cargo's `compiler-artifact` message that announces an executable.
#[derive(Deserialize)]
struct Compiled {
    package_id: Option<String>,
    target: CargoTarget,
    profile: CargoProfile,
    features: Vec<String>,
    executable: PathBuf,
    manifest_path: Option<PathBuf>,
}

/// What cargo says of a build script.
#[derive(Deserialize)]
struct ScriptOutput {
    /// Each is a directory, perhaps after a kind such as `native=`.
    linked_paths: Vec<String>,
    package_id: Option<String>,
    #[serde(default)]
    env: Vec<(String, PathBuf)>,
}

#[derive(Deserialize)]
struct CargoProfile {
    test: bool,
}

impl Package {
    /// Runs a [`test_command`](Self::test_command), and returns the executables of this package that hold scenarios, each
    /// with its target's name. They are sorted by that, and a test comes before a library, and that before a program.
    pub(super) fn compile_builds(&self, command: &mut Command) -> Result<Vec<(String, Build)>, Error> {
        let mut report = self.compile(command)?;
        if self.invalidate_changed_images(&report)? {
            report = self.compile(command)?;
        }
        let linked = messages::<ScriptOutput>(&report).flat_map(|it| it.linked_paths);
        let linked = linked.filter_map(|path| Some(PathBuf::from(&path[path.find('/')?..])));
        let linked = Vec::from_iter(linked.filter(|directory| self.directories.hold(directory)));
        let mut builds = Vec::new();
        let mut tests = Vec::from_iter(self.compiled_tests(&report));
        tests.sort_by_key(|Compiled { target, .. }| {
            (target.name.replace('-', "_"), target.kind != ["test"], target.kind == ["bin"])
        });
        for compiled in tests {
            let mut build = Build::open_compiled(&compiled.executable, linked.clone())?;
            build.provenance = Provenance { commit: self.commit(), features: Some(compiled.features) };
            if build.holds_scenarios()? {
                builds.push((compiled.target.name, build));
            }
        }
        Ok(builds)
    }

    /// Returns cargo's messages.
    fn compile(&self, command: &mut Command) -> Result<Vec<u8>, Error> {
        let output = output(command)?;
        if output.status.success() { Ok(output.stdout) } else { Err(Error::Compile(self.name.clone())) }
    }

    fn compiled_tests(&self, report: &[u8]) -> impl Iterator<Item = Compiled> {
        messages::<Compiled>(report).filter(|it| {
            it.profile.test && it.manifest_path.as_ref().is_none_or(|path| *path == self.manifest_path)
        })
    }

    /// Says whether the tests hold an image that cargo should have packed again, as it then will.
    fn invalidate_changed_images(&self, report: &[u8]) -> Result<bool, Error> {
        let id = self.compiled_tests(report).find_map(|it| it.package_id);
        let mut variables =
            messages::<ScriptOutput>(report).filter(|it| it.package_id == id).flat_map(|it| it.env);
        let Some((_, list)) = variables.find(|(name, _)| name == image_sources::LIST) else {
            return Ok(false);
        };
        Ok(image_sources::invalidate_if_changed(&list, &self.manifest_path.with_file_name(""))?.is_some())
    }
}

/// Cargo's messages of one kind.
fn messages<T: DeserializeOwned>(report: &[u8]) -> impl Iterator<Item = T> {
    report.split(|byte| *byte == b'\n').flat_map(serde_json::from_slice)
}

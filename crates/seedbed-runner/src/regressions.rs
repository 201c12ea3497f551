//! Failures that are checked in, to be tried before any seed.
//!
//! A seed finds a different schedule as soon as the code changes. A kept schedule names its events by
//! their causes, so it goes on forcing its race until those events themselves change.

use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use seedbed_format::{Artifact, Evidence, KnownFailures, Trace, Which};
use walkdir::{DirEntry, WalkDir};

use crate::cargo::{Package, Target};
use crate::error::Error;
use crate::replay::only_failures;

const DIRECTORY: &str = "seedbed-regressions";
const KNOWN: &str = "known.toml";

/// One test target's directory in a package's `seedbed-regressions`. Each target has its own, so that a test can
/// tell a file whose scenario is gone from one that another target will try.
#[derive(Clone, Debug)]
pub struct Regressions {
    directory: PathBuf,
}

impl Regressions {
    /// Those of the test target whose crate is called `target`, in the package whose manifest is in `package_directory`.
    pub fn of(package_directory: &Path, target: &str) -> Self {
        Self { directory: package_directory.join(DIRECTORY).join(target) }
    }

    /// The test target that `file` is kept for, if it is kept in this workspace. It has no build beside it to ask.
    pub fn target_of(file: &Path) -> Option<Target> {
        let file = fs::canonicalize(file).ok()?;
        let is_of_target = |it: &&Path| it.parent().is_some_and(|root| root.ends_with(DIRECTORY));
        let directory = file.parent()?.ancestors().find(is_of_target)?;
        let (package, test) = (Package::find_around(None, directory).ok()?, directory.file_name()?.to_str()?);
        package.has_crate(test).then(|| Target {
            package: Some(package.name),
            test: Some(test.into()),
            ..Target::default()
        })
    }

    /// The directories of `package` that keep any, found without cargo: `place`, those above it, and those in its workspace.
    /// One that has no manifest to say whose it is may be any package's.
    pub fn homes_around(place: &Path, package: Option<&str>) -> Vec<PathBuf> {
        let manifest =
            |it: &Path| fs::read_to_string(it.join("Cargo.toml")).ok()?.parse::<toml::Table>().ok();
        let above = Vec::from_iter(place.ancestors().map(|it| (it, manifest(it))));
        let is_root = |(_, manifest): &&(_, Option<toml::Table>)| {
            manifest.as_ref().is_some_and(|it| it.contains_key("workspace"))
        };
        let root = above.iter().find(is_root).or(above.iter().find(|it| it.0.join("Cargo.toml").exists()));
        let is_source = |it: &DirEntry| {
            let is_hidden = it.file_name().as_encoded_bytes().starts_with(b".");
            it.depth() == 0
                || it.file_type().is_dir() && !is_hidden && !it.path().join("CACHEDIR.TAG").exists()
        };
        let below =
            root.into_iter().flat_map(|(root, _)| WalkDir::new(root).into_iter().filter_entry(is_source));
        let above = place.ancestors().take_while(|it| root.is_none_or(|(root, _)| it.starts_with(root)));
        let is_its = |home: &PathBuf| {
            let name = || Some(manifest(home)?.get("package")?.get("name")?.as_str()?.to_owned());
            Self::exist_in(home) && package.zip(name()).is_none_or(|(wanted, name)| wanted == name)
        };
        above.map(PathBuf::from).chain(below.flatten().map(DirEntry::into_path)).filter(is_its).collect()
    }

    /// Whether a package has a directory for them.
    pub fn exist_in(package_directory: &Path) -> bool {
        package_directory.join(DIRECTORY).is_dir()
    }

    /// Keeps a failure's shrunk schedule, and returns the new file's path. The original schedule,
    /// which can be a thousand times larger, is left out. A digested schedule must first be
    /// [restored](crate::Runner::restore) and [measured](crate::Runner::measure), since the file will outlive its build.
    ///
    /// It replaces a file of the same run and schedule, and takes over what only that one has recorded of the same
    /// build. On another, the bug may be far rarer.
    pub fn keep(&self, trace: &Trace) -> Result<PathBuf, Error> {
        let artifact = trace.artifact().ok_or_else(|| only_failures(trace, "a schedule to keep"))?;
        let mut artifact = Artifact { original: artifact.shrunk.clone(), ..artifact.clone() };
        let mut replaced = Vec::new();
        for path in files_under(&self.directory)? {
            if let Ok(old) = Trace::read(&path)
                && let Some(was) =
                    old.artifact().filter(|it| old.run == trace.run && it.shrunk == artifact.shrunk)
            {
                if old.build == trace.build {
                    let rates = [artifact.rate.take(), was.rate.clone()].into_iter().flatten();
                    artifact.rate = rates.max_by_key(|rate| rate.failures);
                    artifact.exposure = artifact.exposure.or(was.exposure.clone());
                    artifact.acceptance = artifact.acceptance.or(was.acceptance.clone());
                }
                replaced.push(path);
            }
        }
        let decisions = artifact.shrunk.schedule.decisions();
        let kept = trace.with_evidence(Evidence::failed(artifact));
        if kept.digested(Which::Shrunk).is_some() || Trace::size_of(&kept.encode()) > Trace::BYTES_MAX {
            return Err(Error::Input(format!(
                "shrinking left {decisions} decisions, which are too many to keep; find the failure in a smaller run"
            )));
        }
        let path = kept.save_in(&self.directory).map_err(|error| Error::Io(self.directory.clone(), error))?;
        for old in replaced.into_iter().filter(|old| *old != path) {
            fs::remove_file(&old).map_err(|error| Error::Io(old, error))?;
        }
        Ok(path)
    }

    /// Every kept failure, in the order of their paths. A file that cannot be read is an error,
    /// since skipping it would drop a test unnoticed.
    pub fn load(&self) -> Result<Vec<(PathBuf, Trace)>, Error> {
        files_under(&self.directory)?
            .into_iter()
            .map(|path| Ok((path.clone(), Trace::read(&path)?)))
            .collect()
    }

    /// Where the target's known failures are listed.
    pub fn known_path(&self) -> PathBuf {
        // A target called `my-nights` has the crate `my_nights`, and its folder may have either name.
        let is_ours = |folder: &PathBuf| {
            let crate_name = |path: &Path| Some(path.file_name()?.to_string_lossy().replace('-', "_"));
            crate_name(folder) == crate_name(&self.directory)
        };
        let siblings = self.directory.parent().and_then(|root| fs::read_dir(root).ok());
        let mut folders = Vec::from_iter(siblings.into_iter().flatten().flatten().map(|entry| entry.path()));
        folders.sort();
        let mut lists = folders.into_iter().rev().filter(is_ours).map(|folder| folder.join(KNOWN));
        lists.find(|list| list.exists()).unwrap_or_else(|| self.directory.join(KNOWN))
    }

    /// The target's known failures. There are none if it has no such file.
    pub fn known(&self) -> Result<KnownFailures, Error> {
        let path = self.known_path();
        if !path.exists() {
            return Ok(KnownFailures::default());
        }
        KnownFailures::read(&path).map_err(|error| Error::Input(error.to_string()))
    }

    /// Every file that is kept in a package, with the target whose directory it is in, if any.
    pub fn all(package_directory: &Path) -> Result<Vec<(PathBuf, Option<String>)>, Error> {
        let root = package_directory.join(DIRECTORY);
        let target = |file: &Path| {
            let outermost = file.parent()?.strip_prefix(&root).ok()?.iter().next()?;
            Some(outermost.to_string_lossy().into_owned())
        };
        Ok(files_under(&root)?.into_iter().map(|file| (file.clone(), target(&file))).collect())
    }
}

/// The traces in a directory, at any depth, in order.
fn files_under(directory: &Path) -> Result<Vec<PathBuf>, Error> {
    let listed = fs::read_dir(directory).and_then(|files| files.map(|file| Ok(file?.path())).collect());
    let mut paths: Vec<PathBuf> = match listed {
        Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
        other => other.map_err(|error| Error::Io(directory.into(), error))?,
    };
    paths.sort();
    let mut files = Vec::new();
    for path in paths {
        if path.is_dir() {
            files.extend(files_under(&path)?);
        } else if path.extension().is_some_and(|extension| extension == Trace::EXTENSION)
            && !has_attributes(&path)
        {
            files.push(path);
        }
    }
    Ok(files)
}

/// Whether this is where macOS has put another file's attributes, as it does in archives and on foreign disks.
fn has_attributes(file: &Path) -> bool {
    file.file_name().is_some_and(|name| name.as_encoded_bytes().starts_with(b"._"))
        && Trace::read(file).is_err()
}

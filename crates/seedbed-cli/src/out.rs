//! The folder that a command's artifacts and reports go to.
//!
//! A folder named by `--out` holds the results of one command. What an earlier one left is removed before anything
//! can go wrong, so that it is never taken for the new result. Users keep their own files there too, even copies of
//! artifacts, so artifacts and builds are removed only if the folder's list says that a command wrote them.

use std::ffi::{OsStr, OsString};
use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::ffi::OsStrExt;
use std::path::{Component, Path, PathBuf};

use anyhow::Context;
use seedbed_fleet::local::remove_abandoned_clusters;
use seedbed_format::{Digest, Trace, write_whole};
use seedbed_report::Reporter;
use seedbed_runner::{Build, JudgedRun};

use crate::args::OUT_DEFAULT;
use crate::claim::Claim;
use crate::exit::BadInput;

/// Names the artifacts and builds that commands wrote, one on each line.
const LIST: &str = ".seedbed-files";

/// `--out`, or the default folder. The default gets no reports, and is never emptied.
pub struct OutFolder {
    path: PathBuf,
    /// Present for `--out`.
    claimed: Option<Claim>,
    /// Whether no other command can be using the folder. Otherwise listed files stay.
    is_alone: bool,
}

/// Removes the earlier reports of a command whose arguments were refused, so that nobody takes them for its own.
pub fn remove_reports_named_in(arguments: &[OsString]) {
    let command = arguments.iter().skip(1).find(|word| !word.as_bytes().starts_with(b"-"));
    let apart = arguments.windows(2).filter(|pair| pair[0] == "--out").map(|pair| pair[1].as_bytes());
    let joined = arguments.iter().filter_map(|word| word.as_bytes().strip_prefix(b"--out="));
    if command.is_some_and(|command| ["run", "sweep", "wait"].iter().any(|name| command == name)) {
        // The refusal is the error to show.
        apart.chain(joined).for_each(|out| _ = Reporter::remove_reports(Path::new(OsStr::from_bytes(out))));
    }
}

impl OutFolder {
    /// Removes the reports and artifacts of earlier commands from `out`.
    pub fn prepare(out: Option<&Path>) -> anyhow::Result<Self> {
        let mut folder =
            Self { path: out.unwrap_or(Path::new(OUT_DEFAULT)).into(), claimed: None, is_alone: false };
        remove_abandoned_clusters(&folder.path);
        if out.is_some() {
            folder.claim().with_context(|| format!("cannot write in {}", folder.path.display()))?;
        }
        Ok(folder)
    }

    fn claim(&mut self) -> anyhow::Result<()> {
        fs::create_dir_all(&self.path)?;
        let claim = Claim::take(&self.path)?;
        self.is_alone = claim.is_locked();
        self.claimed = Some(claim);
        Reporter::remove_reports(&self.path)?;
        self.remove_listed(is_artifact)?;
        Ok(())
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Where the reports go, if they are wanted.
    pub fn for_reports(&self) -> Option<PathBuf> {
        self.claimed.is_some().then(|| self.path.clone())
    }

    /// Refuses a folder in which the reports would replace someone else's files.
    pub fn check_room_for_reports(&self) -> Result<(), BadInput> {
        let checked = self.for_reports().map_or(Ok(()), |folder| Reporter::check_room_for_reports(&folder));
        checked.map_err(|error| BadInput(error.to_string()))
    }

    /// Removes the builds of earlier commands except the `current` ones, unless the user has artifacts here that may need them.
    pub fn remove_other_builds(&self, current: impl IntoIterator<Item = Digest>) -> io::Result<()> {
        // A user may have given an artifact any name.
        let needs_a_build =
            |file: PathBuf| is_artifact(&file) || file.is_file() && Trace::read(&file).is_ok();
        if !self.is_alone || fs::read_dir(&self.path)?.flatten().any(|entry| needs_a_build(entry.path())) {
            return Ok(());
        }
        let current =
            Vec::from_iter(current.into_iter().flat_map(|build| Build::kept_files(&self.path, build)));
        self.remove_listed(|file| current.iter().all(|it| it != file))
    }

    /// Saves a run's file, with its build beside it, and returns the file's path.
    pub fn save(&self, judged: &JudgedRun, build: &Build) -> anyhow::Result<PathBuf> {
        self.will_write_run(&judged.trace, judged.verdict.checksum)?;
        self.will_keep(build.digest())?;
        Ok(build.save_with(&judged.trace, &self.path)?)
    }

    /// Lists the files of a build that is about to be kept here.
    pub fn will_keep(&self, build: Digest) -> io::Result<()> {
        Build::kept_files(&self.path, build).iter().try_for_each(|file| self.will_write(file))
    }

    /// Lists the files of a run and of its later failures, which are about to be written here. Returns the run's.
    pub fn will_write_run(&self, trace: &Trace, checksum: Digest) -> io::Result<PathBuf> {
        let file = self.path.join(trace.file_name(checksum));
        for index in 0..trace.artifacts().len().max(1) {
            self.will_write(&Trace::failure_path(&file, index))?;
        }
        Ok(file)
    }

    /// Lists a file that is about to be written here, unless it exists already.
    pub fn will_write(&self, file: &Path) -> io::Result<()> {
        if self.claimed.is_none() || file.exists() {
            return Ok(());
        }
        list_as_written(&self.path, file)
    }

    fn remove_listed(&self, is_stale: impl Fn(&Path) -> bool) -> io::Result<()> {
        let list = self.path.join(LIST);
        if !self.is_alone || !list.exists() {
            return Ok(());
        }
        let mut kept = String::new();
        let named = |error: io::Error| io::Error::new(error.kind(), format!("{}: {error}", list.display()));
        // A damaged line names no file.
        for name in String::from_utf8_lossy(&fs::read(&list).map_err(named)?).lines() {
            let file = self.path.join(name);
            let is_inside = Path::new(name).components().all(|part| matches!(part, Component::Normal(_)));
            if is_inside && file.is_file() {
                if is_stale(&file) { fs::remove_file(file)? } else { kept += &format!("{name}\n") }
            }
        }
        if kept.is_empty() {
            fs::remove_file(list)
        } else {
            write_whole(&list, 0o666, |file| file.write_all(kept.as_bytes()))
        }
    }
}

/// Lists a `file` that is about to be written in `folder`, so that the next command which claims the folder removes it.
pub fn list_as_written(folder: &Path, file: &Path) -> io::Result<()> {
    let name = file.strip_prefix(folder).expect("the file is in this folder");
    let mut list = File::options().create(true).append(true).open(folder.join(LIST))?;
    list.write_all(format!("{}\n", name.display()).as_bytes())
}

/// Saves a trace in a file that the user named, with its build beside it.
pub fn save_as(file: &Path, trace: &Trace, build: &Build) -> anyhow::Result<()> {
    trace.save_as(file).with_context(|| format!("cannot write {}", file.display()))?;
    Ok(build.keep_in(file.parent().unwrap_or(Path::new("")))?)
}

/// Refuses an `option` that would have a command write over the `file` that it reads.
pub fn spare_input(file: &Path, out: Option<&Path>, option: &str) -> Result<(), BadInput> {
    if out.is_some_and(|out| out.canonicalize().is_ok_and(|out| file.canonicalize().ok() == Some(out))) {
        return Err(BadInput(format!("{option} would replace the run's own file; choose another name")));
    }
    Ok(())
}

fn is_artifact(file: &Path) -> bool {
    file.extension().is_some_and(|extension| extension == Trace::EXTENSION)
}

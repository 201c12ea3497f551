//! The files that a finished sweep leaves: an HTML report, JUnit, a Markdown summary, and a page for
//! each group's smallest example.

mod html;
mod junit;
mod markdown;
mod plots;

pub(crate) use plots::Plots;

use crate::progress::say;
use crate::text::printable;
use crate::{Tally, view};
use seedbed_format::Trace;
use std::path::Path;
use std::time::Duration;
use std::{fs, io};

pub(crate) const HTML: &str = "report.html";
const JUNIT: &str = "junit.xml";
const MARKDOWN: &str = "summary.md";

/// How many artifacts are opened, to tell their stories.
const OPENED_MAX: usize = 50;

/// Removes every file in `folder` that [`Sweep::write`] makes.
pub(crate) fn remove_reports(folder: &Path) -> io::Result<()> {
    for entry in fs::read_dir(folder)? {
        let path = entry?.path();
        let name = path.file_name().unwrap_or_default().to_string_lossy();
        if path.is_file() && ([HTML, JUNIT, MARKDOWN].contains(&&*name) || is_page(&name, &path)) {
            fs::remove_file(&path)?;
        }
    }
    Ok(())
}

/// Whether a file is named like a run's page, and has the policy that every such page declares.
fn is_page(name: &str, path: &Path) -> bool {
    const POLICY: &str = "default-src 'none'; style-src 'unsafe-inline'; script-src 'unsafe-inline'";
    let number = name.strip_prefix("run-").and_then(|rest| rest.strip_suffix(".html"));
    number.is_some_and(|number| number.parse::<u64>().is_ok())
        && fs::read_to_string(path).is_ok_and(|page| page.contains(POLICY))
}

/// The artifact of a group's smallest example, or of a run that diverged.
pub(crate) struct Smallest<'a> {
    pub number: u64,
    pub file: &'a Path,
    pub trace: Trace,
}

impl<'a> Smallest<'a> {
    /// Reads those that are on this machine. One that cannot be read costs its story, not the report.
    pub fn read(tally: &'a Tally) -> Vec<Self> {
        let examples =
            tally.groups.sorted().into_iter().map(|group| &group.smallest).chain(tally.undecided());
        let files = examples.filter_map(|example| Some((example.number, example.artifact.as_deref()?)));
        let read = |(number, file)| {
            let trace = Trace::read(file).inspect_err(|error| say(&printable(&format!("warning: {error}"))));
            Some(Self { number, file, trace: trace.ok()? })
        };
        files.take(OPENED_MAX).filter_map(read).collect()
    }

    /// The name of its page, if it has events to show. It is made of nothing that a user chose.
    fn page_name(&self) -> Option<String> {
        (!view::Timeline::stored(&self.trace).is_empty()).then(|| format!("run-{}.html", self.number))
    }
}

/// All that the files say.
pub(crate) struct Sweep<'a> {
    pub id: Option<&'a str>,
    pub tally: &'a Tally,
    /// Wall time, as this command saw it.
    pub elapsed: Duration,
    pub plots: &'a Plots,
    pub smallest: &'a [Smallest<'a>],
}

impl Sweep<'_> {
    /// Writes every file into `folder`, which is made if need be.
    pub fn write(&self, folder: &Path) -> io::Result<()> {
        let write = |name: &str, text: String| {
            let path = folder.join(name);
            fs::create_dir_all(folder).and_then(|()| fs::write(&path, text)).map_err(|error| {
                io::Error::new(error.kind(), format!("cannot write {}: {error}", path.display()))
            })
        };
        for smallest in self.smallest {
            if let Some(name) = smallest.page_name() {
                let timelines = view::Timeline::stored(&smallest.trace);
                write(&name, view::page(&smallest.trace, smallest.file, &timelines))?;
            }
        }
        write(JUNIT, junit::render(self))?;
        write(MARKDOWN, markdown::render(self))?;
        write(HTML, html::render(self))
    }

    fn smallest_of(&self, number: u64) -> Option<&Smallest<'_>> {
        self.smallest.iter().find(|smallest| smallest.number == number)
    }
}

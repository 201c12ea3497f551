//! Writes the pages that the browser tests open, into the folder given: once with ordinary names
//! (`plain/`) and once with hostile text wherever a user's text can be (`hostile/`).

#[path = "../tests/report/fixture.rs"]
mod fixture;

use seedbed_report::view::{Excerpt, Timeline, page};
use seedbed_report::{Capture, Names};
use std::fs::{self, File};
use std::path::{Path, PathBuf};

fn main() -> std::io::Result<()> {
    let root = PathBuf::from(std::env::args_os().nth(1).expect("the first argument is a folder"));
    for (name, word) in [("plain", "reply-whole"), ("hostile", fixture::HOSTILE)] {
        let folder = root.join(name);
        fixture::report_eventful_sweep(&folder, word);

        let timelines = [("shrunk", 0), ("original", 498)].map(|(name, bystanders)| {
            let (reproduction, log) = fixture::race(bystanders, word);
            let mut excerpt = Excerpt::new(Some(word));
            log.entries.into_iter().for_each(|entry| excerpt.push(entry));
            Timeline::of_failure(name, &reproduction, excerpt)
        });
        let trace = fixture::trace(word, 137, fixture::failed(word, 0));
        fs::write(folder.join("failure.html"), page(&trace, Path::new(word), &timelines))?;

        let (reproduction, log) = fixture::race(0, word);
        let file = File::create(folder.join("failure.pcapng"))?;
        let mut capture = Capture::new(file, Names::new(&reproduction.participants))?;
        log.entries.iter().try_for_each(|entry| capture.push(entry))?;
        capture.finish()?;
    }
    Ok(())
}

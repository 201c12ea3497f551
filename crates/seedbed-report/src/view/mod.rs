//! The failure page: one HTML file that works offline.
//!
//! Events reach the page as JSON, and its scripts (in `web/`) put them on screen as text.

mod timeline;

pub use timeline::{EVENTS_MAX, Excerpt, Timeline};

use crate::Status;
use crate::story::commands;
use crate::text::run_title;
use askama::Template;
use seedbed_format::{Failure, Trace};
use std::path::Path;

const STYLE: &str = concat!(include_str!("../../web/page.css"), include_str!("../../web/viewer.css"));
const SCRIPT: &str = concat!(
    include_str!("../../web/timeline.js"),
    include_str!("../../web/diagram.js"),
    include_str!("../../web/viewer.js"),
);

#[derive(Template)]
#[template(path = "viewer.html")]
struct Page<'a> {
    status: Status,
    run: String,
    failure: Option<&'a Failure>,
    commands: Vec<(&'static str, String)>,
    timelines: &'a [Timeline],
    json: String,
}

/// The page for the trace in `file`. It opens on the last event of the first timeline.
///
/// # Panics
/// If there is no timeline, or one has no events.
pub fn page(trace: &Trace, file: &Path, timelines: &[Timeline]) -> String {
    assert!(!timelines.is_empty() && !timelines.iter().any(Timeline::is_empty), "a page needs events");
    let json = serde_json::to_string(timelines).expect("a timeline holds only strings and numbers");
    let page = Page {
        status: trace.outcome().into(),
        run: run_title(&trace.run),
        failure: trace.artifact().map(|artifact| &artifact.shrunk.failure),
        commands: commands(trace, file).into_iter().filter(|&(name, _)| name != "view").collect(),
        timelines,
        // Inside a script element only `<` can start markup, and in JSON it occurs only within strings.
        json: json.replace('<', "\\u003c"),
    };
    page.render().expect("writing to memory does not fail")
}

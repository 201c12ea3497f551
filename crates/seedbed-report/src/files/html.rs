//! The sweep's HTML report. It has no scripts, and the template escapes all that it is given.

use super::plots::Plot;
use super::results::SweepResults;
use crate::tally::Example;
use crate::text::{counted, grouped, rounded};
use crate::{Status, Tally, Totals, story};
use askama::Template;

#[derive(Template)]
#[template(path = "report.html")]
struct ReportPage<'a> {
    style: &'static str,
    sweep: &'a SweepResults<'a>,
    tally: &'a Tally,
    /// Each outcome's name and count. They add up to the number planned.
    totals: Vec<(String, u64)>,
    findings: Vec<Finding>,
    plots: Vec<Plot>,
}

/// A group of failures, or one run that diverged or was inconclusive.
struct Finding {
    status: Status,
    title: String,
    subtitle: String,
    message: String,
    command: String,
    story: Option<String>,
    page: Option<String>,
}

pub(super) fn render(sweep: &SweepResults<'_>) -> String {
    let tally = sweep.tally;
    let totals = Totals { diverged: tally.diverged(), ..tally.totals };
    let totals = totals.by_outcome().map(|(outcome, count)| (outcome.to_string(), count));
    let finding = |example: &Example, title, subtitle| {
        let smallest = sweep.smallest_of(example.number);
        Finding {
            status: example.outcome.into(),
            title,
            subtitle,
            message: example.message().into(),
            command: example.command(),
            story: smallest.map(|smallest| story(&smallest.trace, Some(smallest.file))),
            page: smallest.and_then(|smallest| smallest.page_name()),
        }
    };
    let failures = tally.groups.sorted().into_iter().map(|group| {
        let subtitle = format!("{}. The smallest is {}.", counted(group.runs, "run"), group.smallest.title());
        finding(&group.smallest, group.title(), subtitle)
    });
    let undecided =
        tally.undecided().into_iter().map(|example| finding(example, example.title(), String::new()));
    let report = ReportPage {
        style: concat!(include_str!("../../web/page.css"), include_str!("../../web/report.css")),
        sweep,
        tally,
        totals: totals.into_iter().chain([("pending".into(), tally.pending())]).collect(),
        findings: failures.chain(undecided).collect(),
        plots: sweep.plots.draw(tally.planned, sweep.elapsed),
    };
    report.render().expect("writing to memory does not fail")
}

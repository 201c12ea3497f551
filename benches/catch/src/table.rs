//! Cells as Markdown.

use crate::cell::{Cell, Shrinking};
use seedbed_format::Strategy;
use std::collections::BTreeSet;

pub fn render(cells: &[Cell]) -> String {
    let sizes: BTreeSet<_> = cells.iter().map(|cell| cell.nodes).collect();
    let size = |nodes| {
        let cells: Vec<_> = cells.iter().filter(|cell| cell.nodes == nodes).collect();
        format!("### {nodes} nodes\n\n{}\n{}\n", catching(&cells), shrinking(&cells))
    };
    sizes.into_iter().map(size).collect()
}

fn row(cells: impl IntoIterator<Item = String>) -> String {
    format!("| {} |\n", cells.into_iter().collect::<Vec<_>>().join(" | "))
}

fn header(first: &[&str], strategies: &BTreeSet<Strategy>, last: &[&str]) -> String {
    let names =
        first.iter().copied().chain(strategies.iter().map(|each| each.name())).chain(last.iter().copied());
    row(names.clone().map(String::from)) + &row(names.map(|_| "---".into()))
}

fn figure(value: f64) -> String {
    format!("{value:.*}", (1 - value.log10().floor().max(-2.0) as i32).max(0) as usize)
}

fn median(mut values: Vec<f64>) -> f64 {
    values.sort_by(f64::total_cmp);
    values.get(values.len() / 2).copied().unwrap_or(f64::NAN)
}

fn mean(cell: &Cell) -> f64 {
    cell.trials.iter().map(|trial| trial.seconds).sum::<f64>() / cell.trials.len() as f64
}

fn shrinkings(cell: &Cell) -> impl Iterator<Item = &Shrinking> {
    cell.trials.iter().filter_map(|trial| trial.catch.as_ref()?.shrinking.as_ref())
}

/// The mean cost of a catch, how many trials were capped, and the median cost of shrinking.
fn entry(cell: &Cell) -> String {
    let capped = match cell.trials.iter().filter(|trial| trial.catch.is_none()).count() {
        0 => String::new(),
        capped => format!(" ({capped}/{} capped)", cell.trials.len()),
    };
    let shrinking = median(shrinkings(cell).map(|shrinking| shrinking.seconds).collect());
    let shrinking = if shrinking.is_nan() { String::new() } else { format!(" + {}", figure(shrinking)) };
    format!("{}{shrinking}{capped}", figure(mean(cell)))
}

fn catching(cells: &[&Cell]) -> String {
    let strategies: BTreeSet<_> = cells.iter().map(|cell| cell.strategy).collect();
    let defects: BTreeSet<_> = cells.iter().map(|cell| cell.defect.as_str()).collect();
    let find =
        |defect: &str, strategy| cells.iter().find(|cell| cell.defect == defect && cell.strategy == strategy);
    let mut table = header(&["Defect"], &strategies, &["`guided`, 19 in 20 within"]);
    for &defect in &defects {
        let entries = strategies.iter().map(|&strategy| find(defect, strategy).map(|cell| entry(cell)));
        let entries = entries.chain([find(defect, Strategy::Guided).map(|cell| nineteen_in_twenty(cell))]);
        table += &row([format!("`{defect}`")].into_iter().chain(entries.map(Option::unwrap_or_default)));
    }
    let costly = |defect: &str| find(defect, Strategy::Plain).is_some_and(|cell| mean(cell) > 1.0);
    for (name, only_costly) in [("cost `plain` over 1 s", true), ("all", false)] {
        let members: Vec<_> = defects.iter().filter(|defect| !only_costly || costly(defect)).collect();
        let geometric_mean = |&strategy| {
            let logarithms =
                members.iter().map(|defect| find(defect, strategy).map_or(f64::NAN, |cell| mean(cell).ln()));
            format!("**{}**", figure((logarithms.sum::<f64>() / members.len() as f64).exp()))
        };
        if !members.is_empty() {
            let title = format!("**Geometric mean: {name} ({})**", members.len());
            table +=
                &row([title].into_iter().chain(strategies.iter().map(geometric_mean)).chain([String::new()]));
        }
    }
    table
}

fn nineteen_in_twenty(cell: &Cell) -> String {
    let mut trials: Vec<_> = cell.trials.iter().collect();
    trials.sort_by(|one, other| one.seconds.total_cmp(&other.seconds));
    let trial = trials[(trials.len() * 19).div_ceil(20) - 1];
    if trial.catch.is_some() { figure(trial.seconds) } else { "capped".into() }
}

fn shrinking(cells: &[&Cell]) -> String {
    let strategies: BTreeSet<_> = cells.iter().map(|cell| cell.strategy).collect();
    let of = |strategy| -> Vec<_> {
        cells.iter().filter(|cell| cell.strategy == strategy).flat_map(|cell| shrinkings(cell)).collect()
    };
    if strategies.iter().all(|&strategy| of(strategy).is_empty()) {
        return String::new();
    }
    let line = |title: &str, value: &dyn Fn(Vec<&Shrinking>) -> String| {
        row([title.into()].into_iter().chain(strategies.iter().map(|&strategy| value(of(strategy)))))
    };
    let count = |test: fn(&Shrinking) -> bool| {
        move |all: Vec<&Shrinking>| all.iter().filter(|each| test(each)).count().to_string()
    };
    header(&["Shrinking"], &strategies, &[])
        + &line("Failures", &count(|_| true))
        + &line(
            "At most 5 nodes and 12 decisions",
            &count(|each| each.shrunk.nodes <= 5 && each.shrunk.decisions <= 12),
        )
        + &line("Fail with the defect off", &count(|each| each.fails_without_defect))
        + &line("Median core-seconds", &|all| figure(median(all.iter().map(|each| each.seconds).collect())))
}

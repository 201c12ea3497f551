//! Reduces a case on which the model and the simulator disagree to a few lines, and shows it.

use std::fmt::Write;
use std::time::{Duration, Instant};

use scenario_model::puppet::Act;
use scenario_model::script::{Line, Script, clock};
use scenario_model::{Disagreement, Record, compare};
use seedbed_format::Schedule;
use seedbed_format::log::{Entry, What};
use seedbed_format::schedule::{Decision, Step};

use crate::simulator::{Case, Simulator};

/// How many entries to show before the first that is wrong, and from it on.
const SHOWN: (usize, usize) = (20, 3);

/// How long to go on reducing. It affects only the size of the example.
const PATIENCE: Duration = Duration::from_secs(2);

/// A small script on which the two disagree, with its log up to that point.
pub fn explain(simulator: &mut Simulator, mut case: Case) -> String {
    let mut text = describe(simulator, &case).unwrap_or_else(|| "the disagreement did not recur".into());
    let (mut reduced, started) = (true, Instant::now());
    while std::mem::take(&mut reduced) {
        for index in (0..case.script.lines.len()).rev().take_while(|_| started.elapsed() < PATIENCE) {
            let smaller = smaller_scripts(&case.script, index).into_iter().find_map(|script| {
                let smaller = Case { script, ..case.clone() };
                Some((describe(simulator, &smaller)?, smaller))
            });
            if let Some(smaller) = smaller {
                (text, case) = smaller;
                reduced = true;
            }
        }
    }
    let Case { script, strategy, seed, shrunk, goes_on } = case;
    let (shrunk, goes_on) = (if shrunk { ", shrunk" } else { "" }, if goes_on { ", going on" } else { "" });
    format!("Seed {seed} under `{strategy}`{shrunk}{goes_on}:\n{script}\n{text}")
}

/// The script without this line, or without one of the acts in it.
fn smaller_scripts(script: &Script, index: usize) -> Vec<Script> {
    let mut scripts = vec![script.without(index)];
    if let Some(acts) = script.lines.get(index).cloned().as_mut().and_then(acts_of) {
        for fewer in fewer_acts(acts) {
            let mut script = script.clone();
            *acts_of(&mut script.lines[index]).expect("the line has acts") = fewer;
            scripts.push(script);
        }
    }
    scripts.retain(|smaller| smaller != script);
    scripts
}

fn acts_of(line: &mut Line) -> Option<&mut Vec<Act>> {
    match line {
        Line::Command(_, acts) => Some(acts),
        Line::Start(puppet) | Line::Background { puppet, .. } => Some(&mut puppet.on_boot),
        _ => None,
    }
}

/// Every way of removing one act, at any depth.
fn fewer_acts(acts: &[Act]) -> Vec<Vec<Act>> {
    fn nested(act: &mut Act) -> Option<&mut Vec<Act>> {
        match act {
            Act::Send(_, message) => Some(&mut message.then),
            Act::SetTimer { then, .. } | Act::Sync(then) => Some(then),
            _ => None,
        }
    }
    let mut lists = Vec::new();
    for index in 0..acts.len() {
        lists.push([&acts[..index], &acts[index + 1..]].concat());
        for fewer in nested(&mut acts[index].clone()).map_or_else(Vec::new, |inner| fewer_acts(inner)) {
            let mut list = acts.to_vec();
            *nested(&mut list[index]).expect("the act has acts") = fewer;
            lists.push(list);
        }
    }
    lists
}

/// How the two disagree on a case, if they do.
fn describe(simulator: &mut Simulator, case: &Case) -> Option<String> {
    match simulator.play(case) {
        Ok(record) => {
            let record = record?;
            compare(&case.script, &record).err().map(|disagreement| show(&record, &disagreement))
        }
        Err(error) => Some(format!("The simulator gave no log: {error}")),
    }
}

fn show(record: &Record, Disagreement { position, reason }: &Disagreement) -> String {
    let mut text = String::new();
    let shown = &record.log[position.saturating_sub(SHOWN.0)..record.log.len().min(position + SHOWN.1)];
    for entry in shown {
        _ = writeln!(text, "{} {}", if entry.index == *position as u64 { ">" } else { " " }, one_line(entry));
    }
    let Schedule { latency, absent, decisions } = &record.schedule;
    _ = writeln!(text, "\nThe schedule has the latency {latency:?}, and leaves out {absent:?}.");
    let is_shown = |decision: &&Decision| match decision {
        Decision::Datagram { id, .. } | Decision::Step(Step { id, .. }) => {
            shown.iter().any(|entry| entry.id == *id || entry.cause == Some(*id))
        }
        _ => true,
    };
    decisions.iter().filter(is_shown).for_each(|decision| _ = writeln!(text, "  {decision:?}"));
    if let Some(failure) = record.conclusion.failure() {
        _ = writeln!(text, "The run fails `{}`, as {}: {}", failure.check, failure.cause, failure.message);
    }
    format!("{text}\nThe model says: {reason}\n")
}

fn one_line(entry: &Entry) -> String {
    let node = entry.node.map_or(String::new(), |node| format!("n{}.{}", node.0, entry.boot));
    let what = match &entry.what {
        What::Send(datagram, _) => format!("Send({datagram:?})"),
        other => format!("{other:?}"),
    };
    let decided = if entry.decided { "decided " } else { "" };
    format!("{:>11} ns {node:5} {:?} {decided}{what}", clock(entry.time), entry.id)
}

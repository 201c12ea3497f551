//! The first event at which two attempts of one run differ, from both sides.

use crate::text::{counted, grouped, printable};
use crate::wording::{Names, payload};
use seedbed_format::log::Entry;
use seedbed_format::{Divergence, Side};

/// How many entries before the difference are shown.
const CONTEXT: usize = 4;
/// How many entries after it are shown of two different runs.
const FOLLOWING: usize = 8;
/// How many hexadecimal digits of a payload are shown.
const DIGITS: usize = 32;

const HINT: &str = "  help: something outside the run reached a node. The usual causes are a clock or randomness read \
                    by instruction,\n        memory or files shared with another process, uninitialised memory, or a thread.\n";

/// Where the two attempts of a divergence first differ, and what each did there.
pub fn difference(divergence: &Divergence) -> String {
    let sides = both_sides(divergence, 0);
    format!("error[diverged]: two attempts of one run had different event logs\n{sides}\n{HINT}")
}

/// Where the logs of two different runs part, and how each goes on from there.
pub fn parting(divergence: &Divergence) -> String {
    format!("The event logs differ.\n{}", both_sides(divergence, FOLLOWING))
}

/// The two logs around their first difference, with this many entries of each after it.
fn both_sides(divergence: &Divergence, following: usize) -> String {
    let Divergence { first, second, at, participants, .. } = divergence;
    let names = Names::new(participants);
    let mut text = String::new();
    for Side { description, log, .. } in [first, second] {
        text +=
            &format!("  {}: log {:.8}, {}\n", printable(description), log.hash, counted(log.events, "event"));
    }
    text += &format!("\n{}", where_they_differ(divergence));
    let Some(at) = *at else { return text + "\n" };

    text += " Times are virtual.\n\n";
    let differing = [first, second].map(|side| side.entries.iter().find(|entry| entry.index == at));
    let common: Vec<_> = first.entries.iter().filter(|entry| entry.index < at).collect();
    for entry in &common[common.len().saturating_sub(CONTEXT)..] {
        text += &format!("  {}\n", names.line(entry));
    }
    for (side, (entry, other)) in [first, second].iter().zip(differing.iter().zip(differing.iter().rev())) {
        text += &format!("\n  {}:\n", printable(&side.description));
        match entry {
            Some(entry) => {
                text += &format!("  {}\n", names.line(entry));
                text.extend(unseen_difference(entry, *other).map(|detail| format!("{:26}{detail}\n", "")));
            }
            None => text += "           its log had ended\n",
        }
        let later = side.entries.iter().filter(|entry| entry.index > at).take(following);
        text.extend(later.map(|entry| format!("  {}\n", names.line(entry))));
    }
    text
}

/// A sentence that says where the two logs first differ, as closely as that is known.
pub(crate) fn where_they_differ(divergence: &Divergence) -> String {
    let Divergence { first, second, window, at, participants } = divergence;
    let Some(at) = *at else {
        let (start, end) =
            (grouped(window.start), grouped(window.end.min(first.log.events.max(second.log.events))));
        return format!("They first differ between events {start} and {end}. No closer place was found.");
    };
    let differing = first.entries.iter().chain(&second.entries).filter(|entry| entry.index == at);
    let node = differing.filter_map(|entry| entry.node).next();
    let place = node.map(|node| format!(", on {}", Names::new(participants).of(node))).unwrap_or_default();
    format!("They first differ at event {}{place}.", grouped(at))
}

/// A difference that the entry's own line does not show: in its bytes, or below a microsecond.
pub(crate) fn unseen_difference(entry: &Entry, other: Option<&Entry>) -> Option<String> {
    let other = other?;
    match (payload(entry), payload(other)) {
        (Some(own), Some(others)) if own != others => {
            let same = own.bytes().zip(others.bytes()).take_while(|(a, b)| a == b).count() / 2;
            let rest = &own[same * 2..];
            Some(format!("{} bytes; from byte {same}: {}", own.len() / 2, &rest[..rest.len().min(DIGITS)]))
        }
        _ => (entry.time != other.time).then(|| format!("at {} ns", grouped(entry.time.0))),
    }
}

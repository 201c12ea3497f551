//! The first event at which two attempts of one run differ, from both sides.

use crate::text::{counted, grouped, printable};
use crate::wording::{Names, payload};
use seedbed_format::log::Entry;
use seedbed_format::{Divergence, Side};

/// How many entries before the difference are shown.
const CONTEXT: usize = 4;
/// How many hexadecimal digits of a payload are shown.
const DIGITS: usize = 32;

const HINT: &str = "  help: something outside the run reached a node. The usual causes are a clock or randomness read \
                    by instruction,\n        memory or files shared with another process, uninitialised memory, or a thread.\n";

/// Where the two attempts of a divergence first differ, and what each did there.
pub fn difference(divergence: &Divergence) -> String {
    let Divergence { first, second, window, at, participants } = divergence;
    let names = Names::new(participants);
    let mut text = String::from("error[diverged]: two attempts of one run had different event logs\n");
    for Side { description, log, .. } in [first, second] {
        text +=
            &format!("  {}: log {:.8}, {}\n", printable(description), log.hash, counted(log.events, "event"));
    }
    let Some(at) = *at else {
        let (start, end) =
            (grouped(window.start), grouped(window.end.min(first.log.events.max(second.log.events))));
        text += &format!("\nThey first differ between events {start} and {end}. ");
        return text + "It did not recur while both logs were kept.\n\n" + HINT;
    };

    let differing = [first, second].map(|side| side.entries.iter().find(|entry| entry.index == at));
    let node = differing.iter().flatten().find_map(|entry| entry.node);
    let place = node.map(|node| format!(", on {}", names.of(node))).unwrap_or_default();
    text += &format!("\nThey first differ at event {}{place}. Times are virtual.\n\n", grouped(at));
    let common: Vec<_> = first.entries.iter().filter(|entry| entry.index < at).collect();
    for entry in &common[common.len().saturating_sub(CONTEXT)..] {
        text += &format!("  {}\n", names.line(entry));
    }
    for (side, (entry, other)) in [first, second].iter().zip(differing.iter().zip(differing.iter().rev())) {
        text += &format!("\n  {}:\n", printable(&side.description));
        match entry {
            Some(entry) => text += &format!("  {}\n{}", names.line(entry), unseen_difference(entry, *other)),
            None => text += "           its log had ended\n",
        }
    }
    text + "\n" + HINT
}

/// A line for a difference that the entry's own line does not show: in its bytes, or below a microsecond.
fn unseen_difference(entry: &Entry, other: Option<&Entry>) -> String {
    let Some(other) = other else { return String::new() };
    let detail = match (payload(entry), payload(other)) {
        (Some(own), Some(others)) if own != others => {
            let same = own.bytes().zip(others.bytes()).take_while(|(a, b)| a == b).count() / 2;
            let rest = &own[same * 2..];
            format!("{} bytes; from byte {same}: {}", own.len() / 2, &rest[..rest.len().min(DIGITS)])
        }
        _ if entry.time != other.time => format!("at {} ns", grouped(entry.time.0)),
        _ => return String::new(),
    };
    format!("{:26}{detail}\n", "")
}

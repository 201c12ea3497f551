//! Since when a failure was inevitable, in words and as a plot. No count is given without its number of tries.

use seedbed_format::{Odds, OddsAfter, Participant, Tally};

use crate::text::clipped;
use crate::wording::Names;

/// The plotting area, in the units of the template's `viewBox`.
const WIDTH: f64 = 230.0;
const HEIGHT: f64 = 70.0;
const EVENT_LENGTH_MAX: usize = 100;

/// The odds of a failure, ready to be printed or drawn.
#[derive(Debug)]
pub struct ToldOdds {
    /// What was counted.
    pub(crate) caption: String,
    pub(crate) tries: u32,
    /// The events worth naming, in order.
    pub(crate) marks: Vec<Mark>,
    /// SVG path data of the line through the points.
    pub(crate) line: String,
    pub(crate) last_event: u64,
}

/// An event after which the odds rose, or were certain.
#[derive(Debug)]
pub(crate) struct Mark {
    pub index: u64,
    pub x: f64,
    pub y: f64,
    /// What the branches did.
    pub odds: String,
    /// The event.
    pub text: String,
}

impl ToldOdds {
    /// Describes odds that were measured among these nodes.
    pub fn new(odds @ Odds { tries, by, points }: &Odds, participants: &[Participant]) -> Self {
        let (names, last_event) = (Names::new(participants), points.last().map_or(0, |last| last.index));
        let x = |point: &OddsAfter| WIDTH * point.index as f64 / last_event.max(1) as f64;
        let y = |OddsAfter { tally, .. }: &OddsAfter| {
            HEIGHT * (1.0 - f64::from(tally.seen) / f64::from(tally.answered().max(1)))
        };
        let certain = odds.certain_after().map(|point| point.index);
        let mark = |point @ OddsAfter { index, entry, tally }: &OddsAfter| {
            let before = odds.rises().find(|(_, rise)| rise.index == *index).map(|(before, _)| before);
            let Tally { seen, unknown, .. } = *tally;
            let mut count = format!("{seen} of {} fail", tally.answered());
            match before {
                Some(before) if before.answered() == tally.answered() => {
                    count += &format!(", up from {}", before.seen)
                }
                Some(before) => count += &format!(", up from {} of {}", before.seen, before.answered()),
                None => {}
            }
            if unknown > 0 {
                count += &format!(" ({unknown} more had no answer)");
            }
            let is_certain = certain == Some(*index);
            let text = format!("{} {} {}", entry.time, names.who(entry, None), names.what(entry));
            (is_certain || before.is_some() || *index == 0).then(|| Mark {
                index: *index,
                x: x(point),
                y: y(point),
                odds: if is_certain {
                    format!("{count}: certain from here, in that many tries")
                } else {
                    count
                },
                text: clipped(&text, EVENT_LENGTH_MAX),
            })
        };
        let answered = points.iter().filter(|point| point.tally.answered() > 0);
        let corners = Vec::from_iter(answered.map(|point| format!("{:.1} {:.1}", x(point), y(point))));
        let mut caption = format!(
            "Of {tries} branches with fresh faults after an event, how many have this failure by {by}"
        );
        if points.iter().any(|point| point.tally.unknown > 0) {
            caption += ", as a share of those that nothing else ended first";
        }
        Self {
            caption,
            tries: *tries,
            marks: points.iter().filter_map(mark).collect(),
            line: format!("M{}", corners.join("L")),
            last_event,
        }
    }

    /// The text for a terminal.
    pub fn text(&self) -> String {
        let mark = |Mark { index, odds, text, .. }: &Mark| format!("\n  event {index}: {text}\n    {odds}");
        format!("{}:\n{}", self.caption, String::from_iter(self.marks.iter().map(mark)))
    }
}

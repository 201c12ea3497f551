//! Drawing one set of times from all those at which an order can happen.
//!
//! Each time that a schedule can set is given a value in turn. In a system of difference constraints the longest paths
//! between two events give the exact range of their distance, so every value in it leaves room for the rest.

use fastrand::Rng;
use seedbed_format::schedule::Decision;
use seedbed_format::search::Timing;

use super::{Constraint, Timetable, nanos};

/// Which part of its range each latency, moment and length is taken from.
#[derive(Clone, Copy)]
pub enum Lean {
    Earliest,
    Latest,
    /// An end of the range as often as a point within it.
    Anywhere,
}

impl Timetable<'_> {
    /// A time for each event, in the same order as the table's own times give.
    pub fn draw(&self, lean: Lean, rng: &mut Rng) -> Vec<i64> {
        // Each rule with several cases keeps to the one that holds now.
        let cases =
            self.alternatives.iter().flat_map(|cases| cases.iter().find(|case| case.holds(&self.times)));
        // A link's range of latencies leaves out its end, so a draw has that only if the order needs it.
        let below_ends = self.events.iter().enumerate().filter_map(|(number, event)| {
            let Timing::Latency { .. } = event.pending.timing else { return None };
            Some(Constraint { earlier: number, later: event.anchor, gap: 1 - nanos(event.pending.latest?) })
        });
        let below_ends: Vec<_> = below_ends.filter(|each| each.holds(&self.times)).collect();
        let mut constraints = self
            .among_roots(self.constraints.iter().chain(cases).chain(&below_ends))
            .expect("the table has a solution");
        let is_free = |&number: &usize| match self.events[number].pending.timing {
            Timing::Fixed => false,
            Timing::Fault(_) => self.taken.contains(&number),
            _ => true,
        };
        let mut free: Vec<_> = (0..self.events.len()).filter(is_free).collect();
        rng.shuffle(&mut free);
        for number in free {
            let (anchor, event) = (self.place(self.events[number].anchor).0, self.place(number).0);
            let (Some(least), Some(back)) = (
                self.longest_paths(&constraints, anchor)[event],
                self.longest_paths(&constraints, event)[anchor],
            ) else {
                continue;
            };
            let most = back.saturating_neg().max(least);
            let gap = match (lean, rng.u8(..4)) {
                (Lean::Earliest, _) | (Lean::Anywhere, 0) => least,
                (Lean::Latest, _) | (Lean::Anywhere, 1) => most,
                _ => rng.i64(least..=most),
            };
            constraints.push(Constraint { earlier: anchor, later: event, gap });
            constraints.push(Constraint { earlier: event, later: anchor, gap: -gap });
        }
        let roots = self.longest_paths(&constraints, 0);
        let places = (0..self.events.len()).map(|number| self.place(number));
        places.map(|(root, offset)| roots[root].unwrap_or(0).saturating_add(offset)).collect()
    }

    /// The decisions that make the events happen at these times, which come from [`draw`](Self::draw).
    pub fn decisions_at(mut self, times: &[i64]) -> Vec<Decision> {
        self.times = times.into();
        self.decisions()
    }

    /// How long after the root `from` each other root must come at least, if anything demands that.
    fn longest_paths(&self, constraints: &[Constraint], from: usize) -> Vec<Option<i64>> {
        let mut lengths = vec![None; self.events.len()];
        lengths[from] = Some(0_i64);
        for _ in 0..lengths.len() {
            let mut is_settled = true;
            for &Constraint { earlier, later, gap } in constraints {
                let length = lengths[earlier].map(|length| length.saturating_add(gap));
                is_settled &= length <= lengths[later];
                lengths[later] = lengths[later].max(length);
            }
            if is_settled {
                break;
            }
        }
        lengths
    }
}

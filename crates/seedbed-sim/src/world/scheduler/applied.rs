//! The decisions that a run has applied, which only a failure or a survey reads.
//!
//! There can be millions, so they are kept encoded, in a quarter of the room. The bytes are kept in pieces, since a
//! list that doubles needs three times its memory for a moment.

use seedbed_format::EventId;
use seedbed_format::encoding::compact;
use seedbed_format::schedule::{Arrival, Decision, Decisions, Fate};

/// Large enough for a piece's memory to be given back when it is freed. It leaves room for the heap's header.
const PIECE: usize = (4 << 20) - 16;
/// A piece with less room than this is full. A larger decision merely makes its piece grow.
const ROOM: usize = 16 << 10;

#[derive(Default)]
pub(crate) struct Applied {
    full: Vec<Vec<u8>>,
    last: Vec<u8>,
    len: usize,
    /// The index of each hold that was released, and the event that released it.
    releases: Vec<(usize, EventId)>,
    /// In a replay, how many of them are not in the schedule, or not in that form.
    pub unlisted: usize,
}

impl Applied {
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn push(&mut self, decision: Decision) {
        if self.last.len() > PIECE - ROOM {
            self.full.push(std::mem::replace(&mut self.last, Vec::with_capacity(PIECE)));
        }
        compact::append(&decision, &mut self.last);
        self.len += 1;
    }

    /// Names the event that released the datagram which the decision with this index held.
    pub fn release(&mut self, decision: usize, by: EventId) {
        self.releases.push((decision, by));
    }

    /// The decisions in order, each hold with the event that released it. Each piece is freed once it has been read.
    pub fn into_decisions(mut self) -> Decisions {
        self.releases.sort_unstable();
        let mut releases = self.releases.into_iter().peekable();
        let decisions = self.full.into_iter().chain([self.last]).flat_map(decode);
        let complete = |(index, mut decision)| {
            if let Some((_, by)) = releases.next_if(|(released, _)| *released == index) {
                *releaser(&mut decision) = Some(by);
            }
            decision
        };
        decisions.enumerate().map(complete).collect()
    }
}

fn decode(piece: Vec<u8>) -> impl Iterator<Item = Decision> {
    let mut start = 0;
    std::iter::from_fn(move || {
        let unread = Some(&piece[start..]).filter(|unread| !unread.is_empty())?;
        let (decision, rest) = compact::decode_prefix(unread).expect("a piece holds whole decisions");
        start = piece.len() - rest.len();
        Some(decision)
    })
}

fn releaser(decision: &mut Decision) -> &mut Option<EventId> {
    match decision {
        Decision::Datagram {
            fate: Fate::Arrive(Arrival::Behind { event, .. }) | Fate::Duplicate(Arrival::Behind { event, .. }),
            ..
        } => event,
        _ => unreachable!("only a held datagram is released"),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Dice;
    use seedbed_format::schedule::{Action, Prompt, Step, Trigger};
    use seedbed_format::{NodeId, VirtualTime};
    use seedbed_node::secs;

    fn hold(dice: &mut Dice) -> Decision {
        let arrival = Arrival::Behind { event: None, limit: secs(2) };
        let fate = if dice.chance(1, 2) { Fate::Arrive(arrival) } else { Fate::Duplicate(arrival) };
        Decision::Datagram { id: EventId(dice.bits()), from: NodeId(400), to: NodeId(499), fate }
    }

    fn prompt(bytes: usize) -> Decision {
        let action = Action::Prompt(Prompt { node: NodeId(0), peer: None, request: vec![7; bytes] });
        Decision::Step(Step { id: EventId(1), when: Trigger::At(VirtualTime::ZERO), action })
    }

    #[test]
    fn acts_like_one_list_across_pieces() {
        for count in [0, 1, 300_000] {
            let (mut dice, mut applied, mut list) = (Dice::new(1, "applied"), Applied::default(), Vec::new());
            for index in 0..count {
                list.push(if index % 1000 == 999 { prompt(2 * ROOM) } else { hold(&mut dice) });
                applied.push(list[index].clone());
                let (earlier, by) = (dice.below(index as u64 + 1) as usize, EventId(dice.bits()));
                if let held @ Decision::Datagram { .. } = &mut list[earlier]
                    && releaser(held).is_none()
                {
                    *releaser(held) = Some(by);
                    applied.release(earlier, by);
                }
            }
            assert_eq!((applied.len(), applied.full.len() > 1), (count, count > 1));
            assert!(*applied.into_decisions() == list);
        }
    }

    #[test]
    fn a_million_holds_take_a_quarter_of_the_room_of_a_list() {
        let (mut dice, mut applied) = (Dice::new(1, "applied"), Applied::default());
        (0..1_000_000).for_each(|_| applied.push(hold(&mut dice)));
        let bytes: usize = applied.full.iter().chain([&applied.last]).map(Vec::capacity).sum();
        assert!(bytes < applied.len() * size_of::<Decision>() / 4, "{bytes}");
    }
}

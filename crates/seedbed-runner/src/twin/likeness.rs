//! Whether a node did the same in two builds, at an instant at which it was given the same.
//!
//! An instant's outputs may come in any order, apart from those to one address and those under one name.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use seedbed_format::deed::Output;

use super::leaves::{self, Leaf};
use super::naming::{family, joined};
use super::pairing::Pairing;

/// How the outputs of two instants compare.
#[derive(Default)]
pub(super) struct Likeness<'a> {
    /// Those that only the old build has, and those that only the new one has.
    pub surplus: [Vec<&'a Output>; 2],
    /// Those in which the others differ.
    pub leaves: Vec<Leaf<'a>>,
    /// Whether they are the same in another order.
    pub is_shuffled: bool,
    /// Whether the datagrams to one address are, with which its node may go on differently.
    pub is_reordered: bool,
}

/// The outputs whose order may matter have the same.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) enum Queue<'a> {
    Address(SocketAddr),
    Name(&'a str),
    None,
}

/// What two outputs must share to be compared leaf by leaf.
pub(super) fn identity(output: &Output) -> (Queue<'_>, (&str, &str), [u8; 2]) {
    match output {
        Output::Datagram(sent) => (Queue::Address(sent.destination), family(output), sent.parts),
        Output::Event(_) => (Queue::None, family(output), [0; 2]),
        Output::Value(name, _) => (Queue::Name(name), family(output), [0; 2]),
        Output::Exit(text) => (Queue::None, ("exit", text), [0; 2]),
    }
}

/// The rest of an output.
fn content(output: &Output) -> (&str, Option<(u64, SocketAddr)>) {
    match output {
        Output::Datagram(sent) => ("", Some((sent.payload, sent.source))),
        Output::Event(value) | Output::Value(_, value) => (&value.tree, None),
        Output::Exit(_) => ("", None),
    }
}

fn text(output: &Output) -> &str {
    if let Output::Event(value) = output { value.text() } else { "" }
}

impl<'a> Likeness<'a> {
    pub fn of(outputs @ [old, new]: [&'a [Output]; 2]) -> Self {
        let mut likeness = Self::default();
        if old == new {
            return likeness;
        }
        let mut queues = BTreeMap::<_, [Vec<_>; 2]>::new();
        for (side, outputs) in outputs.into_iter().enumerate() {
            for (place, output) in outputs.iter().enumerate() {
                queues.entry(identity(output).0).or_default()[side].push((place, output));
            }
        }
        queues.iter().for_each(|(&queue, [old, new])| likeness.add(queue, old, new));
        let has_moved = !old.iter().map(identity).eq(new.iter().map(identity));
        likeness.is_shuffled = (likeness.is_shuffled || has_moved) && !likeness.has_surplus();
        likeness
    }

    pub fn has_surplus(&self) -> bool {
        self.surplus.iter().any(|outputs| !outputs.is_empty())
    }

    /// Compares the outputs of one queue, each of which comes with its place in its instant.
    fn add(&mut self, queue: Queue<'a>, old: &[(usize, &'a Output)], new: &[(usize, &'a Output)]) {
        let by_identity = |pairing: Pairing<'_, (usize, &'a Output)>| pairing.by(|it| identity(it.1)).pairs;
        let equal = Pairing::new([old, new]).by(|it| (identity(it.1), content(it.1)));
        let is_permuted = equal.is_complete() && !equal.is_in_order();
        let is_in_step = old.iter().map(|it| identity(it.1)).eq(new.iter().map(|it| identity(it.1)));
        let pairs = if queue != Queue::None && is_in_step && !is_permuted {
            by_identity(Pairing::new([old, new]))
        } else {
            let alike = equal.by(|it| (identity(it.1), text(it.1))).by(|it| identity(it.1));
            for (side, outputs) in [old, new].into_iter().enumerate() {
                self.surplus[side].extend(alike.left[side].iter().map(|&at| outputs[at].1));
            }
            self.is_shuffled |= is_permuted;
            match queue {
                Queue::Address(_) => self.is_reordered |= alike.is_complete(),
                Queue::Name(name) if alike.is_complete() => {
                    let subject = format!("{}: its last value", joined(family(old[0].1)));
                    self.leaves.push(Leaf::new(subject, name));
                }
                Queue::Name(_) | Queue::None => {}
            }
            alike.pairs
        };
        for [was, is] in pairs {
            leaves::compare([old[was].1, new[is].1], old[was].0, &mut self.leaves);
        }
    }
}

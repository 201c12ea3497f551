//! A stream of deeds, as what each node was given and what it did at each instant.

use std::collections::{BTreeMap, HashMap};
use std::sync::mpsc::Receiver;

use seedbed_format::deed::{Act, Deed, Input, Output};
use seedbed_format::encoding::compact;
use seedbed_format::{Difference, NodeId, VirtualTime};

use super::naming::noun;
use crate::error::Error;

/// How much memory the deeds of one build may take at one moment of virtual time.
pub(super) const WINDOW_BYTES: usize = 64 << 20;

/// All that one node was given and did at one moment of virtual time.
#[derive(Debug, Default)]
pub(super) struct Instant {
    /// The position of its first entry.
    pub index: u64,
    pub inputs: Vec<Input>,
    pub outputs: Vec<Output>,
    /// See [`Deed::draws`].
    pub draws: Option<u64>,
    /// The node's name, if it has booted.
    pub name: Option<String>,
    /// Whether a fault may have cut its work short or held a thread up. How far it got then depends on the order of that work.
    pub is_interrupted: bool,
    /// For each thing that had unsynced writes at a crash, how many of them were kept.
    kept: BTreeMap<String, usize>,
}

impl Instant {
    fn push(&mut self, Deed { index, draws, act, .. }: Deed) {
        if self.draws.replace(draws).is_none() {
            self.index = index;
        }
        let other = |noun: &str, text, interrupts| Input::Other { noun: noun.into(), text, interrupts };
        let input = match act {
            Act::Did(output) => return self.outputs.push(output),
            Act::Given(input) => input,
            Act::Boot(name, address) => {
                self.name = Some(name);
                other("a boot", address.to_string(), false)
            }
            // A node that has exited was not given its death.
            Act::Death(_) if matches!(self.outputs.last(), Some(Output::Exit(_))) => return,
            Act::Death(text) => other("a fault", text, true),
            Act::Kept(kept, lost) => {
                lost.into_iter().for_each(|name| _ = self.kept.entry(name).or_default());
                return kept.into_iter().for_each(|name| *self.kept.entry(name).or_default() += 1);
            }
        };
        self.is_interrupted |= matches!(input, Input::Other { interrupts: true, .. });
        self.inputs.push(input);
    }

    /// Whether both were given the same. A payload is judged where it is sent, and not again here. Files are not compared,
    /// so a crash need only treat those alike that both wrote.
    pub fn has_inputs_of(&self, other: &Self) -> bool {
        let is_same = |pair| match pair {
            (&Input::Datagram { from, sent, kind, part, .. }, theirs @ &Input::Datagram { payload, .. }) => {
                *theirs == Input::Datagram { from, sent, kind, part, payload }
            }
            (Input::Command(own), Input::Command(theirs)) => {
                own.tree == theirs.tree || own.bytes == theirs.bytes
            }
            (own, theirs) => own == theirs,
        };
        self.inputs.len() == other.inputs.len()
            && self.inputs.iter().zip(&other.inputs).all(is_same)
            && self.kept.iter().all(|(name, count)| other.kept.get(name).is_none_or(|theirs| theirs == count))
    }

    /// What the node was given, as a noun.
    pub fn occasion(&self) -> String {
        match &self.inputs[..] {
            [] => "a timer".into(),
            [input] => noun(input),
            _ => Difference::RACES[0].into(),
        }
    }

    /// The nodes that it heard from or sent to.
    pub fn peers(&self) -> impl Iterator<Item = NodeId> {
        let senders = self.inputs.iter().filter_map(|input| match input {
            Input::Datagram { from, .. } => Some(*from),
            _ => None,
        });
        senders.chain(self.outputs.iter().filter_map(|output| match output {
            Output::Datagram(sent) => sent.to,
            _ => None,
        }))
    }
}

/// What an attempt hands to the comparison.
pub(super) enum Piece {
    Deeds(Vec<u8>),
    /// There are no more. The run ended at this time, which is never if the attempt gave up first.
    End(VirtualTime),
}

/// The deeds of one attempt.
struct Stream {
    pieces: Receiver<Piece>,
    batch: Vec<u8>,
    read: usize,
    /// The next one, with about the memory that it takes.
    next: Option<(Deed, usize)>,
    end: Option<VirtualTime>,
}

impl Stream {
    /// The time of the next deed, if there is one.
    fn time(&mut self) -> Result<Option<VirtualTime>, Error> {
        while self.next.is_none() && self.end.is_none() {
            let unread = &self.batch[self.read..];
            if unread.is_empty() {
                match self.pieces.recv().map_err(|_| Error::unfinished("a log broke off"))? {
                    Piece::Deeds(batch) => (self.batch, self.read) = (batch, 0),
                    Piece::End(time) => self.end = Some(time),
                }
                continue;
            }
            let (deed, rest) = compact::decode_prefix::<Deed>(unread)
                .map_err(|why| Error::unfinished(format!("a log cannot be read: {why}")))?;
            let length = unread.len() - rest.len();
            (self.read, self.next) = (self.read + length, Some((deed, length + size_of::<Deed>())));
        }
        Ok(self.next.as_ref().map(|(deed, _)| deed.time))
    }
}

/// The instants of both builds, the old one's first. A timer that did nothing has none.
pub(super) struct Moments {
    streams: [Stream; 2],
    window: usize,
    /// Those of the latest moment, in the order in which they began. One that a build lacks is empty.
    pub instants: Vec<(NodeId, [Instant; 2])>,
    places: HashMap<NodeId, usize>,
}

impl Moments {
    pub fn new(pieces: [Receiver<Piece>; 2], window: usize) -> Self {
        let streams =
            pieces.map(|pieces| Stream { pieces, batch: Vec::new(), read: 0, next: None, end: None });
        Self { streams, window, instants: Vec::new(), places: HashMap::new() }
    }

    /// Goes on to the next moment at which a node of either build has a deed, and gives its time.
    pub fn advance(&mut self) -> Result<Option<VirtualTime>, Error> {
        let times = [self.streams[0].time()?, self.streams[1].time()?];
        let Some(time) = times.into_iter().flatten().min() else { return Ok(None) };
        self.instants.drain(..).for_each(|(node, _)| _ = self.places.remove(&node));
        for (side, stream) in self.streams.iter_mut().enumerate() {
            let mut held = 0;
            while stream.time()? == Some(time) {
                let (deed, size) = stream.next.take().expect("it has a time");
                held += size;
                if held > self.window {
                    let limit = self.window >> 20;
                    return Err(Error::unfinished(format!(
                        "at {time}, the nodes do more than fits in {limit} MiB"
                    )));
                }
                let place = *self.places.entry(deed.node).or_insert_with(|| {
                    self.instants.push((deed.node, Default::default()));
                    self.instants.len() - 1
                });
                self.instants[place].1[side].push(deed);
            }
        }
        Ok(Some(time))
    }

    /// When each run has ended, as far as that is known. It is for any that ended before the latest moment.
    pub fn ends(&self) -> [VirtualTime; 2] {
        self.streams.each_ref().map(|stream| stream.end.unwrap_or(VirtualTime::NEVER))
    }
}

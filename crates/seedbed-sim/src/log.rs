//! The event log while a run goes on: its hash, its counts and its latest entries.
//!
//! A *position* counts the entries up to a point of the log. An entry is kept until every monitor has seen it and no
//! later wait can see it, and then a little longer, so that a wait that fails can say what it missed.

use crate::dice::mix;
use crate::flights::Flight;
use crate::log_hash::{LogHash, fold};
use crate::occurrences::Occurrences;
use crate::record::{LogRecord, OUTPUT_TAGS, RecordKind, TAGS};
use seedbed_format::deed::Labels;
use seedbed_format::streams::TcpHeader;
use seedbed_format::{Exit, Label, VirtualTime};
use seedbed_machine::address;
use seedbed_machine::bytes::{Bytes, Span};
use seedbed_machine::encoding::encode;
use std::cell::Cell;
use std::ops::Range;

/// At least this many of the latest entries are kept.
const KEPT: usize = 1024;
/// The datagrams of at least this many of the latest entries are kept. The number is small, so that a flight's slot is
/// reused while it is still in the processor's cache.
const KEPT_WITH_DATAGRAMS: usize = 64;

pub(crate) struct Log {
    /// The names and messages that the kept entries refer to.
    pub bytes: Bytes,
    /// How many entries there have been with each tag.
    pub counts: [u64; TAGS],
    /// The length of all payloads that have been sent.
    pub bytes_sent: u64,
    pub hash: LogHash,
    /// See [`Labels::digest`]. It is kept only if the attempt asks for it.
    pub labels: Option<Cell<u64>>,
    /// The position just after the entry that monitors are being shown, or were shown last. It goes back while a
    /// new monitor is shown the entries from before it was added.
    pub shown: Cell<usize>,
    /// Set while a [`View`](crate::View) shows the world as it was at that position, and at this time.
    pub past_time: Cell<Option<VirtualTime>>,
    pub occurrences: Occurrences,
    /// How many times each node has booted.
    boots: Vec<u32>,
    kept: Vec<LogRecord>,
    /// The position before the first kept entry.
    start: usize,
    /// Where the log and its bytes ended when entries were last forgotten. All before that is forgotten next.
    forget_next: (usize, usize),
    /// Where the log ended the last two times that flights were recycled, the earlier first.
    recycled_at: [usize; 2],
}

impl Log {
    pub fn new() -> Self {
        Self {
            bytes: Bytes::default(),
            counts: [0; TAGS],
            bytes_sent: 0,
            hash: LogHash::new(),
            labels: None,
            shown: Cell::new(0),
            past_time: Cell::new(None),
            occurrences: Occurrences::default(),
            boots: Vec::new(),
            kept: Vec::new(),
            start: 0,
            forget_next: (0, 0),
            recycled_at: [0; 2],
        }
    }

    /// Adds an entry, and fills in its node's boot. `flight` is the datagram that it is about, if any.
    #[inline]
    pub fn push(&mut self, mut record: LogRecord, flight: Option<&Flight>) {
        let node = record.node.index();
        if let RecordKind::Boot(_) = record.kind {
            self.boots.resize(self.boots.len().max(node + 1), 0);
            self.boots[node] += 1;
        }
        record.boot = self.boots.get(node).copied().unwrap_or(0);
        let (tag, detail) = (record.kind.tag(), self.detail(record.kind, flight));
        self.counts[tag] += 1;
        if let (RecordKind::Send(_), Some(flight)) = (record.kind, flight) {
            self.bytes_sent += flight.payload.len() as u64;
            if let Some(digest) = self.labels.as_mut().map(Cell::get_mut) {
                let Label { kind, part, parts, .. } = flight.datagram.label;
                *digest =
                    fold(mix(*digest, u16::from_le_bytes([part, parts]).into()), kind.name().as_bytes());
            }
        }
        self.hash.push([tag as u64 | u64::from(record.node.0) << 32, record.time.0, record.id.0, detail]);
        self.occurrences.observe(&record, flight.map(|flight| &flight.datagram));
        self.kept.push(record);
    }

    /// The last of an entry's four words in the hash.
    #[inline]
    fn detail(&self, kind: RecordKind, flight: Option<&Flight>) -> u64 {
        let of = |span: Span| self.bytes.get(span);
        match kind {
            RecordKind::Send(_) => {
                let Flight { datagram, payload, .. } = flight.expect("a send is logged with its flight");
                let ends = address::bits(&datagram.destination) ^ u64::from(datagram.source.port()) << 48;
                let with_header = |TcpHeader { sequence, acknowledged }| {
                    let numbers = u64::from(sequence) << 32 | u64::from(acknowledged);
                    fold(mix(ends, numbers), datagram.label.kind.name().as_bytes())
                };
                fold(datagram.tcp.map_or(ends, with_header), payload)
            }
            RecordKind::Forge(_, forgery) => fold(0, &encode(&forgery)),
            RecordKind::StreamFault(_, fault) => fold(0, &encode(&fault)),
            RecordKind::StreamNews(news) => news as u64,
            RecordKind::Machine(change) => fold(0, &encode(&change)),
            RecordKind::Partition(_, digest) => digest,
            RecordKind::Drop(_, loss) => loss as u64,
            RecordKind::Queue(_, _, wait) => wait.time.as_nanos() as u64,
            RecordKind::Delay(_, time) | RecordKind::Busy(time, _) => time.as_nanos() as u64,
            RecordKind::Timer(token, _) | RecordKind::Synced(token) | RecordKind::SyncFailed(token) => token,
            RecordKind::DiskFault(fault, duration) => (duration.as_nanos() as u64) << 1 | fault as u64,
            RecordKind::Publish(name, value, _) => fold(fold(0, of(name)), of(value)),
            RecordKind::Signal(signal) => signal.number().into(),
            RecordKind::Exit(Exit::Status(status)) => u64::from(status) << 8,
            RecordKind::Exit(Exit::Signal(number)) => number.into(),
            RecordKind::Boot(address) | RecordKind::PortClosed(address) => address::bits(&address),
            RecordKind::Command(bytes)
            | RecordKind::Kept(bytes)
            | RecordKind::Choice(bytes)
            | RecordKind::Stall { description: bytes, .. }
            | RecordKind::Event(bytes)
            | RecordKind::WindowOpen(bytes)
            | RecordKind::CheckHeld(bytes)
            | RecordKind::CheckFailed(bytes) => fold(0, of(bytes)),
            _ => 0,
        }
    }

    /// See [`Ending::labels`](seedbed_format::Ending::labels).
    pub fn labels(&self) -> Option<Labels> {
        Some(Labels {
            digest: self.labels.as_ref()?.get(),
            outputs: OUTPUT_TAGS.iter().map(|&tag| self.counts[tag]).sum(),
        })
    }

    /// The position before the oldest entry that is still kept.
    pub fn start(&self) -> usize {
        self.start
    }

    /// The position after the latest entry.
    #[inline]
    pub fn end(&self) -> usize {
        self.start + self.kept.len()
    }

    pub fn latest(&self) -> Option<&LogRecord> {
        self.kept.last()
    }

    /// The entries between two positions.
    #[inline]
    pub fn between(&self, positions: Range<usize>) -> &[LogRecord] {
        &self.kept[positions.start - self.start..positions.end - self.start]
    }

    /// The entries that monitors have not been shown.
    #[inline]
    pub fn unshown(&self) -> &[LogRecord] {
        &self.kept[self.shown.get() - self.start..]
    }

    /// Whether it is time to forget the older entries, given that those before `used_up` are no longer needed.
    #[inline]
    pub fn can_forget(&self, used_up: usize) -> bool {
        used_up >= self.recycled_at[1] + KEPT_WITH_DATAGRAMS
    }

    /// The position before which an entry's flight may have been recycled.
    pub fn start_of_datagrams(&self) -> usize {
        self.recycled_at[0]
    }

    /// Notes that the flights which ended before the previous call are gone, and now and then forgets old entries.
    pub fn forget_older(&mut self) {
        self.recycled_at = [self.recycled_at[1], self.end()];
        let (position, bytes) = self.forget_next;
        if self.end() < position + KEPT {
            return;
        }
        self.kept.drain(..position - self.start);
        self.bytes.forget_before(bytes);
        self.start = position;
        self.forget_next = (self.end(), self.bytes.end());
    }
}

//! The table of descriptors, and the objects that they refer to.

use std::ops::{Index, IndexMut, Range};

use seedbed_format::VirtualTime;
use seedbed_machine::prefetch::prefetch;
use slab::Slab;
use syscalls::Errno;

use crate::files::state::OpenFile;
use crate::sockets::inet_socket::InetSocket;
use crate::sockets::netlink_socket::NetlinkSocket;
use crate::state::channels::Channel;
use crate::state::counters::{Counter, Timer};
use crate::state::object_id::ObjectId;

/// The first descriptor after the standard streams. The process that hosts the node has no real one this high, so a
/// call that escapes the model touches nothing. It is low enough for `select`.
const FIRST: u64 = 512;
const STANDARD_STREAMS: usize = 3;
/// How many descriptors a node can have open.
pub(crate) const OPEN_MAX: usize = 65_536;

/// Where a program prints, through whichever descriptor.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stream {
    /// The standard output.
    Output,
    /// The standard error.
    Error,
}

/// What a descriptor refers to.
#[allow(clippy::large_enum_variant, reason = "a boxed socket would cost each datagram a cache miss")]
pub(crate) enum Object {
    /// `/dev/null`, which is also the standard input.
    Null,
    Output(Stream),
    /// `/dev/urandom`.
    Random,
    File(OpenFile),
    /// A UDP or TCP socket.
    Inet(InetSocket),
    Netlink(NetlinkSocket),
    /// One end of a pipe, or a Unix socket.
    Channel(Channel),
    Counter(Counter),
    Timer(Timer),
    /// An epoll instance, and when it was created.
    Epoll(VirtualTime),
    Link,
}

/// What duplicates of a descriptor share. POSIX calls it an open file description.
pub(crate) struct Description {
    pub object: Object,
    /// The access mode, and status flags such as `O_NONBLOCK` and `O_APPEND`.
    pub flags: i32,
    /// How many descriptors, mappings and waiting calls refer to it.
    references: usize,
}

impl Description {
    pub fn can_read(&self) -> bool {
        self.flags & libc::O_ACCMODE != libc::O_WRONLY
    }

    pub fn can_write(&self) -> bool {
        self.flags & libc::O_ACCMODE != libc::O_RDONLY
    }
}

#[derive(Clone, Copy)]
struct Descriptor {
    id: ObjectId,
    close_on_exec: bool,
    /// Whether an executable's program has it: it has opened it, or would have inherited it.
    is_programs: bool,
}

pub(crate) struct Descriptors {
    /// The standard streams, and then the descriptors after the [`gap`](Self::gap).
    table: Vec<Option<Descriptor>>,
    /// The lowest that a new descriptor can be: [`FIRST`], or zero in an executable.
    lowest: u64,
    descriptions: Slab<Description>,
    /// A descriptor that has been closed while the present call waited on it, and its object.
    pub kept: Option<(u64, ObjectId)>,
    /// How many may be open, which is `RLIMIT_NOFILE`. Linux limits their numbers, but those start higher here.
    pub limit: usize,
    /// Whether the present call is that of an executable's program.
    pub serves_program: bool,
}

impl Descriptors {
    /// The numbers that are left to the process that hosts the node.
    fn gap(&self) -> Range<u64> {
        STANDARD_STREAMS as u64..self.lowest.max(STANDARD_STREAMS as u64)
    }

    /// Closes the gap. Every open descriptor keeps its number.
    pub fn number_from_zero(&mut self) {
        let gap = self.gap();
        self.table.splice(STANDARD_STREAMS..STANDARD_STREAMS, gap.map(|_| None));
        self.lowest = 0;
    }

    /// The place of a descriptor in the table. Only the low half of the argument counts, as for any `int`.
    fn place(&self, descriptor: u64) -> Option<usize> {
        match u64::from(descriptor as u32) {
            stream @ 0..=2 => Some(stream as usize),
            other => Some(other.checked_sub(self.gap().end)? as usize + STANDARD_STREAMS),
        }
    }

    /// Whether the number is left to the process that hosts the node.
    pub fn is_reserved(&self, descriptor: i32) -> bool {
        self.gap().contains(&(descriptor as u64))
    }

    fn number(&self, place: usize) -> u64 {
        place.checked_sub(STANDARD_STREAMS).map_or(place as u64, |index| self.gap().end + index as u64)
    }

    pub fn new() -> Self {
        let mut descriptions = Slab::new();
        let streams = [
            (Object::Null, libc::O_RDONLY),
            (Object::Output(Stream::Output), libc::O_WRONLY),
            (Object::Output(Stream::Error), libc::O_WRONLY),
        ];
        let table = streams.map(|(object, flags)| {
            let id = ObjectId(descriptions.insert(Description { object, flags, references: 1 }));
            Some(Descriptor { id, close_on_exec: false, is_programs: true })
        });
        Self {
            table: table.into(),
            lowest: FIRST,
            descriptions,
            kept: None,
            limit: OPEN_MAX,
            serves_program: false,
        }
    }

    /// Gives an object the lowest free descriptor. `flags` are as for `open`.
    pub fn open(&mut self, object: Object, flags: i32) -> Result<u64, Errno> {
        // The link is not one of the node's own.
        let place = if matches!(object, Object::Link) {
            self.free_place(FIRST, usize::MAX)?
        } else {
            self.allowed_place(0)?
        };
        let description = Description { object, flags: flags & !libc::O_CLOEXEC, references: 1 };
        let id = ObjectId(self.descriptions.insert(description));
        self.fill(place, id, flags & libc::O_CLOEXEC != 0);
        Ok(self.number(place))
    }

    fn fill(&mut self, place: usize, id: ObjectId, close_on_exec: bool) {
        self.table[place] =
            Some(Descriptor { id, close_on_exec, is_programs: self.serves_program || !close_on_exec });
    }

    /// The place of a descriptor that the caller has open, and what is there.
    fn find(&self, descriptor: u64) -> Result<(usize, Descriptor), Errno> {
        let found = self.place(descriptor).and_then(|place| Some((place, (*self.table.get(place)?)?)));
        found.filter(|(_, found)| !self.serves_program || found.is_programs).ok_or(Errno::EBADF)
    }

    fn free_place(&mut self, lowest: u64, end: usize) -> Result<usize, Errno> {
        let lowest = self.place(lowest).ok_or(Errno::EINVAL)?;
        let is_free = |&place: &usize| self.table.get(place).is_none_or(Option::is_none);
        let place = (lowest..end).find(is_free).ok_or(Errno::EMFILE)?;
        self.table.resize(self.table.len().max(place + 1), None);
        Ok(place)
    }

    fn allowed_place(&mut self, lowest: u64) -> Result<usize, Errno> {
        Some(self.free_place(lowest.max(self.lowest), OPEN_MAX)?)
            .filter(|&place| place < self.limit)
            .ok_or(Errno::EMFILE)
    }

    /// Fails unless one more descriptor could be opened.
    pub fn check_room(&mut self) -> Result<(), Errno> {
        self.allowed_place(0).map(drop)
    }

    /// What a descriptor refers to.
    pub fn id(&self, descriptor: u64) -> Result<ObjectId, Errno> {
        if let Some((_, id)) = self.kept.filter(|&(kept, _)| kept == u64::from(descriptor as u32)) {
            return Ok(id);
        }
        Ok(self.find(descriptor)?.1.id)
    }

    /// Prefetches the table, and an object that will probably be used, if it is still open.
    pub fn prefetch(&self, likely: Option<ObjectId>) {
        prefetch(self.table.as_slice());
        likely.and_then(|id| self.descriptions.get(id.0)).inspect(|description| prefetch(*description));
    }

    /// How many objects are open.
    pub fn count(&self) -> usize {
        self.descriptions.len()
    }

    /// Every open object.
    pub fn objects(&self) -> impl Iterator<Item = (ObjectId, &Object)> {
        self.descriptions.iter().map(|(index, description)| (ObjectId(index), &description.object))
    }

    fn entry(&mut self, descriptor: u64) -> Result<&mut Option<Descriptor>, Errno> {
        self.find(descriptor).map(|(place, _)| &mut self.table[place])
    }

    /// The descriptor's `FD_CLOEXEC` flag.
    pub fn close_on_exec(&mut self, descriptor: u64) -> Result<&mut bool, Errno> {
        Ok(&mut self.entry(descriptor)?.as_mut().ok_or(Errno::EBADF)?.close_on_exec)
    }

    /// Gives a descriptor's object another, which is the first free one from `lowest` up.
    pub fn duplicate(&mut self, descriptor: u64, lowest: u64, close_on_exec: bool) -> Result<u64, Errno> {
        let place = self.allowed_place(lowest)?;
        self.duplicate_onto(descriptor, self.number(place), close_on_exec).ok_or(Errno::EBADF)
    }

    /// Gives a descriptor's object the free descriptor `new`, unless no node can have that.
    pub fn duplicate_onto(&mut self, descriptor: u64, new: u64, close_on_exec: bool) -> Option<u64> {
        let (id, place) = (self.id(descriptor).ok()?, self.free_place(new, OPEN_MAX).ok()?);
        self[id].references += 1;
        self.fill(place, id, close_on_exec);
        Some(self.number(place))
    }

    /// Frees a descriptor. Its reference to the object that is returned must then be released.
    pub fn close(&mut self, descriptor: u64) -> Result<ObjectId, Errno> {
        Ok(self.entry(descriptor)?.take().ok_or(Errno::EBADF)?.id)
    }

    /// Keeps an object open for this many more references.
    pub fn retain(&mut self, id: ObjectId, count: usize) {
        self[id].references += count;
    }

    /// Gives up a reference, and returns the object if that was its last.
    pub fn release(&mut self, id: ObjectId) -> Option<Object> {
        self[id].references -= 1;
        (self[id].references == 0).then(|| self.descriptions.remove(id.0).object)
    }
}

impl Index<ObjectId> for Descriptors {
    type Output = Description;

    fn index(&self, id: ObjectId) -> &Description {
        &self.descriptions[id.0]
    }
}

impl IndexMut<ObjectId> for Descriptors {
    fn index_mut(&mut self, id: ObjectId) -> &mut Description {
        &mut self.descriptions[id.0]
    }
}

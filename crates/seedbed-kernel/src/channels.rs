//! Pipes and pairs of Unix sockets. Each end is an object that holds what the other end has written.

use libc::{EPOLLERR, EPOLLHUP, EPOLLIN, EPOLLOUT, EPOLLRDHUP};
use syscalls::{Errno, Sysno};

use crate::abi::Buffer;
use crate::calls::{Call, Outcome, Stop, refuse};
use crate::descriptors::Object;
use crate::kernel::{Handler, Kernel};
use crate::memory::total_length;
use crate::state::channels::{Channel, Peer};
use crate::state::object_id::ObjectId;
use crate::state::readiness::when;

pub(crate) const CALLS: &[(Sysno, Handler)] = &[(Sysno::pipe, pipe), (Sysno::pipe2, pipe)];

impl Kernel {
    fn channel(&self, id: ObjectId) -> &Channel {
        let Object::Channel(channel) = &self.descriptors[id].object else { unreachable!("it is a channel") };
        channel
    }

    pub(crate) fn channel_mut(&mut self, id: ObjectId) -> &mut Channel {
        let Object::Channel(channel) = &mut self.descriptors[id].object else {
            unreachable!("it is a channel")
        };
        channel
    }
}

/// Opens two ends, each with its flags, and joins them.
pub(crate) fn open_pair(kernel: &mut Kernel, ends: [(Channel, i32); 2]) -> Result<[i32; 2], Errno> {
    let [one, other] = ends.map(|(end, flags)| kernel.descriptors.open(Object::Channel(end), flags));
    if let (Ok(one), Err(_)) = (one, other) {
        kernel.close(one)?;
    }
    let (one, other) = (one?, other?);
    let ids = [kernel.descriptors.id(one)?, kernel.descriptors.id(other)?];
    kernel.channel_mut(ids[0]).peer = Peer::Open(ids[1]);
    kernel.channel_mut(ids[1]).peer = Peer::Open(ids[0]);
    Ok([one as i32, other as i32])
}

fn pipe(kernel: &mut Kernel, call: &mut Call<'_>) -> Outcome {
    let flags = if call.number == Sysno::pipe2 { call.integers()[1] } else { 0 };
    if flags & !(libc::O_NONBLOCK | libc::O_CLOEXEC) != 0 {
        return Err(refuse("made a pipe with flags that are not simulated", format!("{flags:#x}")));
    }
    let ends = [libc::O_RDONLY, libc::O_WRONLY].map(|access| (Channel::default(), access | flags));
    let descriptors = open_pair(kernel, ends)?;
    call.memory.put(call.arguments[0], &descriptors)?;
    Ok(0)
}

/// What `FIONREAD` gives. Both ends of a pipe count the same bytes.
pub(crate) fn unread_bytes(kernel: &Kernel, id: ObjectId) -> usize {
    match kernel.channel(id).peer {
        Peer::Open(reader) if !kernel.descriptors[id].can_read() => kernel.channel(reader).readable_bytes(),
        Peer::Closed(unread) if !kernel.descriptors[id].can_read() => unread,
        _ => kernel.channel(id).readable_bytes(),
    }
}

/// `F_SETPIPE_SZ`.
pub(crate) fn resize_pipe(kernel: &mut Kernel, id: ObjectId, asked: u32) -> Outcome {
    /// The default of `fs.pipe-max-size`.
    const SIZE_MAX: usize = 1 << 20;
    let size = (asked.checked_next_power_of_two().ok_or(Errno::EINVAL)? as usize).max(libc::PIPE_BUF);
    if size > SIZE_MAX {
        return Err(Errno::EPERM.into());
    }
    if size < unread_bytes(kernel, id) {
        return Err(Errno::EBUSY.into());
    }
    for end in kernel.channel(id).open_peer().into_iter().chain([id]) {
        kernel.channel_mut(end).pipe_size = Some(size);
        kernel.notify(end, EPOLLOUT);
    }
    Ok(size as u64)
}

/// The events that `poll` would report.
pub(crate) fn readiness(kernel: &Kernel, id: ObjectId) -> i32 {
    let end = kernel.channel(id);
    let used = if let Peer::Open(peer) = end.peer { kernel.channel(peer).unread_memory } else { 0 };
    let readable = when(!end.unread.is_empty(), EPOLLIN);
    match end.options() {
        None if kernel.descriptors[id].can_read() => readable | when(end.reading_shut, EPOLLHUP),
        None => when(used + libc::PIPE_BUF <= end.capacity(), EPOLLOUT) | when(end.writing_shut, EPOLLERR),
        Some(options) => {
            let has_hung_up = end.reading_shut && end.writing_shut
                || end.follows_peer() && !end.is_connected() && !options.listening;
            readable
                | when(used <= options.send_buffer / 4 && !options.listening, EPOLLOUT)
                | when(end.reading_shut, EPOLLIN | EPOLLRDHUP)
                | when(has_hung_up, EPOLLHUP)
                | when(end.error.is_some(), EPOLLERR)
        }
    }
}

/// Returns how many bytes were read, or the whole length of a message. `flags` are those of `recv`.
pub(crate) fn read(
    kernel: &mut Kernel,
    call: &mut Call<'_>,
    id: ObjectId,
    buffers: &[Buffer],
    flags: i32,
) -> Outcome<usize> {
    let may_wait = kernel.may_wait(id, flags);
    let (end, room, only_look) = (kernel.channel_mut(id), total_length(buffers), flags & libc::MSG_PEEK != 0);
    if end.follows_peer() && !end.is_connected() {
        return Err(if end.keeps_boundaries() { Errno::ENOTCONN } else { Errno::EINVAL }.into());
    }
    if let Some(error) = end.take_error(end.unread.is_empty()) {
        return Err(error.into());
    }
    let is_at_end = end.reading_shut && (end.follows_peer() || may_wait);
    let wants_more =
        may_wait && flags & libc::MSG_WAITALL != 0 && !end.keeps_boundaries() && end.readable_bytes() < room;
    if (end.unread.is_empty() || wants_more) && !is_at_end {
        let timeout = end.options().and_then(|options| options.receive_timeout);
        match kernel.wait_for(id, flags, timeout) {
            Stop::Failed(_) if !kernel.channel(id).unread.is_empty() => {}
            stop => return Err(stop),
        }
    }
    let end = kernel.channel_mut(id);
    let (writes, was_full) = (end.unread.len(), end.unread_memory + libc::PIPE_BUF > end.capacity());
    // An invalid buffer loses a message, but none of a stream's bytes.
    let read = match end.unread.front() {
        None => return Ok(0),
        Some(_) if !end.keeps_boundaries() => {
            let bytes: Vec<u8> = end.unread.iter().flatten().take(room).copied().collect();
            check_whole(call.memory.scatter_valid(buffers, &bytes)?, bytes.len())?;
            // Linux looks for an error before it finds that no more will come, and then drops it for the bytes.
            end.error.take_if(|_| !only_look && flags & libc::MSG_WAITALL != 0 && bytes.len() < room);
            end.skip(if only_look { 0 } else { bytes.len() });
            Ok(bytes.len())
        }
        Some(message) => {
            let message = if only_look { message.clone() } else { end.pop() };
            call.memory.scatter(buffers, &message).map(|_| message.len())
        }
    };
    // A socket's writer hears of each write that has been read whole, and a pipe's only if the pipe was full.
    let has_made_room = if end.socket.is_some() { end.unread.len() < writes } else { was_full };
    if let (Peer::Open(peer), true) = (end.peer, has_made_room) {
        kernel.notify(peer, EPOLLOUT);
    }
    Ok(read?)
}

/// How much of a partly valid buffer a stream moves depends on how Linux has divided the stream's bytes among its own.
pub(crate) fn check_whole(valid: usize, length: usize) -> Outcome<()> {
    if valid < length {
        return Err(refuse("gave a pipe or a stream socket a buffer that is only partly valid", ""));
    }
    Ok(())
}

/// Returns how many bytes were written. A blocking write waits until all have been. `flags` are those of `send`.
pub(crate) fn write(
    kernel: &mut Kernel,
    call: &mut Call<'_>,
    id: ObjectId,
    buffers: &[Buffer],
    flags: i32,
) -> Outcome<usize> {
    let written = append(kernel, call, id, buffers, flags);
    // Linux makes a message before it finds that it cannot send it, and freeing that reports room.
    if matches!(written, Err(Stop::Failed(Errno::ENOTCONN | Errno::ECONNREFUSED | Errno::EPIPE)))
        && kernel.channel(id).keeps_boundaries()
        && !kernel.channel(id).writing_shut
    {
        kernel.notify(id, EPOLLOUT);
    }
    written
}

fn append(
    kernel: &mut Kernel,
    call: &mut Call<'_>,
    id: ObjectId,
    buffers: &[Buffer],
    flags: i32,
) -> Outcome<usize> {
    let (length, before) = (total_length(buffers), kernel.threads.progress().unwrap_or(0) as usize);
    let end = kernel.channel_mut(id);
    if let Some(error) = end.take_error(false) {
        return Err(error.into());
    }
    let peer = match end.peer {
        _ if length == 0 && end.socket.is_none() => return Ok(0),
        Peer::None if end.follows_peer() => return Err(Errno::ENOTCONN.into()),
        _ if end.writing_shut && before > 0 => return Ok(before),
        _ if end.writing_shut => return Err(broken_pipe(kernel, id, flags)),
        Peer::None => return Err(Errno::ENOTCONN.into()),
        Peer::Closed(_) => {
            (end.peer, end.unread_memory) = (Peer::None, 0);
            end.unread.clear();
            return Err(Errno::ECONNREFUSED.into());
        }
        Peer::Open(peer) => peer,
    };
    let (end, receiver) = (kernel.channel(id), kernel.channel(peer));
    if end.keeps_boundaries() && length > end.capacity() {
        return Err(Errno::EMSGSIZE.into());
    }
    if receiver.reading_shut {
        return Err(broken_pipe(kernel, id, flags));
    }
    if length == 0 && !end.keeps_boundaries() {
        return Ok(0);
    }

    let timeout = end.options().and_then(|options| options.send_timeout);
    let room = end.capacity().saturating_sub(receiver.unread_memory);
    let fitting = match room {
        0 => None,
        _ if end.keeps_boundaries() => Some(length),
        // A short write to a pipe is never split.
        _ if end.socket.is_none() && length <= libc::PIPE_BUF && room < length => None,
        _ => Some(length.min(before + room)),
    };
    if let Some(fitting) = fitting {
        let mut bytes = call.memory.gather_valid(buffers, fitting)?;
        if end.keeps_boundaries() && bytes.len() < fitting {
            return Err(Errno::EFAULT.into());
        }
        check_whole(bytes.len(), fitting)?;
        let receiver = kernel.channel_mut(peer);
        receiver.unread_memory += receiver.memory_for(fitting - before);
        receiver.unread.push_back(bytes.split_off(before));
        kernel.notify(peer, EPOLLIN);
        if fitting == length {
            return Ok(length);
        }
    }
    let written = fitting.unwrap_or(before);
    *kernel.threads.progress() = Some(written as u64);
    match kernel.wait_for(id, flags, timeout) {
        Stop::Failed(_) if written > 0 => Ok(written),
        stop => Err(stop),
    }
}

/// The error of a write that nobody can read. Pipes and streams also raise `SIGPIPE`.
fn broken_pipe(kernel: &mut Kernel, id: ObjectId, flags: i32) -> Stop {
    if flags & libc::MSG_NOSIGNAL == 0 && !kernel.channel(id).keeps_boundaries() {
        kernel.raise(libc::SIGPIPE, Some(kernel.running_thread()));
    }
    Errno::EPIPE.into()
}

pub(crate) fn shutdown(kernel: &mut Kernel, id: ObjectId, reading: bool, writing: bool) {
    let end = shut(kernel, id, reading, writing);
    if let (Peer::Open(peer), true) = (end.peer, end.follows_peer()) {
        shut(kernel, peer, writing, reading);
    }
}

fn shut(kernel: &mut Kernel, id: ObjectId, reading: bool, writing: bool) -> &mut Channel {
    kernel.notify(id, EPOLLIN | EPOLLOUT | EPOLLHUP);
    let end = kernel.channel_mut(id);
    end.reading_shut |= reading;
    end.writing_shut |= writing;
    end
}

/// Takes an end whose last descriptor has been closed.
pub(crate) fn closed(kernel: &mut Kernel, end: &Channel) {
    let Peer::Open(peer) = end.peer else { return };
    kernel.channel_mut(peer).peer = Peer::Closed(end.readable_bytes());
    if !end.unread.is_empty() {
        kernel.notify(peer, EPOLLOUT);
    }
    if end.follows_peer() {
        // Linux takes one empty packet for the trace of urgent data that has been read.
        let is_reset = end.socket.is_some() && (end.readable_bytes() > 0 || end.unread.len() > 1);
        shut(kernel, peer, true, true).error = is_reset.then_some(Errno::ECONNRESET);
    }
}

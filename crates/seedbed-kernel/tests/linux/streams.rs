//! Pipes, socket pairs, eventfd and epoll, compared with the real kernel.

use libc::*;

use crate::differential::{Side, Step, compare, is_linux_old, look};
use crate::machine::call;

/// The slot that holds the epoll instance, so that the others can name it.
const EPOLL_SLOT: usize = 0;
const OTHER_SLOTS: [usize; 3] = [1, 2, 3];

fn other(side: &mut Side) -> usize {
    let slot = side.pick(&OTHER_SLOTS);
    side.slots[slot]
}

pub fn open_epoll<Context>(side: &mut Side, _: &Context) -> String {
    let opened = call!(side.machine, epoll_create1, 0);
    side.replace(EPOLL_SLOT, opened)
}

fn open_pair(side: &mut Side, (): &()) -> String {
    let mut ends = [0i32; 2];
    let opened = match side.pick(&[None, Some(SOCK_STREAM), Some(SOCK_DGRAM), Some(SOCK_SEQPACKET)]) {
        None => call!(side.machine, pipe2, &raw mut ends, O_NONBLOCK),
        Some(kind) => call!(side.machine, socketpair, AF_UNIX, kind | SOCK_NONBLOCK, 0, &raw mut ends),
    };
    let replace = |end| {
        let slot = side.pick(&OTHER_SLOTS);
        side.replace(slot, opened.map(|_| end as usize))
    };
    ends.map(replace).join("; ")
}

fn open_counter(side: &mut Side, (): &()) -> String {
    let (slot, count, flags) = (side.pick(&OTHER_SLOTS), side.pick(&[0, 2]), side.pick(&[0, EFD_SEMAPHORE]));
    let opened = call!(side.machine, eventfd2, count, flags | EFD_NONBLOCK);
    side.replace(slot, opened)
}

fn duplicate(side: &mut Side, (): &()) -> String {
    let (descriptor, slot) = (other(side), side.pick(&OTHER_SLOTS));
    let opened = call!(side.machine, fcntl, descriptor, F_DUPFD_CLOEXEC, 0);
    side.replace(slot, opened)
}

fn flags(side: &mut Side, (): &()) -> String {
    let descriptor = side.descriptor();
    format!("flags {:?}", [F_GETFD, F_GETFL].map(|command| call!(side.machine, fcntl, descriptor, command)))
}

fn write(side: &mut Side, (): &()) -> String {
    let (descriptor, length) = (side.descriptor(), side.pick(&[0, 3, 8, 8]));
    // Releases of Linux differ in whether closing with only an empty sequenced packet unread is a reset.
    if is_linux_old()
        && length == 0
        && side.machine.option(descriptor, (SOL_SOCKET, SO_TYPE)) == Ok(SOCK_SEQPACKET)
    {
        return "skipped".into();
    }
    let bytes = side.pick(&[1, 3, u64::MAX - 1]).to_ne_bytes();
    format!("write {:?}", call!(side.machine, write, descriptor, bytes.as_ptr(), length))
}

fn read(side: &mut Side, (): &()) -> String {
    let (descriptor, room) = (side.descriptor(), side.pick(&[2, 8, 20]));
    format!("read {:?}", side.machine.read(descriptor, room))
}

fn shutdown(side: &mut Side, (): &()) -> String {
    let (descriptor, how) = (side.descriptor(), side.pick(&[SHUT_RD, SHUT_WR, SHUT_RDWR]));
    format!("shutdown {:?}", call!(side.machine, shutdown, descriptor, how))
}

pub fn control_epoll<Context>(side: &mut Side, _: &Context) -> String {
    let (slot, operation) =
        (side.slot(), side.pick(&[EPOLL_CTL_ADD, EPOLL_CTL_ADD, EPOLL_CTL_MOD, EPOLL_CTL_DEL]));
    let events = side.pick(&[EPOLLIN, EPOLLIN, EPOLLOUT, EPOLLIN | EPOLLOUT | EPOLLRDHUP]);
    // Releases of Linux differ in how often they repeat that a descriptor is still writable.
    let edges = if is_linux_old() && events != EPOLLIN { 0 } else { EPOLLET };
    let events = events | side.pick(&[0, EPOLLONESHOT, edges]);
    let event = epoll_event { events: events as u32, u64: slot as u64 };
    let (epoll, descriptor) = (side.slots[EPOLL_SLOT], side.slots[slot]);
    format!("epoll_ctl {:?}", call!(side.machine, epoll_ctl, epoll, operation, descriptor, &raw const event))
}

pub fn wait_on_epoll<Context>(side: &mut Side, _: &Context) -> String {
    let (epoll, mut events) = (side.slots[EPOLL_SLOT], [epoll_event { events: 0, u64: 0 }; 16]);
    let count = call!(side.machine, epoll_wait, epoll, events.as_mut_ptr(), events.len(), 0);
    let Ok(count) = count else { return format!("epoll_wait {count:?}") };
    let mut events: Vec<_> = events[..count].iter().map(|event| (event.u64, event.events)).collect();
    events.sort();
    format!("epoll_wait {events:x?}")
}

#[test]
fn pipes_pairs_and_epoll_answer_as_linux_does() {
    let steps: &[Step<()>] = &[
        (1, open_epoll),
        (3, open_pair),
        (1, open_counter),
        (1, duplicate),
        (1, flags),
        (8, write),
        (8, read),
        (1, shutdown),
        (6, control_epoll),
        (8, wait_on_epoll),
        (4, look),
    ];
    compare(300, || (), steps);
}

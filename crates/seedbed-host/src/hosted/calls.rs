//! The system calls on a tokio node's descriptors.
//!
//! Each unsafe function here requires that its arguments be valid for the call that it stands for.

use std::ffi::c_int;
use std::mem::MaybeUninit;
use std::time::Duration;

use libc::{EPOLLIN, socklen_t};
use seedbed_node::Label;
use syscalls::Sysno;

use super::address::Address;
use super::descriptors::{Descriptors, FIRST, Target};
use super::machine::Machine;
use super::socket::Socket;
use crate::seal::buffers::{fill_padded, readable, writable};
use crate::seal::fault::refuse;
use crate::seal::system::{Answer, call_without_descriptors};

const PAYLOAD_MAX: usize = 65_507;
const SOCKET_BUFFER: c_int = 212_992;

/// Answers a system call of the running tokio node.
///
/// # Safety
/// See the module's contract.
pub(super) unsafe fn call(number: Sysno, arguments: &[usize; 6]) -> Answer {
    use Sysno::*;
    let machine = Machine::current();
    let [a, b, c, d, e, f] = *arguments;
    let create = |target| Ok(machine.descriptors.borrow_mut().open(target));
    // SAFETY: the caller's promise.
    unsafe {
        match number {
            epoll_create1 => create(Target::Inert),
            eventfd2 => create(Target::Waker),
            socketpair => create(Target::Inert).and_then(|one| {
                *(d as *mut [c_int; 2]) = [one as c_int, create(Target::Inert)? as c_int];
                Ok(0)
            }),
            socket
                if matches!(a as c_int, libc::AF_INET | libc::AF_INET6)
                    && b as c_int & 15 == libc::SOCK_DGRAM =>
            {
                let new = Socket::new(a as c_int == libc::AF_INET6, b as c_int & libc::SOCK_NONBLOCK == 0);
                Ok(machine.descriptors.borrow_mut().open_socket(new))
            }
            _ if (a as c_int) < FIRST => call_without_descriptors(number, arguments),
            epoll_wait | epoll_pwait => {
                Ok(poll_edges(machine, writable(b as _, c as c_int as usize), d as c_int))
            }
            sendto => send(machine, a, readable(b as _, c), e, f as socklen_t),
            recvfrom => {
                receive(machine, a, &[libc::iovec { iov_base: b as _, iov_len: c }], d as c_int, e, f as _)
                    .map(|length| if d as c_int & libc::MSG_TRUNC == 0 { length.min(c) } else { length })
            }
            sendmsg => send_message(machine, a, &*(b as *const _)),
            recvmsg => receive_message(machine, a, &mut *(b as *mut _), c as c_int),
            sendmmsg => each_message(b, c, |message| send_message(machine, a, message)),
            recvmmsg => each_message(b, c, |message| receive_message(machine, a, message, d as c_int)),
            read | write | close | fcntl | ioctl | epoll_ctl | bind | connect | getsockname | getpeername
            | getsockopt | setsockopt => control(&mut machine.descriptors.borrow_mut(), number, arguments),
            _ => call_without_descriptors(number, arguments),
        }
    }
}

fn poll_edges(machine: &Machine, events: &mut [MaybeUninit<libc::epoll_event>], timeout: c_int) -> usize {
    machine.count_poll();
    let count = machine.descriptors.borrow_mut().take_edges(events);
    if count > 0 || timeout == 0 {
        return count;
    }
    machine.wait(timeout.try_into().ok().map(Duration::from_millis));
    machine.descriptors.borrow_mut().take_edges(events)
}

/// The calls that move no datagram.
unsafe fn control(table: &mut Descriptors, number: Sysno, &[a, b, c, d, e, _]: &[usize; 6]) -> Answer {
    let target = table.get(a)?.target;
    let option = (b as c_int, c as c_int);
    // SAFETY: see the module's contract.
    unsafe {
        match number {
            Sysno::close => return table.close(a),
            Sysno::read => return Err(libc::EAGAIN),
            Sysno::write => {
                table.signal(a, if target == Target::Waker { EPOLLIN } else { 0 })?;
                return Ok(c);
            }
            Sysno::epoll_ctl if b as c_int == libc::EPOLL_CTL_DEL => return table.register(c, None),
            Sysno::epoll_ctl => return table.register(c, Some((*(d as *const libc::epoll_event)).u64)),
            Sysno::fcntl => match (b as c_int, table.socket(a)) {
                (libc::F_DUPFD | libc::F_DUPFD_CLOEXEC, _) => return Ok(table.open(target)),
                (libc::F_GETFL, Ok(Socket { blocks: true, .. })) => {}
                (libc::F_GETFL, _) => return Ok(libc::O_NONBLOCK as usize),
                (libc::F_SETFL, Ok(socket)) => socket.blocks = c as c_int & libc::O_NONBLOCK == 0,
                _ => {}
            },
            Sysno::ioctl => match table.socket(a) {
                Ok(socket) if b as u32 == libc::FIONBIO as u32 => socket.blocks = *(c as *const c_int) == 0,
                _ => {}
            },
            Sysno::bind if table.socket(a)?.local.is_some() => return Err(libc::EINVAL),
            Sysno::bind => _ = table.bind(a, Address::read(b, c as socklen_t)?)?,
            Sysno::connect => {
                table.bind_if_unbound(a)?;
                let socket = table.socket(a)?;
                socket.peer = Some(Address::read(b, c as socklen_t)?.in_family(socket.is_v6));
            }
            Sysno::getsockname => {
                let socket = table.socket(a)?;
                socket.local.unwrap_or(Address::unspecified(socket.is_v6)).write(b, c as _);
            }
            Sysno::getpeername => table.socket(a)?.peer.ok_or(libc::ENOTCONN)?.write(b, c as _),
            Sysno::setsockopt if option == (libc::IPPROTO_IPV6, libc::IPV6_V6ONLY) => {
                table.socket(a)?.only_v6 = *(d as *const c_int) != 0;
            }
            Sysno::getsockopt => {
                let value = match option {
                    (libc::IPPROTO_IPV6, libc::IPV6_V6ONLY) => table.socket(a)?.only_v6.into(),
                    (libc::SOL_SOCKET, libc::SO_RCVBUF | libc::SO_SNDBUF) => SOCKET_BUFFER,
                    (libc::SOL_SOCKET, libc::SO_TYPE) => libc::SOCK_DGRAM,
                    _ => 0,
                };
                fill_padded(writable(d as _, *(e as *const socklen_t) as usize), &value.to_ne_bytes());
            }
            // Claiming segmentation offload would make a library send several datagrams as one.
            Sysno::setsockopt if option.0 == libc::SOL_UDP => return Err(libc::ENOPROTOOPT),
            // Other options are accepted and change nothing.
            _ => {}
        }
    }
    Ok(0)
}

unsafe fn send(machine: &Machine, number: usize, payload: &[u8], to: usize, to_length: socklen_t) -> Answer {
    let mut table = machine.descriptors.borrow_mut();
    let local = table.bind_if_unbound(number)?;
    let socket = table.socket(number)?;
    let to = if to == 0 {
        socket.peer.ok_or(libc::EDESTADDRREQ)?
    } else {
        // SAFETY: see the module's contract.
        unsafe { Address::read(to, to_length) }?
    };
    if to.is_v6 && !socket.is_v6 {
        return Err(libc::EAFNOSUPPORT);
    }
    if payload.len() > PAYLOAD_MAX {
        return Err(libc::EMSGSIZE);
    }
    let mut from = Address::from(&machine.with_port(|port| port.address())).in_family(socket.is_v6);
    from.port = local.port;
    // The classifier may wake a task, which writes to a descriptor.
    drop(table);
    let label =
        machine.classifier.borrow_mut().as_mut().map_or(Label::NONE, |each| each.sent(to.into(), payload));
    machine.with_port(|port| port.send_from(from.into(), to.into(), payload, label));
    Ok(payload.len())
}

/// Returns the datagram's whole length, even if `parts` had less room.
unsafe fn receive(
    machine: &Machine,
    number: usize,
    parts: &[libc::iovec],
    flags: c_int,
    from: usize,
    from_length: *mut socklen_t,
) -> Answer {
    let mut table = machine.descriptors.borrow_mut();
    let socket = table.socket(number)?;
    let Some((sender, payload)) = socket.peek() else {
        if socket.blocks && flags & libc::MSG_DONTWAIT == 0 {
            refuse("blocked on a socket", String::new);
        }
        return Err(libc::EAGAIN);
    };
    let (length, mut rest) = (payload.len(), payload);
    // SAFETY: see the module's contract.
    unsafe {
        sender.write(from, from_length);
        for part in parts {
            let (fitting, after) = rest.split_at(part.iov_len.min(rest.len()));
            writable(part.iov_base.cast(), fitting.len()).write_copy_of_slice(fitting);
            rest = after;
        }
    }
    if flags & libc::MSG_PEEK == 0 {
        socket.advance();
    }
    Ok(length)
}

/// Control messages are ignored.
unsafe fn send_message(machine: &Machine, number: usize, message: &libc::msghdr) -> Answer {
    // SAFETY: see the module's contract.
    unsafe {
        let parts = readable(message.msg_iov, message.msg_iovlen).iter();
        let payload: Vec<u8> =
            parts.flat_map(|part| readable(part.iov_base.cast(), part.iov_len)).copied().collect();
        send(machine, number, &payload, message.msg_name.addr(), message.msg_namelen)
    }
}

unsafe fn receive_message(
    machine: &Machine,
    number: usize,
    message: &mut libc::msghdr,
    flags: c_int,
) -> Answer {
    // SAFETY: see the module's contract.
    let parts = unsafe { readable(message.msg_iov, message.msg_iovlen) };
    // SAFETY: as above.
    let length =
        unsafe { receive(machine, number, parts, flags, message.msg_name.addr(), &mut message.msg_namelen) }?;
    let room = parts.iter().map(|part| part.iov_len).sum();
    (message.msg_controllen, message.msg_flags) = (0, if length > room { libc::MSG_TRUNC } else { 0 });
    Ok(length.min(room))
}

/// Handles messages until one fails. That is an error only if it was the first.
unsafe fn each_message(
    start: usize,
    count: usize,
    mut one: impl FnMut(&mut libc::msghdr) -> Answer,
) -> Answer {
    // SAFETY: see the module's contract. Both calls read the headers, and write their results into them.
    let messages = unsafe { writable(start as *mut libc::mmsghdr, count as u32 as usize).assume_init_mut() };
    for (done, message) in messages.iter_mut().enumerate() {
        match one(&mut message.msg_hdr) {
            Ok(length) => message.msg_len = length as u32,
            Err(errno) => return if done == 0 { Err(errno) } else { Ok(done) },
        }
    }
    Ok(messages.len())
}

//! The calls that send and receive on a socket. They differ only in how they pass buffers, names and control messages.

use std::mem::offset_of;

use bytemuck::{Pod, Zeroable};
use libc::{
    MSG_CTRUNC, MSG_DONTROUTE, MSG_DONTWAIT, MSG_ERRQUEUE, MSG_FASTOPEN, MSG_MORE, MSG_OOB, MSG_TRUNC,
    MSG_WAITFORONE,
};
use syscalls::{Errno, Sysno};

use super::address::{Name, Protocol};
use super::envelope::{self, Envelope};
use super::{Family, delivery, netlink, tcp, udp, unix};
use crate::abi::Buffer;
use crate::calls::{Call, Outcome, Stop, refuse};
use crate::channels;
use crate::constants::{Names, names};
use crate::kernel::{Handler, Kernel};
use crate::memory::total_length;

pub(crate) const CALLS: &[(Sysno, Handler)] = &[
    (Sysno::sendto, sendto),
    (Sysno::sendmsg, sendmsg),
    (Sysno::sendmmsg, sendmmsg),
    (Sysno::recvfrom, recvfrom),
    (Sysno::recvmsg, recvmsg),
    (Sysno::recvmmsg, recvmmsg),
];

/// The default of `net.core.optmem_max`, which bounds a sender's control messages.
const CONTROL_MAX: u64 = 128 << 10;
const MSG_PROBE: i32 = 0x10;
/// The flags that change what a send does, in ways that are not modelled.
const UNKNOWN_FLAGS: Names<i32> = names![MSG_OOB, MSG_MORE, MSG_DONTROUTE, MSG_PROBE, MSG_FASTOPEN];
/// The most messages that one call handles.
const BATCH_MAX: u32 = libc::UIO_MAXIOV as u32;

/// `struct msghdr`.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct Header {
    name: u64,
    name_length: u32,
    padding: u32,
    buffers: u64,
    buffer_count: u64,
    control: u64,
    control_length: u64,
    flags: i32,
    end_padding: u32,
}

/// Sends one message, and returns how many bytes went.
pub(crate) fn send(
    kernel: &mut Kernel,
    call: &mut Call<'_>,
    buffers: &[Buffer],
    envelope: &Envelope,
) -> Outcome {
    let (id, family) = kernel.socket(call.arguments[0])?;
    // Neither of these changes how a send fails on a TCP socket without a connection. One that has one refuses them.
    let harmless = if family == Family::Inet(Protocol::Tcp) { MSG_OOB | MSG_MORE } else { 0 };
    if let Some((_, name)) = UNKNOWN_FLAGS.iter().find(|flag| envelope.flags & flag.0 & !harmless != 0) {
        return Err(refuse("sent with a flag that is not simulated", *name));
    }
    let sent = match (family, &envelope.name) {
        (Family::Inet(Protocol::Tcp), _) => tcp::send(kernel, call, id, buffers, envelope.flags)?,
        (Family::Inet(Protocol::Udp), _) => udp::send(kernel, call, id, buffers, envelope)?,
        (Family::Netlink, _) => netlink::send(kernel, call, id, buffers)?,
        (Family::Unix, Some(name)) => return unix::reach(kernel, call.host, name),
        (Family::Unix, None) if !envelope.control.is_empty() => {
            return Err(refuse(
                "sent descriptors or credentials over a Unix socket, which is not simulated",
                "",
            ));
        }
        (Family::Unix, None) => channels::write(kernel, call, id, buffers, envelope.flags)?,
    };
    Ok(sent as u64)
}

/// Receives one message, and returns its whole length, even if the buffers had less room.
pub(crate) fn receive(
    kernel: &mut Kernel,
    call: &mut Call<'_>,
    buffers: &[Buffer],
    envelope: &mut Envelope,
) -> Outcome<usize> {
    match kernel.socket(call.arguments[0])? {
        // There never is urgent data. UDP ignores the flag.
        (id, Family::Netlink | Family::Unix) if envelope.flags & MSG_OOB != 0 => {
            let kind = kernel.socket_options(id).kind;
            Err(match kind {
                libc::SOCK_STREAM => Errno::EINVAL,
                libc::SOCK_SEQPACKET if !kernel.channel_mut(id).is_connected() => Errno::ENOTCONN,
                _ => Errno::EOPNOTSUPP,
            }
            .into())
        }
        (id, Family::Inet(Protocol::Udp)) => delivery::receive(kernel, call, id, buffers, envelope),
        (id, Family::Inet(Protocol::Tcp)) => tcp::receive(kernel, call, id, buffers, envelope),
        (id, Family::Netlink) => netlink::receive(kernel, call, id, buffers, envelope),
        (id, Family::Unix) => {
            envelope.name = unix::sender_name(kernel, id);
            channels::read(kernel, call, id, buffers, envelope.flags)
        }
    }
}

/// What a receiving call returns for a message of this length.
fn reported(length: usize, buffers: &[Buffer], flags: i32) -> u64 {
    (if flags & (MSG_TRUNC | MSG_ERRQUEUE) == MSG_TRUNC { length } else { length.min(total_length(buffers)) })
        as u64
}

fn write_name(call: &mut Call<'_>, name: Option<&Name>, at: u64, room_at: u64) -> Result<(), Errno> {
    match name {
        _ if at == 0 => Ok(()),
        Some(name) => name.write(call.memory, at, room_at),
        None => call.memory.put(room_at, &0u32),
    }
}

fn sendto(kernel: &mut Kernel, call: &mut Call<'_>) -> Outcome {
    let [_, start, length, flags, name, name_length] = call.arguments;
    let name = if name == 0 { None } else { Some(Name::read(call.memory, name, name_length)?) };
    send(
        kernel,
        call,
        &[Buffer { start, length }],
        &Envelope { flags: flags as i32, name, ..Envelope::default() },
    )
}

fn recvfrom(kernel: &mut Kernel, call: &mut Call<'_>) -> Outcome {
    let [_, start, length, flags, name, room_at] = call.arguments;
    let (buffers, mut envelope) =
        ([Buffer { start, length }], Envelope { flags: flags as i32, ..Envelope::default() });
    let length = receive(kernel, call, &buffers, &mut envelope)?;
    write_name(call, envelope.name.as_ref(), name, room_at)?;
    Ok(reported(length, &buffers, envelope.flags))
}

fn sendmsg(kernel: &mut Kernel, call: &mut Call<'_>) -> Outcome {
    send_message(kernel, call, call.arguments[1], call.integers()[2])
}

fn recvmsg(kernel: &mut Kernel, call: &mut Call<'_>) -> Outcome {
    receive_message(kernel, call, call.arguments[1], call.integers()[2])
}

fn send_message(kernel: &mut Kernel, call: &mut Call<'_>, at: u64, flags: i32) -> Outcome {
    let header: Header = call.memory.get(at)?;
    if header.control_length > CONTROL_MAX {
        return Err(Errno::ENOBUFS.into());
    }
    let is_named = header.name != 0 && header.name_length != 0;
    let name =
        is_named.then(|| Name::read(call.memory, header.name, header.name_length.into())).transpose()?;
    let control = envelope::decode(&call.memory.array(header.control, header.control_length)?)?;
    let buffers = call.memory.buffers(header.buffers, header.buffer_count)?;
    send(kernel, call, &buffers, &Envelope { flags, name, control, ..Envelope::default() })
}

fn receive_message(kernel: &mut Kernel, call: &mut Call<'_>, at: u64, flags: i32) -> Outcome {
    let header: Header = call.memory.get(at)?;
    let buffers = call.memory.buffers(header.buffers, header.buffer_count)?;
    let mut envelope = Envelope { flags, wants_control: true, ..Envelope::default() };
    let length = receive(kernel, call, &buffers, &mut envelope)?;

    let field = |offset: usize| at + offset as u64;
    write_name(call, envelope.name.as_ref(), header.name, field(offset_of!(Header, name_length)))?;
    let room = if header.control == 0 { 0 } else { header.control_length as usize };
    let (control, is_control_cut) = envelope::encode(&envelope.control, room);
    call.memory.write(header.control, &control)?;
    call.memory.put(field(offset_of!(Header, control_length)), &control.len())?;
    let errors = if envelope.is_error { MSG_ERRQUEUE } else { 0 };
    let cut = if length > total_length(&buffers) { MSG_TRUNC } else { 0 }
        | if is_control_cut { MSG_CTRUNC } else { 0 };
    call.memory.put(field(offset_of!(Header, flags)), &(cut | errors | flags & libc::MSG_CMSG_CLOEXEC))?;
    Ok(reported(length, &buffers, flags))
}

/// Calls `handle` for the `struct mmsghdr` with this index, and stores the length that it returns.
fn in_batch(
    call: &mut Call<'_>,
    index: u64,
    handle: impl FnOnce(&mut Call<'_>, u64) -> Outcome,
) -> Outcome<()> {
    let at = call.arguments[1] + index * size_of::<libc::mmsghdr>() as u64;
    let length = handle(call, at)? as u32;
    Ok(call.memory.put(at + size_of::<Header>() as u64, &length)?)
}

/// A failure is reported only if no message went before it. A UDP socket waits for room for each.
fn sendmmsg(kernel: &mut Kernel, call: &mut Call<'_>) -> Outcome {
    let (count, flags) = (BATCH_MAX.min(call.arguments[2] as u32).into(), call.integers()[3]);
    // The others keep their own place in a message.
    let is_udp = matches!(kernel.socket(call.arguments[0])?.1, Family::Inet(Protocol::Udp));
    let first = kernel.threads.progress().filter(|_| is_udp).unwrap_or(0);
    for index in first..count {
        let flags = if index == 0 || is_udp { flags } else { flags | MSG_DONTWAIT };
        if is_udp {
            *kernel.threads.progress() = Some(index);
        }
        match in_batch(call, index, |call, at| send_message(kernel, call, at, flags)) {
            Err(Stop::Failed(_)) if index > 0 => return Ok(index),
            other => other?,
        }
    }
    Ok(count)
}

/// On a blocking socket it waits for every message, unless told to wait only for the first.
fn recvmmsg(kernel: &mut Kernel, call: &mut Call<'_>) -> Outcome {
    let (count, flags) = (BATCH_MAX.min(call.arguments[2] as u32).into(), call.integers()[3]);
    let (id, family) = kernel.socket(call.arguments[0])?;
    let is_first_try = kernel.threads.progress().is_none() && flags & MSG_ERRQUEUE == 0;
    if let Some(error) = kernel.socket_error(id, family).and_then(|error| error.take_if(|_| is_first_try)) {
        return Err(error.into());
    }
    if call.arguments[4] != 0 && kernel.may_wait(id, flags) && flags & MSG_WAITFORONE == 0 {
        return Err(refuse("gave a blocking `recvmmsg` a timeout, which is not simulated", ""));
    }
    for index in kernel.threads.progress().unwrap_or(0)..count {
        let flags = if index > 0 && flags & MSG_WAITFORONE != 0 { flags | MSG_DONTWAIT } else { flags };
        *kernel.threads.progress() = Some(index);
        match in_batch(call, index, |call, at| receive_message(kernel, call, at, flags)) {
            Err(Stop::Failed(errno)) if index > 0 => {
                // The error is left for the next call.
                if let Some(error) = kernel.socket_error(id, family).filter(|_| errno != Errno::EAGAIN) {
                    *error = Some(errno);
                }
                return Ok(index);
            }
            other => other?,
        }
    }
    Ok(count)
}

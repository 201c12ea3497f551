//! The steps that send and receive, by each of the calls that can.

use std::net::Ipv4Addr;

use libc::*;
use seedbed_kernel::Sysno::{
    self, read, readv, recvfrom, recvmmsg, recvmsg, sendmmsg, sendmsg, sendto, write, writev,
};

use super::names::{describe_name, pick_name};
use super::{Choices, coverage};
use crate::differential::Side;
use crate::hosts::{FAMILIES, HOSTS, NOBODY};
use crate::machine::Outcome;

const HEADER: usize = size_of::<cmsghdr>();

/// A control buffer with one message.
pub fn control_message(level: i32, kind: i32, value: &[u8]) -> Vec<u8> {
    let mut bytes =
        [&(HEADER + value.len()).to_ne_bytes()[..], &level.to_ne_bytes(), &kind.to_ne_bytes(), value]
            .concat();
    bytes.resize(bytes.len().next_multiple_of(8), 0);
    bytes
}

/// Draws a control message for a datagram with this name and length.
fn pick_control(side: &mut Side, name: &[u8], length: usize) -> Vec<u8> {
    let (level, kind) = side.pick(&[
        (SOL_UDP, UDP_SEGMENT),
        (SOL_UDP, UDP_SEGMENT),
        (SOL_IP, IP_TOS),
        (SOL_IP, IP_TTL),
        (SOL_IP, IP_PKTINFO),
        (SOL_IPV6, IPV6_TCLASS),
        (SOL_IPV6, IPV6_HOPLIMIT),
        (SOL_IPV6, IPV6_DONTFRAG),
        (SOL_IPV6, IPV6_PKTINFO),
    ]);
    coverage::note_control_message(level, kind);
    let sources = [Ipv4Addr::UNSPECIFIED, HOSTS[side.host].ip, Ipv4Addr::LOCALHOST, NOBODY];
    // The model refuses an interface that exists, but that the route does not use.
    let interfaces: &[i32] = match name.get(4..8).filter(|_| name.len() == size_of::<sockaddr_in>()) {
        _ if FAMILIES.get() == seedbed_machine::place::Families::V6 => &[0, 0, 0, 9],
        Some([224 | 239, ..] | [255, ..]) => &[0, 1, 2, 9],
        Some([10 | 11 | 192, ..]) => &[0, 2, 2, 9],
        _ => &[0, 0, 0, 9],
    };
    let value: Vec<u8> = match (level, kind) {
        (SOL_UDP, _) => side.pick(&[length as u16 / 3, length as u16 / 3, 1473]).to_ne_bytes().into(),
        (SOL_IP, IP_PKTINFO) => {
            [side.pick(interfaces).to_ne_bytes(), side.pick(&sources).octets(), [0; 4]].concat()
        }
        (SOL_IPV6, IPV6_PKTINFO) => {
            let mapped = side.pick(&sources).to_ipv6_mapped();
            let host = HOSTS[side.host];
            let source = side.pick(&[mapped, mapped, 0.into(), 1.into(), host.ipv6(), host.link_local()]);
            let usual = if matches!(name.get(8), Some(1..)) { 2 } else { 0 };
            [&source.octets()[..], &side.pick(&[0, 0, usual, 9i32]).to_ne_bytes()].concat()
        }
        _ => side.pick(&[0, 1, 1, 12, 12, -1, 256i32]).to_ne_bytes()[..side.pick(&[4, 4, 4, 1])].into(),
    };
    control_message(level, kind, &value)
}

/// The buffers of one message.
#[derive(Default)]
struct Message {
    name: Vec<u8>,
    bytes: Vec<u8>,
    control: Vec<u8>,
    parts: Vec<iovec>,
}

impl Message {
    /// A header that points into the message, with its bytes in two parts.
    fn header(&mut self) -> mmsghdr {
        let middle = self.bytes.len() / 3;
        let part = |part: &mut [u8]| iovec { iov_base: part.as_mut_ptr().cast(), iov_len: part.len() };
        self.parts = <[_; 2]>::from(self.bytes.split_at_mut(middle)).map(part).into();
        let pointer = |bytes: &mut Vec<u8>| if bytes.is_empty() { 0 as _ } else { bytes.as_mut_ptr().cast() };
        // SAFETY: zeros are a message with nothing in it.
        let mut header: msghdr = unsafe { std::mem::zeroed() };
        (header.msg_name, header.msg_namelen) = (pointer(&mut self.name), self.name.len() as u32);
        (header.msg_iov, header.msg_iovlen) = (self.parts.as_mut_ptr(), self.parts.len());
        (header.msg_control, header.msg_controllen) = (pointer(&mut self.control), self.control.len());
        mmsghdr { msg_hdr: header, msg_len: 0 }
    }
}

/// Moves messages by one of the calls, and returns a header for each that went, with its length. A call that takes no
/// header uses as much of the first as it can.
fn transfer(
    side: &mut Side,
    number: Sysno,
    socket: usize,
    flags: i32,
    messages: &mut [Message],
) -> Outcome<Vec<mmsghdr>> {
    let mut headers = Vec::from_iter(messages.iter_mut().map(Message::header));
    let (all, count, flags) = (headers.as_mut_ptr() as usize, headers.len(), flags as usize);
    let (header, bytes) = (&mut headers[0].msg_hdr, &mut messages[0].bytes);
    let (start, length, name) = (bytes.as_mut_ptr() as usize, bytes.len(), header.msg_name as usize);
    let arguments = match number {
        sendmmsg | recvmmsg => vec![socket, all, count, flags],
        sendmsg | recvmsg => vec![socket, all, flags],
        sendto => vec![socket, start, length, flags, name, header.msg_namelen as usize],
        recvfrom => vec![socket, start, length, flags, name, &raw mut header.msg_namelen as usize],
        readv | writev => vec![socket, header.msg_iov as usize, header.msg_iovlen],
        _ => vec![socket, start, length],
    };
    if matches!(number, read | readv | recvfrom) {
        header.msg_controllen = 0;
    }
    let result = side.machine.call(number, &arguments)?;
    match number {
        sendmmsg | recvmmsg => headers.truncate(result),
        _ => headers = vec![mmsghdr { msg_len: result as u32, ..headers[0] }],
    }
    Ok(headers)
}

pub fn send(side: &mut Side, choices: &Choices) -> String {
    let (socket, number) =
        (side.descriptor(), side.pick(&[sendto, sendmsg, sendmsg, sendmsg, sendmmsg, write, writev]));
    let pick_message = |_| {
        // The longer ones just fit a frame, just do not, and are too long for IPv4, for IPv6 and for any datagram.
        let is_long =
            side.random.u8(..5) == 0 && !choices.reached.is_empty() && choices.kinds[0].1 != SOCK_STREAM;
        let length =
            side.pick(if is_long { &[600, 1472, 1473, 4500, 65_528, 70_000] } else { &[0, 1, 7, 30] });
        let first = side.random.u8(..);
        let bytes = Vec::from_iter((0..length).map(|index| first.wrapping_add(index as u8)));
        let name = if side.random.u8(..4) > 0 && !choices.reached.is_empty() {
            pick_name(side, socket, choices.reached)
        } else {
            Vec::new()
        };
        let has_control =
            matches!(number, sendmsg | sendmmsg) && side.random.bool() && !choices.reached.is_empty();
        let control = if has_control { pick_control(side, &name, length) } else { Vec::new() };
        Message { name, bytes, control, ..Message::default() }
    };
    let mut messages = Vec::from_iter((0..if number == sendmmsg { 2 } else { 1 }).map(pick_message));
    let flags = MSG_NOSIGNAL | side.pick(&[0, 0, MSG_DONTWAIT, MSG_CONFIRM, MSG_EOR]);
    // Kernels differ in whether a socket that is connected to its own link-local address reaches that by the scope of `lo`.
    let own = HOSTS[side.host].link_local();
    let is_by_lo = |it: &Message| it.name.get(8..25) == Some(&[&own.octets()[..], &[1]].concat());
    if messages.iter().any(is_by_lo)
        && side
            .machine
            .name(Sysno::getpeername, socket)
            .is_ok_and(|peer| peer.is_some_and(|it| it.ip() == own))
    {
        return "skipped".into();
    }
    let sent = transfer(side, number, socket, flags, &mut messages);
    format!("sent {:?}", sent.map(|headers| Vec::from_iter(headers.iter().map(|header| header.msg_len))))
}

/// The messages in a control buffer. Times differ between the sides, so only their lengths are shown.
fn describe_control(mut bytes: &[u8]) -> String {
    let mut text = String::new();
    while let Some((header, rest)) = bytes.split_first_chunk::<HEADER>() {
        let [length, _, level, kind] = bytemuck::cast::<_, [i32; 4]>(*header);
        let value = &rest[..length as usize - HEADER];
        let is_time = level == SOL_SOCKET && [SCM_TIMESTAMP, SCM_TIMESTAMPNS].contains(&kind);
        text += &format!(" {level}/{kind}/{length} {:x?}", if is_time { &[] } else { value });
        bytes = rest.get(value.len().next_multiple_of(8)..).unwrap_or_default();
    }
    text
}

pub fn receive(side: &mut Side, _: &Choices) -> String {
    let (socket, number) =
        (side.descriptor(), side.pick(&[recvfrom, recvmsg, recvmsg, recvmmsg, recvmmsg, read, readv]));
    let flags = side.pick(&[0, 0, 0, MSG_PEEK, MSG_TRUNC, MSG_ERRQUEUE, MSG_ERRQUEUE, MSG_WAITFORONE]);
    let flags = flags
        | if side.random.u8(..8) == 0 { side.pick(&[MSG_OOB, MSG_WAITALL, MSG_CMSG_CLOEXEC]) } else { 0 };
    let (length, control_length) = (side.pick(&[0, 5, 40, 40, 5000]), side.pick(&[0, 18, 30, 512, 512]));
    let [name, bytes, control] = [128, length, control_length].map(|room| vec![0; room]);
    let mut messages = [(); 3].map(|()| Message {
        name: name.clone(),
        bytes: bytes.clone(),
        control: control.clone(),
        parts: Vec::new(),
    });
    let received = transfer(side, number, socket, flags, &mut messages);
    let describe = |(mmsghdr { msg_hdr, msg_len }, message): (mmsghdr, &Message)| {
        let from =
            if matches!(number, read | readv) { &[] } else { &message.name[..msg_hdr.msg_namelen as usize] };
        let bytes = &message.bytes[..length.min(msg_len as usize)];
        let (from, control) =
            (describe_name(from), describe_control(&message.control[..msg_hdr.msg_controllen]));
        let (bytes, flags) =
            (String::from_iter(bytes.iter().map(|byte| format!("{byte:02x}"))), msg_hdr.msg_flags);
        format!(
            "{msg_len} from {from}, flags {flags:#x}, control {}{control}: {bytes}",
            msg_hdr.msg_controllen
        )
    };
    format!(
        "received {:?}",
        received.map(|headers| Vec::from_iter(headers.into_iter().zip(&messages).map(describe)))
    )
}

//! Socket options.
//!
//! Most are an integer that is only stored, for other code to look up or because it changes nothing that a node could
//! notice. [`STORED`] lists those. An option that is not known here is refused.

use std::ops::RangeInclusive;
use std::time::Duration;

use bytemuck::{Pod, bytes_of};
use libc::*;
use syscalls::{Errno, Sysno};

use super::Family;
use super::address::Protocol;
use super::udp::HOPS;
use crate::abi::Timeval;
use crate::calls::{Call, Handler, Outcome, Stop, refuse};
use crate::descriptors::ObjectId;
use crate::network::Ip;
use crate::{Kernel, Memory};

pub(crate) const CALLS: &[(Sysno, Handler)] =
    &[(Sysno::setsockopt, setsockopt), (Sysno::getsockopt, getsockopt)];

/// The default of `net.core.rmem_default` and `wmem_default`.
const BUFFER_DEFAULT: usize = 212_992;
/// The default of `net.core.rmem_max` and `wmem_max`. A socket gets twice what it asks for, to cover overheads.
const BUFFER_ASKED_MAX: usize = 4 << 20;
const RECEIVE_BUFFER_MIN: usize = 2304;
const SEND_BUFFER_MIN: usize = 4608;
/// No link has a lower limit than IP itself.
const MTU: i32 = 65_535;

/// The values that a stored option can have.
enum Values {
    /// Off at first. Any value but zero is stored as one.
    Switch,
    /// The same, but on at first.
    SwitchedOn,
    /// The range and the default. The value -1 restores the default, if it is in the range.
    Number(RangeInclusive<i32>, i32),
}
use Values::{Number, Switch, SwitchedOn};

const ANY: Values = Number(i32::MIN..=i32::MAX, 0);

/// For each level, options and their values.
const STORED: &[(i32, &[i32], Values)] = &[
    (
        SOL_SOCKET,
        &[SO_REUSEADDR, SO_REUSEPORT, SO_BROADCAST, SO_KEEPALIVE, SO_OOBINLINE, SO_NO_CHECK],
        Switch,
    ),
    (SOL_SOCKET, &[SO_TIMESTAMP, SO_TIMESTAMPNS, SO_RXQ_OVFL], Switch),
    (SOL_SOCKET, &[SO_PRIORITY, SO_BUSY_POLL, SO_INCOMING_CPU, SO_MAX_PACING_RATE], ANY),
    (SOL_IP, &[IP_PKTINFO, IP_RECVTOS, IP_RECVTTL, IP_RECVERR, IP_BIND_ADDRESS_NO_PORT], Switch),
    (SOL_IP, &[IP_MULTICAST_LOOP], SwitchedOn),
    (SOL_IP, &[IP_TOS, IP_MULTICAST_IF, IP_UNICAST_IF], ANY),
    (SOL_IP, &[IP_TTL], Number(1..=255, HOPS as i32)),
    (SOL_IP, &[IP_MULTICAST_TTL], Number(-1..=255, 1)),
    (SOL_IP, &[IP_MTU_DISCOVER], Number(0..=5, IP_PMTUDISC_WANT)),
    (SOL_IPV6, &[IPV6_RECVPKTINFO, IPV6_RECVTCLASS, IPV6_RECVHOPLIMIT, IPV6_RECVERR, IPV6_DONTFRAG], Switch),
    (SOL_IPV6, &[IPV6_MULTICAST_LOOP], SwitchedOn),
    (SOL_IPV6, &[IPV6_MULTICAST_IF, IPV6_UNICAST_IF], ANY),
    (SOL_IPV6, &[IPV6_TCLASS], Number(-1..=255, 0)),
    (SOL_IPV6, &[IPV6_UNICAST_HOPS], Number(-1..=255, HOPS as i32)),
    (SOL_IPV6, &[IPV6_MULTICAST_HOPS], Number(-1..=255, 1)),
    (SOL_IPV6, &[IPV6_MTU_DISCOVER], Number(0..=5, IPV6_PMTUDISC_WANT)),
    (SOL_NETLINK, &[NETLINK_EXT_ACK, NETLINK_CAP_ACK, NETLINK_GET_STRICT_CHK, NETLINK_NO_ENOBUFS], Switch),
    (SOL_NETLINK, &[NETLINK_ADD_MEMBERSHIP, NETLINK_DROP_MEMBERSHIP], ANY),
    (SOL_UDP, &[UDP_GRO], Switch),
    (SOL_UDP, &[UDP_SEGMENT], Number(0..=65_535, 0)),
    (SOL_TCP, &[TCP_NODELAY, TCP_CORK, TCP_FASTOPEN_CONNECT], Switch),
    (SOL_TCP, &[TCP_QUICKACK], SwitchedOn),
    (
        SOL_TCP,
        &[TCP_DEFER_ACCEPT, TCP_FASTOPEN, TCP_USER_TIMEOUT, TCP_NOTSENT_LOWAT],
        Number(0..=i32::MAX, 0),
    ),
    (SOL_TCP, &[TCP_KEEPIDLE], Number(1..=32_767, 7200)),
    (SOL_TCP, &[TCP_KEEPINTVL], Number(1..=32_767, 75)),
    (SOL_TCP, &[TCP_KEEPCNT], Number(1..=127, 9)),
];

impl Values {
    fn of(level: i32, name: i32) -> Option<&'static Self> {
        STORED.iter().find(|entry| entry.0 == level && entry.1.contains(&name)).map(|entry| &entry.2)
    }

    fn default(&self) -> i32 {
        match self {
            Switch => 0,
            SwitchedOn => 1,
            Number(_, default) => *default,
        }
    }

    fn accept(&self, value: i32) -> Result<i32, Errno> {
        match self {
            Switch | SwitchedOn => Ok((value != 0).into()),
            Number(range, _) if !range.contains(&value) => Err(Errno::EINVAL),
            Number(_, default) => Ok(if value == -1 { *default } else { value }),
        }
    }
}

/// The options of a socket of any family.
pub(crate) struct Options {
    domain: i32,
    /// Its type, such as `SOCK_DGRAM`.
    pub kind: i32,
    pub listening: bool,
    pub only_v6: bool,
    pub receive_buffer: usize,
    pub send_buffer: usize,
    pub receive_timeout: Option<Duration>,
    pub send_timeout: Option<Duration>,
    /// `struct linger`.
    linger: [i32; 2],
    /// The level, name and value of each stored option that has been set.
    changed: Vec<(i32, i32, i32)>,
}

impl Options {
    pub fn new(domain: i32, kind: i32) -> Self {
        Self {
            domain,
            kind,
            listening: false,
            only_v6: false,
            receive_buffer: BUFFER_DEFAULT,
            send_buffer: BUFFER_DEFAULT,
            receive_timeout: None,
            send_timeout: None,
            linger: [0; 2],
            changed: Vec::new(),
        }
    }

    /// The value of a stored option, if it has been set.
    pub(super) fn changed(&self, level: i32, name: i32) -> Option<i32> {
        self.changed.iter().find(|entry| (entry.0, entry.1) == (level, name)).map(|entry| entry.2)
    }

    /// Whether a switch that is off at first has been turned on.
    pub(super) fn is_on(&self, level: i32, name: i32) -> bool {
        self.changed(level, name) == Some(1)
    }

    fn has_level(&self, level: i32) -> bool {
        match level {
            SOL_SOCKET => true,
            _ if self.domain == AF_UNIX => false,
            _ if self.domain == AF_NETLINK => level == SOL_NETLINK,
            SOL_IP => true,
            SOL_IPV6 => self.domain == AF_INET6,
            SOL_UDP => self.kind == SOCK_DGRAM,
            SOL_TCP => self.kind == SOCK_STREAM,
            _ => false,
        }
    }
}

fn unknown(level: i32, name: i32) -> Stop {
    refuse("used a socket option that is not simulated", format!("level {level}, option {name}"))
}

/// The value that `setsockopt` was given.
struct Given<'a> {
    memory: &'a dyn Memory,
    at: u64,
    length: usize,
}

impl Given<'_> {
    fn get<T: Pod>(&self) -> Result<T, Errno> {
        if self.length < size_of::<T>() { Err(Errno::EINVAL) } else { self.memory.get(self.at) }
    }

    fn buffer_size(&self, least: usize) -> Result<usize, Errno> {
        Ok((BUFFER_ASKED_MAX.min(self.get::<u32>()? as usize) * 2).max(least))
    }

    fn timeout(&self) -> Result<Option<Duration>, Errno> {
        Ok(Some(self.get::<Timeval>()?.duration().or(Err(Errno::EDOM))?).filter(|timeout| !timeout.is_zero()))
    }
}

fn setsockopt(kernel: &mut Kernel, call: &mut Call<'_>) -> Outcome {
    let ([_, level, name, _, length, _], (id, _)) = (call.integers(), kernel.socket(call.arguments[0])?);
    let length = length.try_into().or(Err(Errno::EINVAL))?;
    let given = Given { memory: call.memory, at: call.arguments[3], length };
    let options = kernel.socket_options(id);
    if !options.has_level(level) {
        return Err(if options.domain == AF_UNIX { Errno::EOPNOTSUPP } else { Errno::ENOPROTOOPT }.into());
    }
    match (level, name) {
        (SOL_SOCKET, SO_RCVBUF) => options.receive_buffer = given.buffer_size(RECEIVE_BUFFER_MIN)?,
        (SOL_SOCKET, SO_SNDBUF) => options.send_buffer = given.buffer_size(SEND_BUFFER_MIN)?,
        (SOL_SOCKET, SO_RCVTIMEO) => options.receive_timeout = given.timeout()?,
        (SOL_SOCKET, SO_SNDTIMEO) => options.send_timeout = given.timeout()?,
        (SOL_SOCKET, SO_LINGER) => options.linger = given.get()?,
        // These need privileges.
        (SOL_SOCKET, SO_RCVBUFFORCE | SO_SNDBUFFORCE | SO_MARK) | (SOL_IP, IP_TRANSPARENT) => {
            return Err(Errno::EPERM.into());
        }
        // This kernel was built without them. Libraries probe for them, and do without.
        (SOL_SOCKET, SO_TXTIME | SO_ZEROCOPY | SO_TIMESTAMPING) => return Err(Errno::ENOPROTOOPT.into()),
        (SOL_IPV6, IPV6_V6ONLY) if kernel.inet(id).local.port != 0 => return Err(Errno::EINVAL.into()),
        (SOL_IPV6, IPV6_V6ONLY) => kernel.socket_options(id).only_v6 = given.get::<i32>()? != 0,
        (SOL_IP, IP_ADD_MEMBERSHIP | IP_DROP_MEMBERSHIP) => {
            let [group, _interface] = given.get::<[[u8; 4]; 2]>()?;
            set_membership(kernel, id, Ip::v4(group.into()), name == IP_ADD_MEMBERSHIP)?;
        }
        (SOL_IPV6, IPV6_ADD_MEMBERSHIP | IPV6_DROP_MEMBERSHIP) => {
            set_membership(kernel, id, Ip::v6(given.get::<[u8; 16]>()?.into()), name == IPV6_ADD_MEMBERSHIP)?;
        }
        _ => {
            // The options of IPv4 can also be given as one byte.
            let is_byte = level == SOL_IP && length < size_of::<i32>();
            let values = Values::of(level, name).ok_or_else(|| unknown(level, name))?;
            let value = values.accept(if is_byte { given.get::<u8>()?.into() } else { given.get()? })?;
            let changed = &mut kernel.socket_options(id).changed;
            changed.retain(|entry| (entry.0, entry.1) != (level, name));
            changed.push((level, name, value));
        }
    }
    Ok(0)
}

/// A socket can join a group once for each interface, so joining twice is no error here.
fn set_membership(kernel: &mut Kernel, id: ObjectId, group: Ip, joins: bool) -> Result<(), Errno> {
    let groups = &mut kernel.inet_mut(id).groups;
    match groups.iter().position(|&joined| joined == group) {
        _ if !group.is_multicast() => return Err(Errno::EINVAL),
        _ if joins => groups.push(group),
        Some(place) => _ = groups.remove(place),
        None => return Err(Errno::EADDRNOTAVAIL),
    }
    Ok(())
}

fn getsockopt(kernel: &mut Kernel, call: &mut Call<'_>) -> Outcome {
    let ([descriptor, _, _, at, room_at, _], [_, level, name, ..]) = (call.arguments, call.integers());
    let (id, family) = kernel.socket(descriptor)?;
    let room = usize::try_from(call.memory.get::<i32>(room_at)?).or(Err(Errno::EINVAL))?;
    let options = kernel.socket_options(id);
    let timeout = |timeout: Option<Duration>| bytes_of(&Timeval::from(timeout.unwrap_or_default())).to_vec();
    let value = match (level, name) {
        _ if !options.has_level(level) => {
            return Err(
                if options.domain == AF_INET6 { Errno::ENOPROTOOPT } else { Errno::EOPNOTSUPP }.into()
            );
        }
        (SOL_SOCKET, SO_RCVTIMEO) => timeout(options.receive_timeout),
        (SOL_SOCKET, SO_SNDTIMEO) => timeout(options.send_timeout),
        (SOL_SOCKET, SO_LINGER) => bytes_of(&options.linger).to_vec(),
        _ => integer(kernel, id, family, level, name)?.to_ne_bytes().to_vec(),
    };
    let value = &value[..value.len().min(room)];
    call.memory.write(at, value)?;
    call.memory.put(room_at, &(value.len() as u32))?;
    Ok(0)
}

/// The value of an option that is an integer.
fn integer(kernel: &mut Kernel, id: ObjectId, family: Family, level: i32, name: i32) -> Outcome<i32> {
    let options = kernel.socket_options(id);
    Ok(match (level, name) {
        (SOL_SOCKET, SO_DOMAIN) => options.domain,
        (SOL_SOCKET, SO_TYPE) => options.kind,
        (SOL_SOCKET, SO_PROTOCOL) => match family {
            Family::Inet(Protocol::Udp) => IPPROTO_UDP,
            Family::Inet(Protocol::Tcp) => IPPROTO_TCP,
            Family::Unix | Family::Netlink => 0,
        },
        (SOL_SOCKET, SO_ACCEPTCONN) => options.listening.into(),
        (SOL_SOCKET, SO_RCVBUF) => options.receive_buffer as i32,
        (SOL_SOCKET, SO_SNDBUF) => options.send_buffer as i32,
        (SOL_SOCKET, SO_MARK) => 0,
        (SOL_SOCKET, SO_ERROR) => match family {
            Family::Inet(_) => kernel.inet_mut(id).error.take(),
            Family::Unix => kernel.channel_mut(id).error.take(),
            Family::Netlink => None,
        }
        .map_or(0, |errno| errno.into_raw()),
        (SOL_IPV6, IPV6_V6ONLY) => options.only_v6.into(),
        (SOL_IP, IP_MTU) | (SOL_IPV6, IPV6_MTU) => {
            kernel.inet(id).peer.map(|_| MTU).ok_or(Errno::ENOTCONN)?
        }
        _ => {
            let values = Values::of(level, name).ok_or_else(|| unknown(level, name))?;
            options.changed(level, name).unwrap_or(values.default())
        }
    })
}

//! Endpoints, and the `sockaddr` structures in which C code passes them.

use std::net::SocketAddr;

use syscalls::Errno;

use crate::memory::Memory;
use crate::network::{Device, Ip};

/// The size of `struct sockaddr_storage`.
const NAME_MAX: usize = 128;
const V4_LENGTH: usize = size_of::<libc::sockaddr_in>();
const V6_LENGTH: usize = size_of::<libc::sockaddr_in6>();
/// Linux also takes a `sockaddr_in6` of RFC 2133, which lacks the last field.
const V6_LENGTH_MIN: usize = 24;

/// TCP and UDP each have their own ports.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Protocol {
    Udp,
    Tcp,
}

/// An IP address and a port.
#[derive(Clone, Copy, PartialEq)]
pub(super) struct Endpoint {
    pub ip: Ip,
    pub port: u16,
}

impl Endpoint {
    /// The endpoint in the form of one version.
    pub fn to_socket_address(self, as_v6: bool) -> SocketAddr {
        if as_v6 { (self.ip.to_v6(), self.port).into() } else { (self.ip.to_v4(), self.port).into() }
    }

    /// The endpoint in the form of its address's version.
    pub fn unmapped(self) -> SocketAddr {
        self.to_socket_address(!self.ip.is_v4())
    }
}

impl From<&SocketAddr> for Endpoint {
    fn from(address: &SocketAddr) -> Self {
        Self { ip: address.ip().into(), port: address.port() }
    }
}

/// A `sockaddr` of any family.
#[derive(Clone)]
pub(crate) struct Name {
    bytes: [u8; NAME_MAX],
    length: usize,
}

impl Name {
    /// A name of this family, with `rest` after the family's field.
    pub(super) fn new(family: i32, rest: &[u8]) -> Self {
        let mut name = Self { bytes: [0; NAME_MAX], length: 2 + rest.len() };
        name.bytes[..2].copy_from_slice(&(family as u16).to_ne_bytes());
        name.bytes[2..name.length].copy_from_slice(rest);
        name
    }

    /// A `sockaddr_in6` or a `sockaddr_in`. If its address needs a scope, that is `eth0`.
    pub(super) fn of(endpoint: Endpoint, as_v6: bool) -> Self {
        Self::on(Some(Device::Ethernet), endpoint, as_v6)
    }

    /// The same with any scope.
    pub(super) fn on(device: Option<Device>, endpoint: Endpoint, as_v6: bool) -> Self {
        Self::scoped(device.map(Device::index), endpoint, as_v6)
    }

    /// The same with an index, which may be that of no interface.
    pub(super) fn scoped(index: Option<i32>, endpoint: Endpoint, as_v6: bool) -> Self {
        let mut name =
            Self::new(if as_v6 { libc::AF_INET6 } else { libc::AF_INET }, &endpoint.port.to_be_bytes());
        if as_v6 {
            name.bytes[8..24].copy_from_slice(&endpoint.ip.to_v6().octets());
            let scope = index.filter(|_| endpoint.ip.needs_scope()).unwrap_or(0);
            name.bytes[24..28].copy_from_slice(&scope.to_ne_bytes());
            name.length = V6_LENGTH;
        } else {
            name.bytes[4..8].copy_from_slice(&endpoint.ip.to_v4().octets());
            name.length = V4_LENGTH;
        }
        name
    }

    pub(super) fn read(memory: &dyn Memory, at: u64, length: u64) -> Result<Self, Errno> {
        let mut name = Self { bytes: [0; NAME_MAX], length: length as u32 as usize };
        memory.read(at, name.bytes.get_mut(..name.length).ok_or(Errno::EINVAL)?)?;
        Ok(name)
    }

    /// Stores as much of the name as there is room for, and replaces the room by the name's whole length.
    pub(super) fn write(&self, memory: &mut dyn Memory, at: u64, room_at: u64) -> Result<(), Errno> {
        let room = usize::try_from(memory.get::<i32>(room_at)?).or(Err(Errno::EINVAL))?;
        memory.write(at, &self.bytes[..self.length.min(room)])?;
        memory.put(room_at, &(self.length as u32))
    }

    pub(super) fn bytes(&self) -> &[u8] {
        &self.bytes[..self.length]
    }

    pub(super) fn family(&self) -> i32 {
        u16::from_ne_bytes([self.bytes[0], self.bytes[1]]).into()
    }

    /// Whether it is long enough for a socket of this version to look at.
    fn is_long_enough(&self, for_v6: bool) -> bool {
        self.length >= if for_v6 { V6_LENGTH_MIN } else { V4_LENGTH }
    }

    /// Decodes a name of the given version.
    pub(super) fn endpoint(&self, as_v6: bool) -> Result<Endpoint, Errno> {
        if !self.is_long_enough(as_v6) {
            return Err(Errno::EINVAL);
        }
        let ip = match self.family() {
            libc::AF_INET6 if as_v6 => Ip::v6(self.field::<16>(8).into()),
            libc::AF_INET if !as_v6 => Ip::v4(self.field::<4>(4).into()),
            _ => return Err(Errno::EAFNOSUPPORT),
        };
        Ok(Endpoint { ip, port: u16::from_be_bytes(self.field(2)) })
    }

    /// The same for `bind`, which takes IPv4's wildcard without a family too.
    pub(super) fn endpoint_to_bind(&self, as_v6: bool) -> Result<Endpoint, Errno> {
        let is_bare_wildcard = !as_v6 && self.family() == libc::AF_UNSPEC && self.field(4) == [0; 4];
        if is_bare_wildcard { self.with_family(libc::AF_INET).endpoint(false) } else { self.endpoint(as_v6) }
    }

    /// The index of the interface that it gives for its address `ip`. It is zero if there is none, or none is needed.
    pub(super) fn scope_for(&self, ip: Ip) -> i32 {
        if ip.needs_scope() && self.length >= V6_LENGTH { i32::from_ne_bytes(self.field(24)) } else { 0 }
    }

    pub(super) fn with_family(&self, family: i32) -> Self {
        Self::new(family, self.bytes().get(2..).unwrap_or_default())
    }

    fn field<const N: usize>(&self, offset: usize) -> [u8; N] {
        *self.bytes[offset..].first_chunk().expect("the fields lie within a name")
    }
}

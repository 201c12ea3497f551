//! Socket addresses, and how C code passes them.

use std::ffi::c_int;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};

use libc::{sockaddr_in, sockaddr_in6, socklen_t};

use crate::seal::buffers::readable;

/// The bits above an IPv4 address in its mapped IPv6 form.
const MAPPED: u128 = 0xffff << 32;

/// A [`SocketAddr`] as integers. The compiler takes that type apart byte by byte at each change of family.
#[derive(Clone, Copy, PartialEq)]
pub(super) struct Address {
    /// An IPv4 address is kept in its mapped form.
    ip: u128,
    pub(super) port: u16,
    pub(super) is_v6: bool,
}

impl Address {
    /// The address of a socket that was never bound.
    pub(super) fn unspecified(is_v6: bool) -> Self {
        Self { ip: if is_v6 { 0 } else { MAPPED }, port: 0, is_v6 }
    }

    #[inline]
    fn v4(ip: u32, port: u16) -> Self {
        Self { ip: MAPPED | u128::from(ip), port, is_v6: false }
    }

    /// The same address in a socket's family, if that can express it.
    #[inline]
    pub(super) fn in_family(self, is_v6: bool) -> Self {
        Self { is_v6: is_v6 || self.ip >> 32 != MAPPED >> 32, ..self }
    }

    /// Decodes a `sockaddr`.
    ///
    /// # Safety
    /// `start` must point to `length` bytes.
    #[inline]
    pub(super) unsafe fn read(start: usize, length: socklen_t) -> Result<Self, c_int> {
        // SAFETY: the caller's promise.
        let bytes: &[u8] = unsafe { readable(start as _, length as usize) };
        let (&[family @ .., high, low], rest) = bytes.split_first_chunk::<4>().ok_or(libc::EINVAL)?;
        let port = u16::from_be_bytes([high, low]);
        let address = match c_int::from(u16::from_ne_bytes(family)) {
            libc::AF_INET => rest.first_chunk().map(|&octets| Self::v4(u32::from_be_bytes(octets), port)),
            libc::AF_INET6 => {
                let octets = rest.get(4..).and_then(<[u8]>::first_chunk);
                octets.map(|&octets| Self { ip: u128::from_be_bytes(octets), port, is_v6: true })
            }
            _ => return Err(libc::EAFNOSUPPORT),
        };
        address.ok_or(libc::EINVAL)
    }

    /// Encodes a `sockaddr`, cut to the room that `length` gives, and stores its full length there.
    ///
    /// # Safety
    /// `start` must be null, or point to as many bytes as the valid `length` says.
    #[inline]
    pub(super) unsafe fn write(self, start: usize, length: *mut socklen_t) {
        if start == 0 {
            return;
        }
        let port = self.port.to_be();
        // SAFETY: the caller's promise. Neither type has padding.
        unsafe {
            if self.is_v6 {
                let sin6_addr = libc::in6_addr { s6_addr: self.ip.to_be_bytes() };
                let sin6_family = libc::AF_INET6 as _;
                let whole = sockaddr_in6 {
                    sin6_family,
                    sin6_port: port,
                    sin6_flowinfo: 0,
                    sin6_addr,
                    sin6_scope_id: 0,
                };
                write_cut(whole, start, length);
            } else {
                let sin_addr = libc::in_addr { s_addr: (self.ip as u32).to_be() };
                let whole = sockaddr_in {
                    sin_family: libc::AF_INET as _,
                    sin_port: port,
                    sin_addr,
                    sin_zero: [0; 8],
                };
                write_cut(whole, start, length);
            }
        }
    }
}

/// # Safety
/// `start` must point to as many bytes as the valid `length` says.
#[inline]
unsafe fn write_cut<T>(whole: T, start: usize, length: *mut socklen_t) {
    // SAFETY: the caller's promise.
    unsafe {
        match length.replace(size_of::<T>() as _) as usize {
            room if room < size_of::<T>() => (start as *mut u8).copy_from((&raw const whole).cast(), room),
            _ => (start as *mut T).write_unaligned(whole),
        }
    }
}

impl From<&SocketAddr> for Address {
    #[inline]
    fn from(address: &SocketAddr) -> Self {
        match address {
            SocketAddr::V4(address) => Self::v4(address.ip().to_bits(), address.port()),
            SocketAddr::V6(address) => Self { ip: address.ip().to_bits(), port: address.port(), is_v6: true },
        }
    }
}

impl From<Address> for SocketAddr {
    #[inline]
    fn from(Address { ip, port, is_v6 }: Address) -> Self {
        if is_v6 {
            (Ipv6Addr::from_bits(ip), port).into()
        } else {
            (Ipv4Addr::from_bits(ip as u32), port).into()
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SAMPLES: [&str; 4] =
        ["127.1.0.5:9000", "0.0.0.0:1", "[::ffff:127.1.0.5]:258", "[2001:db8::1]:65535"];

    #[test]
    fn an_address_survives_a_sockaddr_and_is_cut_to_the_room_given() {
        for sample in SAMPLES.map(|text| text.parse::<SocketAddr>().unwrap()) {
            let encode = |mut room| {
                let mut bytes = [0xaau8; 32];
                // SAFETY: no room exceeds the array.
                unsafe { Address::from(&sample).write(bytes.as_mut_ptr() as usize, &mut room) };
                (bytes, room)
            };
            let (whole, length) = encode(32);
            assert_eq!(length, if sample.is_ipv6() { 28 } else { 16 });
            // SAFETY: the array has that many bytes.
            let decoded = unsafe { Address::read(whole.as_ptr() as usize, length) };
            assert_eq!(decoded.map(SocketAddr::from), Ok(sample));
            let (cut, claimed) = encode(6);
            assert_eq!((&cut[..6], &cut[6..], claimed), (&whole[..6], &[0xaa; 26][..], length));
        }
    }

    #[test]
    fn only_a_mapped_address_has_both_families() {
        let express = |text: &str, is_v6| {
            SocketAddr::from(Address::from(&text.parse().unwrap()).in_family(is_v6)).to_string()
        };
        assert_eq!(express("127.1.0.5:1", true), "[::ffff:127.1.0.5]:1");
        assert_eq!(express("[::ffff:127.1.0.5]:1", false), "127.1.0.5:1");
        assert_eq!(express("[::1]:1", false), "[::1]:1");
    }
}

//! Socket addresses as C code passes them.

use std::ffi::c_int;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};

use crate::seal::system::buffer;

const V4_LENGTH: usize = size_of::<libc::sockaddr_in>();
const V6_LENGTH: usize = size_of::<libc::sockaddr_in6>();

/// Decodes a `sockaddr`.
///
/// # Safety
/// `start` must point to `length` bytes.
#[inline]
pub(super) unsafe fn read(start: usize, length: libc::socklen_t) -> Result<SocketAddr, c_int> {
    // SAFETY: the caller's promise.
    let bytes: &[u8] = unsafe { buffer(start, length as usize) };
    let (&[family @ .., high, low], rest) = bytes.split_first_chunk::<4>().ok_or(libc::EINVAL)?;
    let ip = match c_int::from(u16::from_ne_bytes(family)) {
        libc::AF_INET => rest.first_chunk().map(|&octets| Ipv4Addr::from_octets(octets).into()),
        libc::AF_INET6 => {
            rest.get(4..).and_then(<[u8]>::first_chunk).map(|&o| Ipv6Addr::from_octets(o).into())
        }
        _ => return Err(libc::EAFNOSUPPORT),
    };
    Ok(SocketAddr::new(ip.ok_or(libc::EINVAL)?, u16::from_be_bytes([high, low])))
}

/// Encodes a `sockaddr`, cut to the room that `length` gives, and stores its full length there.
///
/// # Safety
/// `start` must be null, or point to as many bytes as the valid `length` says.
#[inline]
pub(super) unsafe fn write(address: SocketAddr, start: usize, length: *mut libc::socklen_t) {
    if start == 0 {
        return;
    }
    let mut bytes = [0; V6_LENGTH];
    let (family, full) = match address {
        SocketAddr::V4(address) => {
            bytes[4..8].copy_from_slice(&address.ip().octets());
            (libc::AF_INET, V4_LENGTH)
        }
        SocketAddr::V6(address) => {
            bytes[8..24].copy_from_slice(&address.ip().octets());
            (libc::AF_INET6, V6_LENGTH)
        }
    };
    bytes[..2].copy_from_slice(&(family as u16).to_ne_bytes());
    bytes[2..4].copy_from_slice(&address.port().to_be_bytes());
    // SAFETY: the caller's promise.
    unsafe {
        let room = full.min(length.replace(full as _) as usize);
        buffer(start, room).copy_from_slice(&bytes[..room]);
    }
}

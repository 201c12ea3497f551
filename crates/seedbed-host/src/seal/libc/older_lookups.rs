//! The lookups of hosts other than `getaddrinfo`. The C library's would share one lock, one result and one
//! `/etc/resolv.conf` among all nodes.

use std::ffi::{CStr, c_char, c_int};
use std::net::IpAddr;
use std::sync::LazyLock;
use std::{mem, ptr};

use libc::hostent;

use super::interpose::interpose;
use super::names::{Host, find_host, lines_in};
use crate::seal::state::is_sealed;
use crate::seal::traps::fault::refuse;

/// The values of `h_errno`.
const NETDB_INTERNAL: c_int = -1;
const HOST_NOT_FOUND: c_int = 1;
const TRY_AGAIN: c_int = 2;
const NO_DATA: c_int = 4;
const ADDRESSES_MAX: usize = 30;

unsafe extern "C" {
    fn __h_errno_location() -> *mut c_int;
}

/// What a `hostent` points to. It fits the usual buffer of 1,024 bytes, and starts as zeros.
struct Room {
    list: [*mut c_char; ADDRESSES_MAX + 1],
    addresses: [[u8; 16]; ADDRESSES_MAX],
    name: [u8; 256],
}

impl Room {
    fn describe(&mut self, Host(addresses, name): Host, family: c_int) -> hostent {
        let length = if family == libc::AF_INET { 4 } else { 16 };
        for ((address, bytes), pointer) in addresses.iter().zip(&mut self.addresses).zip(&mut self.list) {
            match address.ip() {
                IpAddr::V4(ip) => bytes[..4].copy_from_slice(&ip.octets()),
                IpAddr::V6(ip) => *bytes = ip.octets(),
            }
            *pointer = bytes.as_mut_ptr().cast();
        }
        self.name[..255].iter_mut().zip(name.bytes()).for_each(|(place, byte)| *place = byte);
        hostent {
            h_name: self.name.as_mut_ptr().cast(),
            h_aliases: &raw mut self.list[ADDRESSES_MAX],
            h_addrtype: family,
            h_length: length,
            h_addr_list: (&raw mut self.list).cast(),
        }
    }
}

/// The address of the result that each of a boot's calls overwrites.
static LATEST: LazyLock<usize> =
    LazyLock::new(|| Box::into_raw(Box::<(hostent, Room)>::new_uninit()).expose_provenance());

interpose! {
    fn gethostbyname2_r(
        name: *const c_char, family: c_int, entry: *mut hostent, buffer: *mut u8, size: usize,
        found: *mut *mut hostent, error: *mut c_int
    ) -> c_int {
        (*found, *error) = (ptr::null_mut(), NETDB_INTERNAL);
        let padding = buffer.align_offset(align_of::<Room>());
        if ![libc::AF_INET, libc::AF_INET6].contains(&family) {
            return libc::EAFNOSUPPORT;
        } else if size < padding + size_of::<Room>() {
            return libc::ERANGE;
        }
        let hints = libc::addrinfo { ai_family: family, ..mem::zeroed() };
        *error = match find_host(Some(&CStr::from_ptr(name).to_string_lossy()), &hints) {
            Ok(host) => {
                let room = buffer.add(padding).cast::<Room>();
                room.write_bytes(0, 1);
                entry.write((*room).describe(host, family));
                *found = entry;
                0
            }
            Err(libc::EAI_AGAIN) => TRY_AGAIN,
            Err(libc::EAI_NODATA) => NO_DATA,
            Err(_) => HOST_NOT_FOUND,
        };
        if *error == TRY_AGAIN { libc::EAGAIN } else { 0 }
    }

    fn gethostbyname_r(
        name: *const c_char, entry: *mut hostent, buffer: *mut u8, size: usize, found: *mut *mut hostent, error: *mut c_int
    ) -> c_int {
        gethostbyname2_r(name, libc::AF_INET, entry, buffer, size, found, error)
    }

    fn gethostbyname2(name: *const c_char, family: c_int) -> *mut hostent {
        let (latest, mut found) = (ptr::with_exposed_provenance_mut::<(hostent, Room)>(*LATEST), ptr::null_mut());
        let (entry, room) = (&raw mut (*latest).0, &raw mut (*latest).1);
        gethostbyname2_r(name, family, entry, room.cast(), size_of::<Room>(), &raw mut found, __h_errno_location());
        found
    }

    fn gethostbyname(name: *const c_char) -> *mut hostent {
        gethostbyname2(name, libc::AF_INET)
    }

    // The library spells the address out. Only `/etc/hosts` can name it, since the name server has no reverse lookups.
    fn getnameinfo(
        address: *const u8, length: u32, host: *mut c_char, room: u32, service: *mut c_char, service_room: u32, flags: c_int
    ) -> c_int where true = is_sealed() && flags & libc::NI_NUMERICHOST == 0 && !host.is_null() && room > 0 => {
        let numeric = flags & !libc::NI_NAMEREQD | libc::NI_NUMERICHOST;
        let error = getnameinfo(address, length, host, room, service, service_room, numeric);
        if error != 0 {
            return error;
        }
        let ip = CStr::from_ptr(host).to_string_lossy().parse().ok();
        let hosts = std::fs::read_to_string("/etc/hosts").unwrap_or_default();
        match lines_in(&hosts).find(|line| Some(line.0) == ip).map(|(_, names)| names[0]) {
            None if flags & libc::NI_NAMEREQD != 0 => libc::EAI_NONAME,
            None => 0,
            Some(name) if name.len() >= room as usize => libc::EAI_OVERFLOW,
            Some(name) => {
                host.copy_from(name.as_ptr().cast(), name.len());
                host.add(name.len()).write(0);
                0
            }
        }
    }
}

/// Defines functions that are refused. None has more arguments than these, and further ones are ignored.
macro_rules! refused {
    ($($name:ident),*) => {
        interpose! {$(
            fn $name(a: u64, b: u64, c: u64, d: u64, e: u64, f: u64, g: u64, h: u64) -> u64 {
                refuse("made a kind of lookup that is not simulated", || stringify!($name).into())
            }
        )*}
    };
}

refused!(gethostbyaddr, gethostbyaddr_r, res_query, res_search, res_nquery, res_nsearch);

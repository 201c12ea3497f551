//! Looking up hosts and users. The C library would ask the real machine's services, and cache their answers for all nodes.
//!
//! A host's name is found only in the node's own `/etc/hosts`. There is one user.

use std::ffi::{CStr, c_char, c_int};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::{mem, ptr};

use seedbed_kernel::{HOME, Host, USER_ID, USER_NAME};
use socket2::SockAddr;

use super::interpose::interpose;
use crate::entry::with_kernel;

/// The addresses that the text of a hosts file gives for a name.
fn addresses_in(hosts: &str, name: &str) -> Vec<IpAddr> {
    let address_on = |line: &str| {
        let mut words = line.split('#').next()?.split_whitespace();
        let address = words.next()?.parse().ok()?;
        words.any(|word| word.eq_ignore_ascii_case(name.trim_end_matches('.'))).then_some(address)
    };
    hosts.lines().filter_map(address_on).collect()
}

fn addresses(name: Option<&str>, flags: c_int) -> Vec<IpAddr> {
    match (name, name.and_then(|name| name.parse().ok())) {
        (_, Some(address)) => vec![address],
        (None, _) if flags & libc::AI_PASSIVE != 0 => {
            vec![Ipv4Addr::UNSPECIFIED.into(), Ipv6Addr::UNSPECIFIED.into()]
        }
        (Some(_), _) if flags & libc::AI_NUMERICHOST != 0 => Vec::new(),
        (None | Some("localhost"), _) => vec![Ipv4Addr::LOCALHOST.into(), Ipv6Addr::LOCALHOST.into()],
        (Some(name), _) => {
            let found = addresses_in(&std::fs::read_to_string("/etc/hosts").unwrap_or_default(), name);
            if found.is_empty() {
                report_unknown(name);
            }
            found
        }
    }
}

/// Tells the simulator of a name for which Linux would have asked a name server.
fn report_unknown(name: &str) {
    with_kernel(|_, seal| {
        if !seal.is_outside()
            && let Some(port) = seal.port()
        {
            port.report_unknown_name(name);
        }
    });
}

/// One result of `getaddrinfo`, and the address that it points to.
#[repr(C)]
struct Found(libc::addrinfo, SockAddr);

/// The list that `getaddrinfo` returns, or its error.
fn look_up(
    name: Option<&str>,
    service: Option<&str>,
    hints: libc::addrinfo,
) -> Result<*mut libc::addrinfo, c_int> {
    let port = service.map_or(Ok(0), str::parse).map_err(|_| libc::EAI_SERVICE)?;
    let mut list = ptr::null_mut();
    for ip in addresses(name, hints.ai_flags).into_iter().rev() {
        for (kind, protocol) in
            [(libc::SOCK_DGRAM, libc::IPPROTO_UDP), (libc::SOCK_STREAM, libc::IPPROTO_TCP)]
        {
            let address = SockAddr::from(SocketAddr::new(ip, port));
            let family = address.family().into();
            if [libc::AF_UNSPEC, family].contains(&hints.ai_family) && [0, kind].contains(&hints.ai_socktype)
            {
                let info = libc::addrinfo {
                    ai_flags: hints.ai_flags,
                    ai_family: family,
                    ai_socktype: kind,
                    ai_protocol: protocol,
                    ai_addrlen: address.len(),
                    ai_addr: ptr::null_mut(),
                    ai_canonname: ptr::null_mut(),
                    ai_next: list,
                };
                let found = Box::leak(Box::new(Found(info, address)));
                found.0.ai_addr = found.1.as_ptr().cast_mut().cast();
                list = ptr::from_mut(found).cast();
            }
        }
    }
    if list.is_null() { Err(libc::EAI_NONAME) } else { Ok(list) }
}

/// Describes the one user in `entry`, with its strings in `buffer`. Returns false if they do not fit.
fn describe_user(entry: &mut libc::passwd, buffer: &mut [u8]) -> bool {
    let strings = [
        (&mut entry.pw_name, USER_NAME),
        (&mut entry.pw_passwd, "x"),
        (&mut entry.pw_gecos, ""),
        (&mut entry.pw_dir, HOME),
        (&mut entry.pw_shell, "/bin/sh"),
    ];
    let mut rest = buffer;
    for (field, text) in strings {
        let Some(place) = rest.split_off_mut(..=text.len()) else { return false };
        place.copy_from_slice(&[text.as_bytes(), b"\0"].concat());
        *field = place.as_mut_ptr().cast();
    }
    (entry.pw_uid, entry.pw_gid) = (USER_ID, USER_ID);
    true
}

interpose! {
    fn getaddrinfo(
        name: *const c_char, service: *const c_char, hints: *const libc::addrinfo, list: *mut *mut libc::addrinfo
    ) -> c_int {
        let [name, service] =
            [name, service].map(|text| (!text.is_null()).then(|| CStr::from_ptr(text).to_string_lossy()));
        let hints = hints.as_ref().copied().unwrap_or(mem::zeroed());
        look_up(name.as_deref(), service.as_deref(), hints).map(|found| *list = found).err().unwrap_or(0)
    }

    fn freeaddrinfo(list: *mut libc::addrinfo) -> () {
        let mut next = list;
        while !next.is_null() {
            next = Box::from_raw(next.cast::<Found>()).0.ai_next;
        }
    }

    fn getpwuid_r(id: u32, entry: *mut libc::passwd, buffer: *mut u8, size: usize, found: *mut *mut libc::passwd) -> c_int {
        *found = ptr::null_mut();
        if id != USER_ID {
            return 0;
        }
        entry.write(mem::zeroed());
        buffer.write_bytes(0, size);
        if !describe_user(&mut *entry, std::slice::from_raw_parts_mut(buffer, size)) {
            return libc::ERANGE;
        }
        *found = entry;
        0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_hosts_file_may_have_aliases_comments_and_any_line_ends() {
        let hosts = "# 127.0.0.9 boot\r\n127.1.0.0\tBoot.example  boot # old\r\n::1 boot\nnonsense boot";
        assert_eq!(
            addresses_in(hosts, "boot"),
            ["127.1.0.0", "::1"].map(|text| text.parse::<IpAddr>().unwrap())
        );
        assert_eq!(addresses_in(hosts, "boot.example.").len(), 1);
        assert!(addresses_in(hosts, "old").is_empty());
    }
}

//! Looking up hosts and users. The C library would ask the real machine's services, and cache their answers for all nodes.
//!
//! A host's name is looked for in the node's own `/etc/hosts`, and then at its name servers. There is one user.

use std::ffi::{CStr, CString, c_char, c_int};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, SocketAddrV6};
use std::{mem, ptr};

use seedbed_kernel::{HOME, Host as _, USER_ID, USER_NAME};
use simple_dns::TYPE;
use socket2::SockAddr;

use super::interpose::interpose;
use super::resolver;
use crate::entry::with_kernel;

/// glibc's error for a numeric host of another family than was asked for.
const EAI_ADDRFAMILY: c_int = -9;
/// Each type of socket that a host is listed for, with its protocol.
const KINDS: [(c_int, c_int); 3] =
    [(libc::SOCK_STREAM, libc::IPPROTO_TCP), (libc::SOCK_DGRAM, libc::IPPROTO_UDP), (libc::SOCK_RAW, 0)];

/// A host's addresses, without ports, and its canonical name.
pub(super) struct Host(pub Vec<SocketAddr>, pub String);

/// Each address in the text of a hosts file, with its names. It has at least one.
pub(super) fn lines_in(hosts: &str) -> impl Iterator<Item = (IpAddr, Vec<&str>)> {
    let lines = hosts.lines().filter_map(|line| {
        let mut words = line.split('#').next()?.split_whitespace();
        Some((words.next()?.parse().ok()?, Vec::from_iter(words)))
    });
    lines.filter(|(_, names)| !names.is_empty())
}

/// The addresses that the text of a hosts file gives for a name, each with the first name on its line.
fn entries_in<'a>(hosts: &'a str, name: &str) -> Vec<(IpAddr, &'a str)> {
    let is_it = |word: &&str| word.eq_ignore_ascii_case(name.trim_end_matches('.'));
    lines_in(hosts).filter(|(_, names)| names.iter().any(is_it)).map(|(ip, names)| (ip, names[0])).collect()
}

/// The family of the node's addresses, if it has only one.
fn only_family() -> Option<c_int> {
    with_kernel(|_, seal| {
        let port = if seal.is_outside() { None } else { seal.port() }?;
        match port.ipv6() {
            None => Some(libc::AF_INET),
            Some(_) => port.address().ip().to_canonical().is_ipv6().then_some(libc::AF_INET6),
        }
    })
}

/// An address of IPv4 with fewer parts or in another base, such as `127.1`.
fn short_form(name: &str) -> Option<IpAddr> {
    unsafe extern "C" {
        fn inet_aton(text: *const libc::c_char, address: *mut u32) -> c_int;
    }
    // That function would ignore whatever follows a space.
    let (text, mut address) = (CString::new(name).ok().filter(|_| !name.contains(char::is_whitespace))?, 0);
    // SAFETY: it reads a C string, and writes four bytes.
    (unsafe { inet_aton(text.as_ptr(), &mut address) } != 0).then(|| address.to_ne_bytes().into())
}

/// An address's place among a name's, by RFC 3484 as the C library applies it: first those that the node has a route to,
/// then those of the same kind as its own, and then IPv6 before IPv4.
fn rank(ip: IpAddr) -> impl Ord {
    let own = with_kernel(|_, seal| if seal.is_outside() { None } else { seal.port()?.ipv6() });
    let (has_route, is_alike) = match ip.to_canonical() {
        IpAddr::V4(ip) => (ip.is_loopback() || only_family() != Some(libc::AF_INET6), true),
        IpAddr::V6(ip) => (
            own.is_some() && !ip.is_unicast_link_local(),
            ip.is_loopback() || own.is_some_and(|own| own.routable.is_unique_local() == ip.is_unique_local()),
        ),
    };
    (!has_route, !is_alike, ip.to_canonical().is_ipv4())
}

/// The address that a name spells out, if it does. One of IPv6 may end in `%` and a scope.
fn numeric(name: &str) -> Option<Result<SocketAddr, c_int>> {
    let Some((ip, scope)) = name.split_once('%') else {
        return Some(Ok(SocketAddr::new(name.parse().ok().or_else(|| short_form(name))?, 0)));
    };
    let ip: Ipv6Addr = ip.parse().ok()?;
    let is_for_one_link =
        ip.is_unicast_link_local() || ip.is_multicast() && matches!(ip.octets()[1] & 0xf, 1 | 2);
    // SAFETY: it is a C string.
    let index =
        |name: CString| Some(unsafe { libc::if_nametoindex(name.as_ptr()) }).filter(|&index| index != 0);
    let scope = scope.parse().ok().or_else(|| index(CString::new(scope).ok().filter(|_| is_for_one_link)?));
    Some(scope.map(|scope| SocketAddrV6::new(ip, 0, 0, scope).into()).ok_or(libc::EAI_NONAME))
}

/// Those of a host's addresses that have the family which was asked for, or that can be given it.
fn of_family(addresses: Vec<SocketAddr>, hints: &libc::addrinfo) -> Vec<SocketAddr> {
    let has_flag = |flag| hints.ai_flags & flag != 0;
    let maps =
        has_flag(libc::AI_V4MAPPED) && (has_flag(libc::AI_ALL) || addresses.iter().all(SocketAddr::is_ipv4));
    let convert = |address: SocketAddr| match (hints.ai_family, address.ip()) {
        (libc::AF_INET, IpAddr::V6(ip)) => Some((ip.to_ipv4_mapped()?, 0).into()),
        (libc::AF_INET6, IpAddr::V4(ip)) => maps.then(|| (ip.to_ipv6_mapped(), 0).into()),
        _ => Some(address),
    };
    addresses.into_iter().filter_map(convert).collect()
}

pub(super) fn find_host(name: Option<&str>, hints: &libc::addrinfo) -> Result<Host, c_int> {
    let (ips, canonical): (Vec<IpAddr>, _) = match name {
        None if hints.ai_flags & libc::AI_PASSIVE != 0 => {
            (vec![Ipv4Addr::UNSPECIFIED.into(), Ipv6Addr::UNSPECIFIED.into()], String::new())
        }
        Some(name) if hints.ai_flags & libc::AI_NUMERICHOST != 0 || numeric(name).is_some() => {
            let addresses = of_family(vec![numeric(name).ok_or(libc::EAI_NONAME)??], hints);
            return if addresses.is_empty() { Err(EAI_ADDRFAMILY) } else { Ok(Host(addresses, name.into())) };
        }
        None | Some("localhost") => {
            let mut ips = vec![Ipv4Addr::LOCALHOST.into(), Ipv6Addr::LOCALHOST.into()];
            ips.sort_by_key(|&ip| rank(ip));
            (ips, "localhost".into())
        }
        Some(name) => {
            let hosts = std::fs::read_to_string("/etc/hosts").unwrap_or_default();
            let mut entries = entries_in(&hosts, name);
            entries.retain(|&(ip, _)| !of_family(vec![(ip, 0).into()], hints).is_empty());
            let mut entries = match entries[..] {
                [] => ask_name_servers(name, hints)?,
                _ => entries.into_iter().map(|(ip, name)| (ip, name.into())).collect(),
            };
            entries.sort_by_key(|&(ip, _)| rank(ip));
            (entries.iter().map(|entry| entry.0).collect(), entries[0].1.clone())
        }
    };
    let addresses = of_family(ips.into_iter().map(|ip| (ip, 0).into()).collect(), hints);
    if addresses.is_empty() { Err(libc::EAI_NONAME) } else { Ok(Host(addresses, canonical)) }
}

/// The addresses that DNS has for a name, each with its canonical name. There is at least one.
fn ask_name_servers(name: &str, hints: &libc::addrinfo) -> Result<Vec<(IpAddr, String)>, c_int> {
    let has_server = with_kernel(|kernel, seal| {
        let port = if seal.is_outside() { None } else { seal.port() }?;
        Some(port.conditions().name_server.is_some() || kernel.serves_names())
    });
    let has_server = has_server.ok_or(libc::EAI_NONAME)?;
    let config = resolver::configuration();
    if !has_server && config.nameservers.iter().all(|server| IpAddr::from(server) == Ipv4Addr::LOCALHOST) {
        with_kernel(|_, seal| seal.port().map(|port| port.report_unknown_name(name)));
        return Err(libc::EAI_NONAME);
    }
    let wants_v4 = hints.ai_family != libc::AF_INET6 || hints.ai_flags & libc::AI_V4MAPPED != 0;
    let types = [wants_v4.then_some(TYPE::A), (hints.ai_family != libc::AF_INET).then_some(TYPE::AAAA)];
    resolver::resolve(name, &Vec::from_iter(types.into_iter().flatten()), &config)
}

/// One result of `getaddrinfo`, and the address and the name that it points to.
#[repr(C)]
struct Found(libc::addrinfo, SockAddr, Option<CString>);

/// The types of socket and the protocols that the hints allow.
fn kinds(hints: &libc::addrinfo) -> Result<Vec<(c_int, c_int)>, c_int> {
    let fits = |&(kind, protocol): &(c_int, c_int)| {
        [0, kind].contains(&hints.ai_socktype)
            && (kind == libc::SOCK_RAW || [0, protocol].contains(&hints.ai_protocol))
    };
    match KINDS.into_iter().find(fits) {
        _ if (hints.ai_socktype, hints.ai_protocol) == (0, 0) => Ok(KINDS.into()),
        Some((libc::SOCK_RAW, _)) => Ok(vec![(libc::SOCK_RAW, hints.ai_protocol)]),
        found => found.map(|kind| vec![kind]).ok_or(libc::EAI_SOCKTYPE),
    }
}

/// Those of the kinds that a service has, each with its port. A name is looked up in the node's `/etc/services`.
fn with_ports(
    kinds: Vec<(c_int, c_int)>,
    service: &str,
    hints: &libc::addrinfo,
) -> Result<Vec<(c_int, c_int, u16)>, c_int> {
    if let Ok(port) = service.parse() {
        return Ok(kinds.into_iter().map(|(kind, protocol)| (kind, protocol, port)).collect());
    }
    if hints.ai_flags & libc::AI_NUMERICSERV != 0 {
        return Err(libc::EAI_NONAME);
    }
    let services = std::fs::read_to_string("/etc/services").unwrap_or_default();
    let port_on = |line: &str, protocol| {
        let mut words = line.split('#').next()?.split_whitespace();
        let (name, (port, listed)) = (words.next()?, words.next()?.split_once('/')?);
        let has_protocol =
            matches!((protocol, listed), (libc::IPPROTO_TCP, "tcp") | (libc::IPPROTO_UDP, "udp"));
        port.parse().ok().filter(|_| has_protocol && words.chain([name]).any(|it| it == service))
    };
    let with_port =
        |(kind, protocol)| Some((kind, protocol, services.lines().find_map(|it| port_on(it, protocol))?));
    Some(Vec::from_iter(kinds.into_iter().filter_map(with_port)))
        .filter(|it| !it.is_empty())
        .ok_or(libc::EAI_SERVICE)
}

/// The list that `getaddrinfo` returns, or its error.
fn look_up(
    name: Option<&str>,
    service: Option<&str>,
    mut hints: libc::addrinfo,
) -> Result<*mut libc::addrinfo, c_int> {
    let has_flag = |flag| hints.ai_flags & flag != 0;
    match name {
        None if service.is_none() => Err(libc::EAI_NONAME),
        None if has_flag(libc::AI_CANONNAME) => Err(libc::EAI_BADFLAGS),
        _ if ![libc::AF_UNSPEC, libc::AF_INET, libc::AF_INET6].contains(&hints.ai_family) => {
            Err(libc::EAI_FAMILY)
        }
        _ => Ok(()),
    }?;
    if has_flag(libc::AI_ADDRCONFIG)
        && let Some(family) = only_family()
    {
        if ![libc::AF_UNSPEC, family].contains(&hints.ai_family) {
            return Err(libc::EAI_NONAME);
        }
        hints.ai_family = family;
    }
    let kinds = with_ports(kinds(&hints)?, service.filter(|it| !it.is_empty()).unwrap_or("0"), &hints)?;
    let Host(addresses, canonical) = find_host(name, &hints)?;
    let mut list: *mut libc::addrinfo = ptr::null_mut();
    for (place, mut address) in addresses.into_iter().enumerate().rev() {
        for &(kind, protocol, port) in kinds.iter().rev() {
            address.set_port(port);
            let address = SockAddr::from(address);
            let info = libc::addrinfo {
                ai_flags: hints.ai_flags,
                ai_family: address.family().into(),
                ai_socktype: kind,
                ai_protocol: protocol,
                ai_addrlen: address.len(),
                ai_addr: ptr::null_mut(),
                ai_canonname: ptr::null_mut(),
                ai_next: list,
            };
            let is_named = has_flag(libc::AI_CANONNAME) && place == 0 && kind == kinds[0].0;
            let name = is_named.then(|| CString::new(canonical.as_str()).unwrap_or_default());
            let found = Box::leak(Box::new(Found(info, address, name)));
            found.0.ai_addr = found.1.as_ptr().cast_mut().cast();
            found.0.ai_canonname = found.2.as_ref().map_or(ptr::null_mut(), |name| name.as_ptr().cast_mut());
            list = ptr::from_mut(found).cast();
        }
    }
    Ok(list)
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
        let usual = libc::addrinfo { ai_flags: libc::AI_V4MAPPED | libc::AI_ADDRCONFIG, ..mem::zeroed() };
        let hints = hints.as_ref().copied().unwrap_or(usual);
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
        let expected = [("127.1.0.0", "Boot.example"), ("::1", "boot")];
        assert_eq!(entries_in(hosts, "boot"), expected.map(|(ip, name)| (ip.parse().unwrap(), name)));
        assert_eq!(entries_in(hosts, "boot.example.").len(), 1);
        assert!(entries_in(hosts, "old").is_empty());
    }
}

//! The answers to requests on a `NETLINK_ROUTE` socket. They have only the attributes that the model has a value for.

use std::net::IpAddr;

use bytemuck::{Pod, Zeroable, bytes_of};
use libc::*;
use syscalls::Errno;

use super::interfaces::Interface;
use super::ip::{Ip, Subnet};
use super::routes::{Device, Network};
use crate::calls::{Outcome, Stop, refuse};
use crate::constants::{Names, name_in};

/// `struct nlmsghdr`.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct Header {
    length: u32,
    kind: u16,
    flags: u16,
    sequence: u32,
    port_id: u32,
}

/// The size of a `struct rtmsg`.
const ROUTE_HEADER: usize = 12;
/// The kinds of messages come in fours: new, delete, get and set.
const GET: u16 = 2;

/// The socket that makes a request.
#[derive(Clone, Copy)]
pub(crate) struct Asker {
    pub port_id: u32,
    /// Whether an error repeats only the request's header.
    pub wants_short_errors: bool,
    /// Whether the fields of a request for a list filter it.
    pub is_strict: bool,
}

/// The datagrams that answer the requests of one send.
pub(crate) fn answer(network: &Network, mut requests: &[u8], asker: Asker) -> Outcome<Vec<Vec<u8>>> {
    let mut answers = Vec::new();
    while let Some(header) = requests.get(..size_of::<Header>()) {
        let header: Header = bytemuck::pod_read_unaligned(header);
        let Some(body) = requests.get(size_of::<Header>()..header.length as usize) else { break };
        answers.extend(answer_one(network, header, body, asker)?);
        requests = requests.get((header.length as usize).next_multiple_of(4)..).unwrap_or_default();
    }
    Ok(answers)
}

/// The messages that tell of a change from `old` to `new`, each with its group: first what has gone, and then what has come.
pub(crate) fn notices(old: &Network, new: &Network) -> Vec<(u32, Vec<u8>)> {
    const OF_ADDRESSES: [u32; 2] = [RTNLGRP_IPV4_IFADDR, RTNLGRP_IPV6_IFADDR];
    const OF_ROUTES: [u32; 2] = [RTNLGRP_IPV4_ROUTE, RTNLGRP_IPV6_ROUTE];
    let [old, new] = [old, new].map(|network| {
        [addresses(network), routes(network), Interface::all(network).iter().map(link).collect()]
    });
    let changes = [
        (RTM_DELADDR, OF_ADDRESSES, &old[0], &new[0]),
        (RTM_DELROUTE, OF_ROUTES, &old[1], &new[1]),
        (RTM_NEWLINK, [RTNLGRP_LINK; 2], &new[2], &old[2]),
        (RTM_NEWADDR, OF_ADDRESSES, &new[0], &old[0]),
        (RTM_NEWROUTE, OF_ROUTES, &new[1], &old[1]),
    ];
    let mut notices = Vec::new();
    for (kind, groups, listed, unchanged) in changes {
        // When an address of IPv4 goes, Linux drops the default route in silence, unless that named it as its source.
        let is_silent = |body: &[u8]| kind == RTM_DELROUTE && body[..2] == [AF_INET as u8, 0];
        for body in listed.iter().filter(|body| !unchanged.contains(body) && !is_silent(body)) {
            let length = (size_of::<Header>() + body.len()) as u32;
            let header = Header { length, kind, ..Header::zeroed() };
            notices.push((
                groups[usize::from(i32::from(body[0]) == AF_INET6)],
                [bytes_of(&header), body].concat(),
            ));
        }
    }
    notices
}

fn answer_one(network: &Network, header: Header, body: &[u8], asker: Asker) -> Outcome<Vec<Vec<u8>>> {
    const NLM_F_CAPPED: i32 = 0x100;
    let message = |kind, flags: i32, body: &[u8]| {
        let (length, port_id) = ((size_of::<Header>() + body.len()) as u32, asker.port_id);
        let mut bytes =
            [bytes_of(&Header { length, kind, flags: flags as u16, port_id, ..header }), body].concat();
        bytes.resize(bytes.len().next_multiple_of(4), 0);
        bytes
    };
    let status = |errno: i32| {
        let (flags, body) =
            if errno == 0 || asker.wants_short_errors { (NLM_F_CAPPED, &[][..]) } else { (0, body) };
        message(NLMSG_ERROR as u16, flags, &[bytes_of(&-errno), bytes_of(&header), body].concat())
    };
    let has_flag = |flag| i32::from(header.flags) & flag != 0;
    let receipt = has_flag(NLM_F_ACK).then(|| status(0));
    if !has_flag(NLM_F_REQUEST) || i32::from(header.kind) < NLMSG_MIN_TYPE || body.is_empty() {
        return Ok(Vec::from_iter(receipt));
    }
    if header.kind % 4 != GET {
        return Ok(vec![status(EPERM)]);
    }
    let kind = header.kind - GET;
    if has_flag(NLM_F_DUMP) {
        if asker.is_strict && body[1..].iter().any(|&byte| byte != 0) {
            return Err(unknown(header.kind, "a filtered list of"));
        }
        let bodies = list(network, header.kind, body[0])?;
        let list = Vec::from_iter(bodies.iter().flat_map(|body| message(kind, NLM_F_MULTI, body)));
        let end = message(NLMSG_DONE as u16, NLM_F_MULTI, &[0; 4]);
        return Ok([list, end].into_iter().filter(|datagram| !datagram.is_empty()).collect());
    }
    Ok(match look_up(network, header.kind, body)? {
        Ok(body) => [message(kind, 0, &body)].into_iter().chain(receipt).collect(),
        Err(errno) => vec![status(errno.into_raw())],
    })
}

/// Refuses a request for `amount` of the things of its kind.
fn unknown(kind: u16, amount: &str) -> Stop {
    const SUBJECTS: Names<u16> = &[
        (RTM_GETLINK, "the interfaces: RTM_GETLINK"),
        (RTM_GETADDR, "the addresses: RTM_GETADDR"),
        (RTM_GETROUTE, "the routes: RTM_GETROUTE"),
        (RTM_GETNEIGH, "the neighbours: RTM_GETNEIGH"),
        (RTM_GETRULE, "the routing rules: RTM_GETRULE"),
        (RTM_GETQDISC, "the queueing disciplines: RTM_GETQDISC"),
        (RTM_GETTCLASS, "the traffic classes: RTM_GETTCLASS"),
        (RTM_GETTFILTER, "the traffic filters: RTM_GETTFILTER"),
        (RTM_GETMULTICAST, "the multicast groups: RTM_GETMULTICAST"),
        (RTM_GETNEIGHTBL, "the tables of neighbours: RTM_GETNEIGHTBL"),
        (RTM_GETADDRLABEL, "the labels of addresses: RTM_GETADDRLABEL"),
        (RTM_GETNETCONF, "the settings of interfaces: RTM_GETNETCONF"),
        (RTM_GETNSID, "the network namespaces: RTM_GETNSID"),
        (RTM_GETSTATS, "the counters of interfaces: RTM_GETSTATS"),
    ];
    let subject = name_in(SUBJECTS, kind).map_or_else(|| format!("the things of kind {kind}"), Into::into);
    refuse("asked a routing socket a question that is not simulated", format!("{amount} {subject}"))
}

/// The bodies of the messages that list everything of one kind, for one family or for all.
fn list(network: &Network, kind: u16, family: u8) -> Outcome<Vec<Vec<u8>>> {
    let interfaces = Interface::all(network);
    let mut bodies = match kind {
        RTM_GETLINK => return Ok(interfaces.iter().map(link).collect()),
        RTM_GETADDR => addresses(network),
        RTM_GETROUTE => routes(network),
        RTM_GETNEIGH => Vec::new(),
        RTM_GETRULE => rules(),
        _ => return Err(unknown(kind, "a list of")),
    };
    bodies.retain(|body| family == 0 || body[0] == family);
    Ok(bodies)
}

/// The body of the answer to a request that is not for a list, or its error.
fn look_up(network: &Network, kind: u16, body: &[u8]) -> Outcome<Result<Vec<u8>, Errno>> {
    Ok(match kind {
        RTM_GETROUTE => route_to(network, body),
        RTM_GETLINK => {
            let name = find_attribute(body.get(size_of::<ifinfomsg>()..).unwrap_or_default(), IFLA_IFNAME);
            let is_meant = |interface: &&Interface| match name {
                Some(name) => interface.is_named(name),
                None => body.get(4..8) == Some(bytes_of(&interface.device.index())),
            };
            let is_specific = name.is_some() || body.get(4..8).is_some_and(|index| index != [0; 4]);
            let error = if is_specific { Errno::ENODEV } else { Errno::EINVAL };
            Interface::all(network).iter().find(is_meant).map(link).ok_or(error)
        }
        _ => return Err(unknown(kind, "one of")),
    })
}

/// The value of the first `struct rtattr` of this kind.
fn find_attribute(mut attributes: &[u8], wanted: u16) -> Option<&[u8]> {
    loop {
        let [length, kind]: [u16; 2] = bytemuck::pod_read_unaligned(attributes.get(..4)?);
        let value = attributes.get(4..length.into())?;
        if kind == wanted {
            return Some(value);
        }
        attributes = attributes.get(usize::from(length).next_multiple_of(4)..)?;
    }
}

/// A `struct rtattr` and its value, padded to a multiple of four bytes.
fn attribute(kind: u16, value: &[u8]) -> Vec<u8> {
    let mut bytes = [bytes_of(&[4 + value.len() as u16, kind]), value].concat();
    bytes.resize(bytes.len().next_multiple_of(4), 0);
    bytes
}

/// An attribute with an address, or nothing.
fn address_attribute(kind: u16, address: Option<IpAddr>) -> Vec<u8> {
    match address {
        Some(IpAddr::V4(address)) => attribute(kind, &address.octets()),
        Some(IpAddr::V6(address)) => attribute(kind, &address.octets()),
        None => Vec::new(),
    }
}

fn family(address: IpAddr) -> u8 {
    (if address.is_ipv4() { AF_INET } else { AF_INET6 }) as u8
}

/// A `struct ifinfomsg` and its attributes.
fn link(interface: &Interface) -> Vec<u8> {
    let state = if interface.device == Device::Loopback { IF_OPER_UNKNOWN } else { IF_OPER_UP };
    [
        bytes_of(&[AF_UNSPEC as u16, interface.hardware_type]),
        bytes_of(&[interface.device.index(), interface.flags, 0]),
        &attribute(IFLA_IFNAME, interface.name),
        &attribute(IFLA_MTU, bytes_of(&interface.mtu)),
        &attribute(IFLA_OPERSTATE, &[state as u8]),
        &attribute(IFLA_ADDRESS, &interface.hardware_address),
        &attribute(IFLA_BROADCAST, &[if interface.device == Device::Loopback { 0 } else { 0xff }; 6]),
    ]
    .concat()
}

/// A `struct ifaddrmsg` and its attributes for each address, with those of IPv4 first.
fn addresses(network: &Network) -> Vec<Vec<u8>> {
    let describe = |interface: &Interface, address: IpAddr, prefix: u8| {
        let (scope, flags) = match address {
            _ if interface.device == Device::Loopback => (RT_SCOPE_HOST, 0),
            IpAddr::V4(_) => (RT_SCOPE_UNIVERSE, 0),
            IpAddr::V6(ip) if ip.is_unicast_link_local() => (RT_SCOPE_LINK, IFA_F_NODAD),
            IpAddr::V6(_) => (RT_SCOPE_UNIVERSE, IFA_F_NODAD),
        };
        let header = [family(address), prefix, (IFA_F_PERMANENT | flags) as u8, scope];
        let mut body = [&header, bytes_of(&interface.device.index())].concat();
        body.extend(address_attribute(IFA_ADDRESS, Some(address)));
        if address.is_ipv4() {
            body.extend(address_attribute(IFA_LOCAL, Some(address)));
            body.extend(address_attribute(IFA_BROADCAST, interface.broadcast(network).map(Ip::unmapped)));
            body.extend(attribute(IFA_LABEL, interface.name));
        }
        body
    };
    let [loopback, ethernet] = &Interface::all(network);
    let mut bodies = vec![
        describe(loopback, Ip::LOCALHOST_V4.unmapped(), network.loopback.prefix),
        describe(loopback, Ip::LOCALHOST_V6.unmapped(), 128),
    ];
    bodies.extend(network.subnets_v6().map(|it| describe(ethernet, it.own.unmapped(), it.prefix)));
    bodies.extend(network.ethernet.map(|Subnet { own, prefix }| match network.is_mapped {
        true => describe(ethernet, own.to_v6().into(), 96 + prefix),
        false => describe(ethernet, own.unmapped(), prefix),
    }));
    bodies.sort_by_key(|body| body[0]);
    bodies
}

/// An entry of a routing table, or the answer to a question about one address.
#[derive(Clone, Copy)]
struct Entry {
    destination: Ip,
    prefix: u8,
    table: u8,
    protocol: u8,
    scope: u8,
    kind: u8,
    device: Device,
    source: Option<Ip>,
    gateway: Option<Ip>,
    flags: u32,
}

impl Entry {
    /// A `struct rtmsg` and its attributes.
    fn encode(self) -> Vec<u8> {
        let Self { prefix, table, protocol, scope, kind, .. } = self;
        let destination = self.destination.unmapped();
        let header = [family(destination), prefix, 0, 0, table, protocol, scope, kind];
        [
            &header[..],
            bytes_of(&self.flags),
            &attribute(RTA_TABLE, bytes_of(&u32::from(table))),
            &address_attribute(RTA_DST, (prefix > 0).then_some(destination)),
            &address_attribute(RTA_PREFSRC, self.source.map(Ip::unmapped)),
            &address_attribute(RTA_GATEWAY, self.gateway.map(Ip::unmapped)),
            &attribute(RTA_OIF, bytes_of(&self.device.index())),
        ]
        .concat()
    }
}

/// For each version of IP, the main table, with the default route and the subnets', and then the local one.
fn routes(network: &Network) -> Vec<Vec<u8>> {
    routes_v4(network).into_iter().chain(routes_v6(network)).map(Entry::encode).collect()
}

/// The main table's entry for a subnet of `eth0`.
fn on_link(subnet: Subnet) -> Entry {
    Entry {
        destination: subnet.first(),
        prefix: subnet.prefix,
        table: RT_TABLE_MAIN,
        protocol: RTPROT_KERNEL,
        scope: if subnet.own.is_v4() { RT_SCOPE_LINK } else { RT_SCOPE_UNIVERSE },
        kind: RTN_UNICAST,
        device: Device::Ethernet,
        source: Some(subnet.own).filter(|own| own.is_v4()),
        gateway: None,
        flags: 0,
    }
}

fn routes_v4(network: &Network) -> Vec<Entry> {
    let local = |subnet, device, destination, prefix, kind| {
        let scope = if kind == RTN_LOCAL { RT_SCOPE_HOST } else { RT_SCOPE_LINK };
        Entry { destination, prefix, table: RT_TABLE_LOCAL, scope, kind, device, ..on_link(subnet) }
    };
    let addresses = |subnet: Subnet, device| {
        let broadcast =
            subnet.broadcast().map(|broadcast| local(subnet, device, broadcast, 32, RTN_BROADCAST));
        [local(subnet, device, subnet.own, 32, RTN_LOCAL)].into_iter().chain(broadcast)
    };
    let (mut entries, &Network { loopback, gateway, .. }) = (Vec::new(), network);
    if let Some(subnet) = network.ethernet {
        let scope = if gateway.is_some() { RT_SCOPE_UNIVERSE } else { RT_SCOPE_LINK };
        let default = Entry { prefix: 0, protocol: RTPROT_BOOT, scope, gateway, ..on_link(subnet) };
        entries.extend([default, on_link(subnet)].into_iter().chain(addresses(subnet, Device::Ethernet)));
    }
    entries.push(local(loopback, Device::Loopback, loopback.first(), loopback.prefix, RTN_LOCAL));
    entries.extend(addresses(loopback, Device::Loopback));
    entries
}

fn routes_v6(network: &Network) -> Vec<Entry> {
    let everywhere = on_link(Subnet { own: Ip::ANY_V6, prefix: 0 });
    let default = Entry { protocol: RTPROT_BOOT, gateway: network.gateway_for(Ip::ANY_V6), ..everywhere };
    let local = |destination, device| Entry {
        destination,
        prefix: 128,
        table: RT_TABLE_LOCAL,
        kind: RTN_LOCAL,
        device,
        ..everywhere
    };
    let mut entries =
        Vec::from_iter(network.subnets_v6().map(on_link).chain(network.own_v6.map(|_| default)));
    entries.push(local(Ip::LOCALHOST_V6, Device::Loopback));
    entries.extend(network.subnets_v6().map(|subnet| local(subnet.own, Device::Ethernet)));
    entries
}

/// The rules that every machine has, each of which looks in one table. A `struct fib_rule_hdr` starts each.
fn rules() -> Vec<Vec<u8>> {
    const FR_ACT_TO_TBL: u8 = 1;
    const FRA_PRIORITY: u16 = 6;
    const FRA_TABLE: u16 = 15;
    let rule = |family: i32, &(priority, table): &(u32, u8)| {
        let mut body = vec![family as u8, 0, 0, 0, table, 0, 0, FR_ACT_TO_TBL, 0, 0, 0, 0];
        body.extend(attribute(FRA_TABLE, bytes_of(&u32::from(table))));
        if priority > 0 {
            body.extend(attribute(FRA_PRIORITY, bytes_of(&priority)));
        }
        body
    };
    let tables = [(0, RT_TABLE_LOCAL), (32_766, RT_TABLE_MAIN), (32_767, RT_TABLE_DEFAULT)];
    tables.iter().map(|it| rule(AF_INET, it)).chain(tables[..2].iter().map(|it| rule(AF_INET6, it))).collect()
}

/// The route that a `struct rtmsg` asks for.
fn route_to(network: &Network, request: &[u8]) -> Result<Vec<u8>, Errno> {
    let asked = find_attribute(request.get(ROUTE_HEADER..).ok_or(Errno::EINVAL)?, RTA_DST);
    let asked = asked.unwrap_or(&[0; 16]);
    let asked = match i32::from(request[0]) {
        AF_INET => asked.first_chunk::<4>().map(|&octets| Ip::v4(octets.into())),
        _ => asked.first_chunk::<16>().map(|&octets| Ip::v6(octets.into())),
    };
    let asked = asked.filter(|&ip| ip != Ip::ANY_V6).ok_or(Errno::ENETUNREACH)?;
    let route = network.route(Ip::ANY_V6, asked, None)?;
    let to = route.destination;
    let (kind, flags) = match to {
        _ if network.is_local(to) => (RTN_LOCAL, RTF_LOCAL),
        _ if network.is_broadcast(to) => (RTN_BROADCAST, RTF_BROADCAST | RTF_LOCAL),
        _ if to.is_all_hosts() => (RTN_MULTICAST, RTF_MULTICAST | RTF_LOCAL),
        _ if to.is_multicast() => (RTN_MULTICAST, RTF_MULTICAST),
        _ => (RTN_UNICAST, 0),
    };
    let gateway = network.gateway_for(to).filter(|_| kind == RTN_UNICAST);
    let protocol_v6 = if gateway.is_some() { RTPROT_BOOT } else { RTPROT_KERNEL };
    let entry = Entry {
        destination: asked,
        prefix: if to.is_v4() { 32 } else { 128 },
        table: if to.is_v4() || kind == RTN_UNICAST { RT_TABLE_MAIN } else { RT_TABLE_LOCAL },
        protocol: if to.is_v4() { RTPROT_UNSPEC } else { protocol_v6 },
        scope: RT_SCOPE_UNIVERSE,
        kind,
        device: if kind == RTN_LOCAL { Device::Loopback } else { route.device },
        source: Some(route.source),
        gateway,
        flags: if to.is_v4() { RTM_F_CLONED | flags } else { 0 },
    };
    let mut answer = entry.encode();
    if !to.is_v4() {
        // IPv6 repeats the source that was asked about, and its length.
        answer[2] = 128;
        answer.extend(attribute(RTA_SRC, &[0; 16]));
    }
    Ok(answer)
}

//! The steps that ask about interfaces, addresses and routes.

use std::net::IpAddr;

use libc::*;

use super::Choices;
use super::names::{Place, pick_ip};
use crate::differential::Side;
use crate::machine::call;

pub fn ask_interface(side: &mut Side, _: &Choices) -> String {
    let (socket, request) = (
        side.descriptor(),
        side.pick(&[
            SIOCGIFNAME,
            SIOCGIFINDEX,
            SIOCGIFFLAGS,
            SIOCGIFMTU,
            SIOCGIFHWADDR,
            SIOCGIFADDR,
            SIOCGIFNETMASK,
            SIOCGIFBRDADDR,
            TIOCOUTQ,
        ]),
    );
    let (mut question, name) = ([0u8; size_of::<ifreq>()], side.pick(&["lo", "eth0", "eth1"]));
    match request {
        SIOCGIFNAME => question[IFNAMSIZ] = side.pick(&[0, 1, 2, 9]),
        _ => question[..name.len()].copy_from_slice(name.as_bytes()),
    }
    format!("ioctl {:?}", call!(side.machine, ioctl, socket, request, &raw mut question).map(|_| question))
}

fn attribute(kind: u16, value: &[u8]) -> Vec<u8> {
    let mut bytes = [&(4 + value.len() as u16).to_ne_bytes(), &kind.to_ne_bytes(), value].concat();
    bytes.resize(bytes.len().next_multiple_of(4), 0);
    bytes
}

/// A message for a routing socket.
pub fn request(kind: u16, flags: i32, body: &[u8]) -> Vec<u8> {
    let header = [16 + body.len() as u32, u32::from(kind) | (flags as u32) << 16, 77, 0];
    [bytemuck::cast_slice(&header), body].concat()
}

/// The size of the structure that starts a message of this kind, and the attributes that the model gives.
fn layout(kind: u16) -> (usize, &'static [u16]) {
    const FRA_PRIORITY: u16 = 6;
    const FRA_TABLE: u16 = 15;
    match kind & !3 {
        RTM_NEWLINK => (16, &[IFLA_IFNAME, IFLA_MTU, IFLA_OPERSTATE, IFLA_ADDRESS, IFLA_BROADCAST]),
        RTM_NEWADDR => (8, &[IFA_ADDRESS, IFA_LOCAL, IFA_BROADCAST, IFA_LABEL]),
        RTM_NEWROUTE => (12, &[RTA_TABLE, RTA_DST, RTA_PREFSRC, RTA_GATEWAY, RTA_OIF]),
        RTM_NEWRULE => (12, &[FRA_PRIORITY, FRA_TABLE]),
        _ => (12, &[]),
    }
}

fn pick_request(side: &mut Side) -> Vec<u8> {
    use Place::*;
    let kind = side.pick(&[
        RTM_GETLINK,
        RTM_GETADDR,
        RTM_GETROUTE,
        RTM_GETROUTE,
        RTM_GETRULE,
        RTM_GETNEIGH,
        RTM_DELADDR,
    ]);
    let mut body = vec![0; layout(kind).0];
    body[0] = side.pick(&[AF_UNSPEC, AF_INET, AF_INET6]) as u8;
    let is_list = !matches!(kind, RTM_GETLINK | RTM_GETROUTE) || side.pick(&[true, false]);
    match kind {
        RTM_GETLINK if is_list => body[0] = 0,
        _ if is_list => {}
        RTM_GETLINK if side.random.bool() => body[4] = side.pick(&[0, 1, 2, 9]),
        RTM_GETLINK => {
            body.extend(attribute(IFLA_IFNAME, side.pick(&["lo\0", "eth0\0", "eth1\0"]).as_bytes()))
        }
        _ => {
            let places = [
                Any,
                Localhost,
                OtherLoopback,
                LocalhostV6,
                Own,
                Peer,
                OwnV6,
                PeerV6,
                Nobody,
                FarV6,
                Multicast,
                Broadcast,
            ];
            let place = side.pick(&places);
            let (family, octets) = match pick_ip(side, place) {
                IpAddr::V4(ip) => (AF_INET, Vec::from(ip.octets())),
                IpAddr::V6(ip) => (AF_INET6, ip.octets().into()),
            };
            body[..2].copy_from_slice(&[family as u8, 8 * octets.len() as u8]);
            body.extend(attribute(RTA_DST, &octets));
        }
    }
    super::coverage::note_routing_request(kind, is_list);
    request(kind, NLM_F_REQUEST | side.pick(&[0, NLM_F_ACK]) | if is_list { NLM_F_DUMP } else { 0 }, &body)
}

/// Splits records that each start with their length, which `length_of` reads.
fn records(mut bytes: &[u8], length_of: fn(&[u8]) -> usize) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || {
        let record = &bytes[..length_of(bytes.get(..4)?)];
        bytes = bytes.get(record.len().next_multiple_of(4)..).unwrap_or_default();
        Some(record)
    })
}

fn short(bytes: &[u8]) -> u16 {
    u16::from_ne_bytes([bytes[0], bytes[1]])
}

/// An answer in words, unless it is about something that only the real hosts have.
fn describe(message: &[u8], port_id: &[u8]) -> Option<String> {
    let (header, body) = message.split_at(16);
    let (kind, flags) = (short(&header[4..]), short(&header[6..]));
    assert_eq!(header[8..], [&77u32.to_ne_bytes(), port_id].concat(), "it answers the request");
    if i32::from(kind) < NLMSG_MIN_TYPE {
        return Some(format!("status {kind} {flags:#x} {body:?}"));
    }
    // The test's known neighbours, the rules of multicast routers, and the route that lets IPv6 groups be joined.
    let is_v6_group_route = kind == RTM_NEWROUTE && body[0] == AF_INET6 as u8 && body[7] == RTN_MULTICAST;
    if kind == RTM_NEWNEIGH || body[0] >= 128 || is_v6_group_route {
        return None;
    }
    let (size, wanted) = layout(kind);
    let mut attributes = Vec::from_iter(records(&body[size..], |bytes| short(bytes).into()));
    attributes.retain(|attribute| wanted.contains(&short(&attribute[2..])));
    attributes.sort();
    Some(format!("{kind} {flags:#x} {:?} {attributes:?}", &body[..size]))
}

/// Opens a routing socket, makes requests in one send, and reads all the answers.
pub fn ask_routing_socket(side: &mut Side, _: &Choices) -> String {
    let socket = call!(side.machine, socket, AF_NETLINK, SOCK_RAW | SOCK_NONBLOCK, NETLINK_ROUTE).unwrap();
    side.machine.set_option(socket, (SOL_NETLINK, NETLINK_CAP_ACK), side.random.i32(0..2)).unwrap();
    // Linux lets only one list be under way.
    let (mut requests, mut count) = (pick_request(side), side.pick(&[1, 1, 2]));
    while count > 1 && i32::from(short(&requests[6..])) & NLM_F_DUMP == 0 {
        requests.extend(pick_request(side));
        count -= 1;
    }
    let sent = call!(side.machine, write, socket, requests.as_ptr(), requests.len());
    let (mut name, mut length) = ([0u8; 12], 12u32);
    call!(side.machine, getsockname, socket, &raw mut name, &raw mut length).unwrap();
    let answers = Vec::from_iter(std::iter::from_fn(|| side.machine.read(socket, 32_768).ok()).flatten());
    call!(side.machine, close, socket).unwrap();
    let answers = records(&answers, |bytes| short(bytes).into()).filter_map(|it| describe(it, &name[4..8]));
    format!("asked {sent:?}{}", String::from_iter(answers.map(|answer| format!("\n    {answer}"))))
}

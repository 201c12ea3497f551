//! What sockets answer once their machine has other addresses, on the model and on the real kernel.

use std::net::{IpAddr, SocketAddr};

use libc::*;
use seedbed_kernel::Sysno;
use seedbed_machine::place::Ipv6Addresses;

use crate::hosts::{HOSTS, Namespace, ROAMED, isolated};
use crate::machine::{Machine, call};

/// The kind and the address of each notice that a socket in this group has.
fn notices(machine: &mut Machine, socket: usize) -> Vec<(u16, Vec<u8>)> {
    // The address is the first attribute, after the two headers.
    let read = |bytes: Vec<u8>| {
        (u16::from_ne_bytes([bytes[4], bytes[5]]), bytes[28..24 + usize::from(bytes[24])].to_vec())
    };
    let mut all = Vec::from_iter(std::iter::from_fn(|| machine.read(socket, 1000).ok()).map(read));
    // Linux tells of an address of IPv6 again once it is ready.
    all.dedup();
    all
}

/// A routing socket in this group.
fn watch(machine: &mut Machine, group: i32) -> usize {
    let watcher = call!(machine, socket, AF_NETLINK, SOCK_RAW | SOCK_NONBLOCK, NETLINK_ROUTE).unwrap();
    let name = [AF_NETLINK, 0, 1 << (group - 1)];
    call!(machine, bind, watcher, &raw const name, size_of_val(&name)).unwrap();
    watcher
}

fn observe(machine: &mut Machine, roam: impl FnOnce(&mut Machine)) -> Vec<String> {
    let ([old, peer, _], mut seen) = (HOSTS, Vec::new());
    let families: [(&str, [IpAddr; 3], i32); 2] = [
        ("0.0.0.0:0", [old.ip, ROAMED.ip, peer.ip].map(Into::into), RTNLGRP_IPV4_IFADDR as i32),
        ("[::]:0", [old.ipv6(), ROAMED.ipv6(), peer.ipv6()].map(Into::into), RTNLGRP_IPV6_IFADDR as i32),
    ];
    let sockets = families.map(|(any, [old, _, peer], group)| {
        let sockets = [any, any, &SocketAddr::new(old, 0).to_string()].map(|name| machine.bound(name));
        machine.with_name(Sysno::connect, sockets[1], (peer, 9000).into()).unwrap();
        (sockets, watch(machine, group))
    });
    let (member, group) = (machine.bound("0.0.0.0:0"), [224, 0, 0, 251]);
    machine.set_option(member, (SOL_IP, IP_ADD_MEMBERSHIP), [group, old.ip.octets()]).unwrap();
    let of_routes = watch(machine, RTNLGRP_IPV4_ROUTE as i32);
    roam(machine);
    let renewal = [(IP_DROP_MEMBERSHIP, peer), (IP_DROP_MEMBERSHIP, old), (IP_ADD_MEMBERSHIP, ROAMED)];
    for (name, host) in renewal {
        seen.push(format!("{:?}", machine.set_option(member, (SOL_IP, name), [group, host.ip.octets()])));
    }
    // The second byte after the header is the length of the route's prefix.
    let routes = std::iter::from_fn(|| machine.read(of_routes, 1000).ok());
    let of_default =
        routes.filter(|bytes| bytes[17] == 0).map(|bytes| u16::from_ne_bytes([bytes[4], bytes[5]]));
    // Linux tells that it has gone only if it named a source, and older releases never do. So no node may count on that.
    let of_default = Vec::from_iter(of_default);
    let is_told = matches!(machine, Machine::Real) && of_default.first() == Some(&RTM_DELROUTE);
    assert_eq!(of_default[usize::from(is_told)..], [RTM_NEWROUTE]);
    for ((any, [old, new, peer], _), (sockets, watcher)) in families.into_iter().zip(sockets) {
        let peer = SocketAddr::new(peer, 9000);
        for socket in sockets.into_iter().chain([machine.bound(any)]) {
            let named = machine.send_to(socket, b"x", peer);
            let plain = call!(machine, write, socket, b"x".as_ptr(), 1);
            let connected = machine.with_name(Sysno::connect, socket, peer);
            let name = machine.name(Sysno::getsockname, socket).unwrap().unwrap().ip();
            seen.push(format!("{named:?} {plain:?} {connected:?} {name}"));
        }
        for own in [old, new] {
            let socket = machine.udp(if own.is_ipv4() { AF_INET } else { AF_INET6 });
            seen.push(format!("{own}: {:?}", machine.with_name(Sysno::bind, socket, (own, 0).into())));
        }
        seen.push(format!("{:?}", notices(machine, watcher)));
    }
    seen
}

#[test]
fn sockets_answer_as_on_linux_once_their_address_has_gone() {
    isolated(|| {
        let [host, ..] = Namespace::make_all();
        host.enter();
        let real = observe(&mut Machine::Real, |_| host.roam(HOSTS[0], ROAMED));
        let ipv6 = Ipv6Addresses { routable: ROAMED.ipv6(), link_local: HOSTS[0].link_local() };
        let model =
            observe(&mut HOSTS[0].model(), |it| it.kernel().roam((ROAMED.ip, 9000).into(), 8, Some(ipv6)));
        assert_eq!(model, real);
    });
}

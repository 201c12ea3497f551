//! Each node's address, and which node an address leads to. Nothing else in the world resolves addresses.
//!
//! Most addresses [tell](Origin) whom they were made for, and need no table. One of IPv6 is looked up by the IPv4
//! address that it goes with, which a node has here even if it cannot use it.

use seedbed_format::NodeId;
use seedbed_format::log::Datagram;
use seedbed_format::schedule::Forgery;
use seedbed_machine::address;
use seedbed_machine::place::{self, Origin};
use seedbed_machine::place::{Families, Ipv6Addresses, Place};
use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, SocketAddrV4};

/// Where a node is.
#[derive(Clone, Copy)]
struct Site {
    place: Place,
    /// How many nodes were declared at that place before it, if the place counts them.
    member: u8,
    moves: u32,
    address: SocketAddrV4,
    /// The length of its subnet's prefix.
    prefix: u8,
    /// The address that goes with `address`.
    ipv6: Ipv6Addr,
    families: Families,
    /// Whether it knows addresses in their IPv4-mapped IPv6 form.
    is_mapped: bool,
}

/// A port of a shared NAT, and the member whose new mapping has it.
#[derive(Clone, Copy)]
pub(crate) struct TakenPort {
    pub address: SocketAddr,
    pub is_tcp: bool,
    pub member: NodeId,
    pub local_port: u16,
}

#[derive(Default)]
pub(crate) struct Routes {
    /// The place of the nodes that have yet to be declared.
    place: Place,
    /// Whether the scenario or the run has named that.
    is_place_chosen: bool,
    families: Families,
    sites: Vec<Site>,
    /// The nodes of each subnet and home, in order.
    members: BTreeMap<Place, Vec<NodeId>>,
    /// The addresses that the scenario has chosen for nodes that have yet to be declared.
    chosen: BTreeMap<NodeId, SocketAddrV4>,
    /// The nodes, declared or not, whose latest chosen address is one of IPv6.
    only_v6: BTreeSet<NodeId>,
    /// The IPv4 address that each chosen one of IPv6 goes with, and the reverse.
    ipv4_by_chosen: BTreeMap<Ipv6Addr, Ipv4Addr>,
    chosen_by_ipv4: BTreeMap<Ipv4Addr, Ipv6Addr>,
    /// The addresses that the scenario has been told such nodes will have.
    promised: RefCell<BTreeMap<NodeId, SocketAddrV4>>,
    /// Those answers as they were given, in either family.
    told: RefCell<BTreeMap<NodeId, BTreeSet<SocketAddr>>>,
    /// For such nodes, the address at [`Place::Loopback`] that has been used in vain.
    sought_on_loopback: BTreeMap<NodeId, SocketAddr>,
    /// Whom each address was made for, if it does not tell that itself.
    given: BTreeMap<Ipv4Addr, NodeId>,
    /// For each address that has changed hands, the last node to have it.
    reused: BTreeMap<Ipv4Addr, NodeId>,
    /// For each home, public port of its NAT and whether that is of TCP, the last node to send through that.
    forwarded: BTreeMap<(u8, u16, bool), NodeId>,
    /// For each node and port of UDP whose latest datagram has left through a NAT, the source that it got.
    public_sources: BTreeMap<(NodeId, u16), SocketAddr>,
    pub services: super::services::Services,
    name_server: Option<NodeId>,
    /// A port of a shared NAT that has just got a new mapping, until the world has dealt with that.
    pub taken_port: Option<TakenPort>,
}

/// Giving out addresses.
impl Routes {
    pub fn place(&self) -> Place {
        self.place
    }

    pub fn set_place(&mut self, place: Place) {
        (self.place, self.is_place_chosen) = (place, true);
    }

    pub fn set_families(&mut self, families: Families) {
        self.families = families;
    }

    /// Has the next node declared where every other can reach it. Returns what [`restore`](Self::restore) takes.
    pub fn make_way_for_name_server(&mut self) -> (Place, Families) {
        self.name_server = Some(NodeId(self.sites.len() as u32));
        let usual = (self.place, std::mem::take(&mut self.families));
        self.place = if self.place == Place::Loopback { Place::Loopback } else { Place::Internet };
        usual
    }

    /// Undoes that, once the name server has been declared.
    pub fn restore(&mut self, usual: (Place, Families)) {
        (self.place, self.families) = usual;
    }

    /// Changes the place, unless it has been named, or the scenario has been told an address that follows from it.
    pub fn set_default_place(&mut self, place: Place) {
        if !self.is_place_chosen && self.promised.get_mut().is_empty() {
            self.place = place;
        }
    }

    /// The site of a node that has yet to be declared, if all before it are declared at the present place.
    fn future_site(&self, node: NodeId) -> Site {
        let member = self.members.get(&self.place).map_or(0, Vec::len) + (node.index() - self.sites.len());
        let (place, member) = (self.place, member as u8);
        let (moves, mut address) = match self.chosen.get(&node) {
            Some(&address) => (0, address),
            None => self
                .unused_address(node, place, member, 0)
                .expect("the scenario has chosen every address of a node for others"),
        };
        if self.name_server == Some(node) {
            address.set_port(53);
        }
        let (prefix, families) = (place.prefix(*address.ip()), self.families(node));
        Site {
            place,
            member,
            moves,
            address,
            prefix,
            ipv6: self.ipv6_for(*address.ip()),
            families,
            is_mapped: false,
        }
    }

    /// The node's first address from so many moves on that the scenario has not chosen for another, with its moves.
    fn unused_address(
        &self,
        node: NodeId,
        place: Place,
        member: u8,
        moves: u32,
    ) -> Option<(u32, SocketAddrV4)> {
        let mut addresses =
            (moves..=place.moves_max()).map(|moves| (moves, place.address(node, member, moves)));
        let is_foretold =
            |ip| self.promised.borrow().iter().any(|(&other, it)| other != node && *it.ip() == ip);
        addresses.find(|&(moves, address)| {
            self.given.get(address.ip()).is_none_or(|&owner| owner == node)
                && (moves == 0 || !is_foretold(*address.ip()))
        })
    }

    /// Why the node with the next number cannot be declared, if it cannot.
    pub fn objection_to_next(&self) -> Option<String> {
        let (node, place) = (NodeId(self.sites.len() as u32), self.place);
        let Site { address, ipv6, families, .. } = self.future_site(node);
        let own = [SocketAddr::from(address), (ipv6, address.port()).into()];
        let own = Vec::from_iter(own.into_iter().filter(|own| families.include(own.ip())));
        let members = self.members.get(&place).map_or(0, Vec::len) as u32;
        if let Some(room) = place.room().filter(|&room| members >= room) {
            Some(if room == 0 {
                format!("there is no {place}; homes are numbered from 0 to 15")
            } else {
                format!("{place} has room for {room} nodes")
            })
        } else if self
            .sites
            .first()
            .is_some_and(|first| (first.place == Place::Loopback) != (place == Place::Loopback))
        {
            Some(format!(
                "a run has all its nodes at {} or none, since no other node could reach them. A failure that was \
 stored before there were places has that as its default, and must be found again",
                Place::Loopback
            ))
        } else if (place, self.families) == (Place::Loopback, Families::V6) {
            Some(format!("{place} has no IPv6"))
        } else if let Some(&sought) = self.sought_on_loopback.get(&node).filter(|_| !self.is_place_chosen) {
            Some(not_on_loopback(node, sought))
        } else if let Some(promised) =
            self.told.borrow().get(&node).into_iter().flatten().find(|told| !own.contains(told))
        {
            let address = own.iter().find(|own| own.is_ipv4() == promised.is_ipv4()).unwrap_or(&own[0]);
            Some(format!(
                "`view().address` said that it would be at {promised}, but it is at {address}; \
                 set its place or its address before asking"
            ))
        } else {
            self.chosen.get(&node).and_then(|_| objection_at(place, *address.ip()))
        }
    }

    /// Why a run cannot go on after a use of this address, which no node has, if it cannot.
    ///
    /// A scenario that names no place may count on [`Place::Loopback`], which was once the only one. Its nodes would
    /// never meet, and so pass every check that forbids something.
    pub fn objection_to_stray(&mut self, to: SocketAddr) -> Option<String> {
        let origin =
            Origin::of(self.ipv4(to)?).filter(|_| !self.is_place_chosen && self.place != Place::Loopback);
        let Origin::Node { node, place: Place::Loopback, moves } = origin? else { return None };
        let site = self.sites.get(node.index());
        if site.is_none() && moves == 0 {
            self.sought_on_loopback.insert(node, to);
        }
        (moves <= site?.moves).then(|| not_on_loopback(node, to))
    }

    /// Gives the node with the next number its first address.
    pub fn add_node(&mut self) {
        let node = NodeId(self.sites.len() as u32);
        let site = self.future_site(node);
        self.sites.push(site);
        if site.place.room().is_some() {
            self.members.entry(site.place).or_default().push(node);
        }
        self.chosen.remove(&node);
        self.promised.get_mut().remove(&node);
        self.told.get_mut().remove(&node);
        self.give(node, site.address);
    }

    /// Gives a node this address, now or when it is declared.
    ///
    /// # Errors
    /// Why it cannot have it.
    pub fn choose(&mut self, node: NodeId, address: SocketAddr) -> Result<(), String> {
        let ip = match address.ip().to_canonical() {
            IpAddr::V4(ip) => ip,
            IpAddr::V6(ip) => return self.choose_v6(node, ip, address.port()),
        };
        let holder = self.sites.iter().map(|site| &site.address).zip((0..).map(NodeId));
        let mut holder = holder.chain(self.chosen.iter().map(|(&node, address)| (address, node)));
        if matches!(ip.octets(), [0 | 127 | 224.., ..]) {
            return Err("it is not the address of one machine on a network".into());
        } else if address.port() == 0 {
            return Err("it needs a port".into());
        } else if place::is_of_a_nat(ip) {
            return Err("it is kept for a NAT".into());
        } else if let Some((_, other)) = holder.find(|&(held, other)| *held.ip() == ip && other != node) {
            return Err(format!("node {} has that IP address; to share one, use `Place::Home`", other.0));
        }
        let address = SocketAddrV4::new(ip, address.port());
        if let Some(site) = self.sites.get(node.index()) {
            objection_at(site.place, ip).map_or(Ok(()), Err)?;
            self.give(node, address);
        } else {
            self.chosen.insert(node, address);
        }
        if self.only_v6.remove(&node)
            && let Some(site) = self.sites.get_mut(node.index())
        {
            site.families = Families::Both;
        }
        self.reused.remove(&ip);
        self.given.insert(ip, node);
        Ok(())
    }

    /// The same for IPv6. The address goes with one of IPv4, which the node cannot use.
    fn choose_v6(&mut self, node: NodeId, ip: Ipv6Addr, port: u16) -> Result<(), String> {
        let address = SocketAddr::from((ip, port));
        let has_it = |&other: &NodeId| other != node && self.address_v6(other).ip() == ip;
        if ip.to_bits() >> 64 == 0 || ip.is_multicast() || ip.is_unicast_link_local() {
            return Err("it is not the address of one machine on a network".into());
        } else if let Some(ipv4) = place::ipv4_of(ip.into()) {
            return Err(format!("it goes with {ipv4}, so choose that"));
        } else if let Some(other) = self.owner(address).or_else(|| self.made_for(address)).filter(has_it) {
            return Err(format!("node {} has that IP address", other.0));
        }
        // A move could take a subnet's member from its neighbours.
        if self.sites.get(node.index()).is_some_and(|site| !matches!(site.place, Place::Subnet(_)))
            && !self.relocate(node)
        {
            return Err("the node has moved so often that it has had every address".into());
        }
        let site = self.sites.get(node.index()).copied().unwrap_or_else(|| self.future_site(node));
        self.ipv4_by_chosen.insert(ip, *site.address.ip());
        self.chosen_by_ipv4.insert(*site.address.ip(), ip);
        self.choose(node, (*site.address.ip(), port).into())?;
        if let Some(site) = self.sites.get_mut(node.index()) {
            (site.families, site.is_mapped) = (Families::V6, false);
        }
        self.only_v6.insert(node);
        Ok(())
    }

    /// Gives the node an address that it has never had, and says whether one was left.
    pub fn relocate(&mut self, node: NodeId) -> bool {
        let Site { place, member, moves, .. } = self.sites[node.index()];
        let Some((moves, address)) = self.unused_address(node, place, member, moves + 1) else {
            return false;
        };
        self.sites[node.index()].moves = moves;
        self.give(node, address);
        true
    }

    /// Gives a declared node an address that was made for it.
    fn give(&mut self, node: NodeId, address: SocketAddrV4) {
        let prefix = self.sites[node.index()].place.prefix(*address.ip());
        if self.made_for(address.into()) != Some(node) || Origin::of(*address.ip()).is_none() {
            self.given.insert(*address.ip(), node);
        }
        self.assign(node, address, prefix);
    }

    fn assign(&mut self, node: NodeId, address: SocketAddrV4, prefix: u8) {
        if self.owner(address.into()) != Some(node) {
            self.reused.insert(*address.ip(), node);
        }
        let (ipv6, site) = (self.ipv6_for(*address.ip()), &mut self.sites[node.index()]);
        (site.address, site.prefix, site.ipv6) = (address, prefix, ipv6);
    }

    /// Whether each of two declared nodes could be reached at the other's address.
    pub fn can_swap(&self, one: NodeId, other: NodeId) -> bool {
        self.home(one) == self.home(other)
    }

    /// Gives each of two nodes the other's address.
    pub fn swap(&mut self, one: NodeId, other: NodeId) {
        for (node, site) in [(one, self.sites[other.index()]), (other, self.sites[one.index()])] {
            self.assign(node, site.address, site.prefix);
        }
    }

    /// From now on the node knows addresses in their IPv4-mapped IPv6 form, if it has IPv4.
    pub fn map_address(&mut self, node: NodeId) {
        self.sites[node.index()].is_mapped = self.families(node) != Families::V6;
    }

    /// Notes how a datagram has left that its node sent from `local`.
    #[inline]
    pub fn note_source(&mut self, local: SocketAddr, &Datagram { from, to, source, .. }: &Datagram) {
        if source != local {
            self.public_sources.insert((from, local.port()), source);
        } else if !self.public_sources.is_empty()
            && source.is_ipv4()
            && to.is_some_and(|to| !self.are_inside(from, to))
        {
            self.public_sources.remove(&(from, local.port()));
        }
    }

    /// Notes that a node has got a mapping at this port of its NAT.
    pub fn note_mapping(&mut self, (member, local_port): (NodeId, u16), public_port: u16, is_tcp: bool) {
        let Some(home) = self.home(member) else { return };
        self.forwarded.insert((home, public_port, is_tcp), member);
        if self.shares_a_nat(member) {
            let address = (self.nat_address(member), public_port).into();
            self.taken_port = Some(TakenPort { address, is_tcp, member, local_port });
        }
    }
}

fn not_on_loopback(node: NodeId, sought: SocketAddr) -> String {
    format!(
        "a node has used the address {sought}, which leads to node {} only at {}, and that is no longer the default. \
         Use `sim.view().address(node)`, or else `sim.set_place(Place::Loopback)` or `--set default_place=loopback`. \
         If it was meant for no other node, name any other place",
        node.0,
        Place::Loopback
    )
}

/// Why a node at this place cannot have a chosen address, if it cannot.
fn objection_at(place: Place, ip: Ipv4Addr) -> Option<String> {
    let (prefix, last) = (place.prefix(ip), u32::MAX >> place.prefix(ip));
    if place == Place::Loopback {
        Some(format!("no address can be chosen at {place}"))
    } else {
        let is_kept = [0, last - 1, last].contains(&(ip.to_bits() & last));
        is_kept.then(|| {
            format!("in a /{prefix}, {ip} is the address of the subnet, its gateway or its broadcasts")
        })
    }
}

/// Finding nodes.
impl Routes {
    /// The IPv4 address that this one is, or goes with.
    #[inline]
    fn ipv4(&self, address: SocketAddr) -> Option<Ipv4Addr> {
        match address.ip().to_canonical() {
            IpAddr::V4(ip) => Some(ip),
            IpAddr::V6(ip) => self.ipv4_for(ip),
        }
    }

    fn ipv4_for(&self, ip: Ipv6Addr) -> Option<Ipv4Addr> {
        let ipv4 = self.ipv4_by_chosen.get(&ip).copied().or_else(|| place::ipv4_of(ip.into()));
        ipv4.filter(|&ipv4| ip.is_unicast_link_local() || self.ipv6_for(ipv4) == ip)
    }

    fn ipv6_for(&self, ip: Ipv4Addr) -> Ipv6Addr {
        self.chosen_by_ipv4.get(&ip).copied().unwrap_or_else(|| place::ipv6_for(ip))
    }

    fn ipv6(&self, address: SocketAddrV4) -> SocketAddr {
        (self.ipv6_for(*address.ip()), address.port()).into()
    }

    /// What a declared node's machine knows of its addresses of IPv6, if it has any.
    #[inline]
    pub fn ipv6_addresses(&self, node: NodeId) -> Option<Ipv6Addresses> {
        let Site { address, ipv6, families, .. } = &self.sites[node.index()];
        (*families != Families::V4)
            .then(|| Ipv6Addresses { routable: *ipv6, link_local: place::link_local_for(*address.ip()) })
    }

    /// Whether any node that the forgery names has been declared.
    pub fn can_forge(&self, forgery: Forgery) -> bool {
        forgery.node().is_none_or(|node| node.index() < self.sites.len())
    }

    /// Where `viewer` finds the service of a declared node that `owner` has at `address`.
    pub fn same_service(
        &self,
        node: NodeId,
        (owner, address): (Option<NodeId>, SocketAddr),
        viewer: Option<NodeId>,
    ) -> SocketAddr {
        let mut found = self.address_like(node, address);
        let port = match self.is_of_a_nat(address) {
            true => self
                .public_sources
                .iter()
                .find(|(_, public)| **public == address::unmapped(address))
                .map(|(local, _)| local.1),
            false => Some(address.port()),
        };
        let owner = owner
            .filter(|&owner| Some(owner) != self.name_server)
            .and_then(|owner| Some((owner, self.sites.get(owner.index())?.address.port())));
        if let Some(port) = port {
            found.set_port(
                owner.map_or(port, |owner| self.services.counterpart(port, owner, (node, found.port()))),
            );
        }
        let is_outside = found.is_ipv4() && viewer.is_none_or(|viewer| !self.are_inside(node, viewer));
        self.public_sources.get(&(node, found.port())).copied().filter(|_| is_outside).unwrap_or(found)
    }

    /// Where the node is, or will be when it boots, in the form in which it knows that. It need not have been declared.
    #[inline]
    pub fn address(&self, node: NodeId) -> SocketAddr {
        match self.sites.get(node.index()) {
            Some(site) if site.is_mapped => address::mapped(site.address.into()),
            Some(site) if site.families != Families::V6 => site.address.into(),
            _ if self.families(node) == Families::V6 => self.address_v6(node),
            _ => self.promise(node, SocketAddr::from),
        }
    }

    /// The IPv6 address that a node has, unless it lacks that family. It need not have been declared.
    pub fn address_v6(&self, node: NodeId) -> SocketAddr {
        match self.sites.get(node.index()) {
            Some(site) => self.ipv6(site.address),
            None => self.promise(node, |address| self.ipv6(address)),
        }
    }

    /// A declared node's address of the family that `other` has. It is not mapped.
    pub fn address_like(&self, node: NodeId, other: SocketAddr) -> SocketAddr {
        let address = self.sites[node.index()].address;
        if other.ip().to_canonical().is_ipv4() { address.into() } else { self.ipv6(address) }
    }

    /// The families that a node has, or would have if it were declared now.
    #[inline]
    pub fn families(&self, node: NodeId) -> Families {
        match self.sites.get(node.index()) {
            Some(site) => site.families,
            None if self.place == Place::Loopback => Families::V4,
            None if self.only_v6.contains(&node) => Families::V6,
            None => self.families,
        }
    }

    /// Foretells a node's address, in the form that `told` makes of that of IPv4.
    #[cold]
    fn promise(&self, node: NodeId, told: impl Fn(SocketAddrV4) -> SocketAddr) -> SocketAddr {
        let earlier = self.promised.borrow().get(&node).copied();
        let address = earlier.unwrap_or_else(|| self.future_site(node).address);
        self.promised.borrow_mut().insert(node, address);
        let binding = Some(told(address)).filter(|told| self.families(node).include(told.ip()));
        self.told.borrow_mut().entry(node).or_default().insert(binding.unwrap_or(address.into()));
        told(address)
    }

    /// Whether the scenario has chosen an address for a node that has yet to be declared.
    pub fn has_chosen(&self, node: NodeId) -> bool {
        self.chosen.contains_key(&node)
    }

    /// The length of the prefix of a declared node's subnet.
    #[inline]
    pub fn prefix(&self, node: NodeId) -> u8 {
        self.sites[node.index()].prefix
    }

    /// The number of a declared node's home, if it is in one.
    #[inline]
    pub fn home(&self, node: NodeId) -> Option<u8> {
        self.sites.get(node.index())?.place.home()
    }

    /// Whether other nodes are behind this node's NAT too.
    pub fn shares_a_nat(&self, node: NodeId) -> bool {
        self.home(node).is_some_and(|home| self.members[&Place::Home(home)].len() > 1)
    }

    /// The members of a home, if it has several and this is the address of its NAT.
    pub fn rivals_for(&self, address: SocketAddr) -> Option<&[NodeId]> {
        let IpAddr::V4(ip) = address.ip().to_canonical() else { return None };
        let Origin::HomeNat(home) = Origin::of(ip)? else { return None };
        let members = self.members.get(&Place::Home(home))?;
        (members.len() > 1).then_some(members)
    }

    /// Whether a datagram can pass between two nodes without leaving their home, or their one machine.
    pub fn are_inside(&self, one: NodeId, other: NodeId) -> bool {
        one == other || self.home(one).is_some_and(|home| self.home(other) == Some(home))
    }

    /// Whether an address that no declared node has lies in this node's home.
    pub fn is_in_home_of(&self, node: NodeId, address: SocketAddr) -> bool {
        self.home(node).is_some() && self.is_in_subnet_of(node, address)
    }

    /// Whether an address lies on a declared node's link.
    pub fn is_in_subnet_of(&self, node: NodeId, address: SocketAddr) -> bool {
        let Site { address: own, prefix, .. } = self.sites[node.index()];
        let is_in_subnet = |ip: Ipv4Addr| (ip.to_bits() ^ own.ip().to_bits()) >> (32 - prefix) == 0;
        self.ipv4(address).is_some_and(is_in_subnet)
    }

    /// Whether this is a multicast group, or a broadcast address of a declared node's link.
    pub fn is_group(&self, address: SocketAddr, node: NodeId) -> bool {
        let (Site { address: own, prefix, .. }, ip) = (self.sites[node.index()], address.ip().to_canonical());
        let broadcast = Ipv4Addr::from_bits(own.ip().to_bits() | u32::MAX >> prefix);
        ip.is_multicast() || ip == Ipv4Addr::BROADCAST || ip == broadcast
    }

    /// Whether two declared nodes are neighbours, so that multicast, broadcast and link-local addresses join them.
    pub fn share_a_link(&self, one: NodeId, other: NodeId) -> bool {
        let link = |node: NodeId| {
            let Site { place, address, prefix, .. } = self.sites[node.index()];
            (place.home(), prefix, address.ip().to_bits() >> (32 - prefix))
        };
        link(one) == link(other)
    }

    /// The address of a declared node's NAT.
    pub fn nat_address(&self, node: NodeId) -> IpAddr {
        self.sites[node.index()].place.nat_ip(node).into()
    }

    /// Whether this is the address of a NAT.
    #[inline]
    pub fn is_of_a_nat(&self, address: SocketAddr) -> bool {
        self.ipv4(address).is_some_and(place::is_of_a_nat)
    }

    /// The node that this address was made for, which may be one that is declared later. Ids derive from this, so that a
    /// swap of addresses does not change them. A port of a home's NAT is for its latest user, or else the first member.
    #[inline]
    pub fn made_for(&self, address: SocketAddr) -> Option<NodeId> {
        self.made_for_over(address, false)
    }

    /// The same for either protocol. A NAT's port that has had no user of that one is for its user of the other.
    #[inline]
    pub fn made_for_over(&self, address: SocketAddr, is_tcp: bool) -> Option<NodeId> {
        let ip = self.ipv4(address)?;
        if let Some(&node) = self.given.get(&ip) {
            return Some(node);
        }
        let place_of = |node: NodeId| self.sites.get(node.index()).map_or(self.place, |site| site.place);
        let told = Origin::of(ip).and_then(|origin| match origin {
            Origin::Node { node, place, .. } => (place_of(node) == place).then_some(node),
            Origin::OwnNat { node, is_on_loopback } => {
                let place = place_of(node);
                (place.home().is_none() && (place == Place::Loopback) == is_on_loopback).then_some(node)
            }
            Origin::HomeNat(home) => {
                let first = || self.members.get(&Place::Home(home))?.first();
                let user = |is_tcp| self.forwarded.get(&(home, address.port(), is_tcp));
                user(is_tcp).or_else(|| user(!is_tcp)).or_else(first).copied()
            }
        });
        told.or_else(|| {
            self.promised.borrow().iter().find(|(_, promised)| *promised.ip() == ip).map(|(&node, _)| node)
        })
    }

    /// The node that a datagram is for, which may be one that is declared later.
    #[inline]
    pub fn receiver(&self, datagram: &Datagram) -> Option<NodeId> {
        datagram.to.or_else(|| self.made_for_over(datagram.destination, datagram.tcp.is_some()))
    }

    /// The declared node that an address belongs to, whether or not the node is there now.
    #[inline]
    pub fn owner(&self, address: SocketAddr) -> Option<NodeId> {
        self.owner_over(address, false)
    }

    /// The same for either protocol.
    #[inline]
    pub fn owner_over(&self, address: SocketAddr, is_tcp: bool) -> Option<NodeId> {
        self.owner_given(address, self.made_for_over(address, is_tcp))
    }

    /// The same, for a caller that knows whom it was [made for](Self::made_for).
    #[inline]
    pub fn owner_given(&self, address: SocketAddr, made_for: Option<NodeId>) -> Option<NodeId> {
        let reused = self.reused.get(&self.ipv4(address)?).copied();
        reused.or(made_for.filter(|node| node.index() < self.sites.len()))
    }

    /// Whether a declared node has or had this address, or could be behind a NAT that has it.
    pub fn has_been_given(&self, address: SocketAddr) -> bool {
        let (Some(ip), Some(owner)) = (self.ipv4(address), self.owner(address)) else { return false };
        let is_for_a_later_move = matches!(Origin::of(ip), Some(Origin::Node { moves, .. }) if moves > self.sites[owner.index()].moves);
        self.families(owner).include(address.ip())
            && (!is_for_a_later_move || self.given.contains_key(&ip) || self.reused.contains_key(&ip))
    }

    /// Whether a datagram for an address of this `owner` reaches it if it arrives now, unless a NAT stops it.
    #[inline]
    pub fn leads_to(&self, address: SocketAddr, owner: NodeId) -> bool {
        let site = &self.sites[owner.index()];
        (self.ipv4(address) == Some(*site.address.ip()) || self.is_of_a_nat(address))
            && site.families.include(address.ip())
    }
}

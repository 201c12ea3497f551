//! IP addresses, and what can be said of one without knowing the network.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

/// An address of either version. One of IPv4 is kept in its mapped form, so the two forms are equal.
#[derive(Clone, Copy, PartialEq)]
pub(crate) struct Ip(u128);

impl Ip {
    pub const ANY_V4: Self = Self::v4(Ipv4Addr::UNSPECIFIED);
    pub const ANY_V6: Self = Self(0);
    pub const LOCALHOST_V4: Self = Self::v4(Ipv4Addr::LOCALHOST);
    pub const LOCALHOST_V6: Self = Self(1);
    /// What Linux gives a socket for IPv4 when it is bound to an address of IPv6. It shows if `IPV6_V6ONLY` is cleared later.
    pub const BESIDE_V6: Self = Self::v4(Ipv4Addr::new(127, 0, 0, 6));
    pub const ROUTER_V6: Self = Self(0xfe80 << 112 | 1);
    /// The broadcast address of whichever link a datagram leaves by.
    pub const BROADCAST: Self = Self::v4(Ipv4Addr::BROADCAST);

    pub const fn v4(address: Ipv4Addr) -> Self {
        Self(Ipv4Addr::UNSPECIFIED.to_ipv6_mapped().to_bits() | address.to_bits() as u128)
    }

    pub const fn v6(address: Ipv6Addr) -> Self {
        Self(address.to_bits())
    }

    pub fn wildcard(of_v6: bool) -> Self {
        if of_v6 { Self::ANY_V6 } else { Self::ANY_V4 }
    }

    pub fn is_v4(self) -> bool {
        self.0 >> 32 == Self::ANY_V4.0 >> 32
    }

    /// The address in IPv4's form. It must be of that version.
    pub fn to_v4(self) -> Ipv4Addr {
        Ipv4Addr::from_bits(self.0 as u32)
    }

    pub fn to_v6(self) -> Ipv6Addr {
        Ipv6Addr::from_bits(self.0)
    }

    /// The address in the form of its version.
    pub fn unmapped(self) -> IpAddr {
        self.to_v6().to_canonical()
    }

    pub fn is_wildcard(self) -> bool {
        self == Self::ANY_V4 || self == Self::ANY_V6
    }

    pub fn is_multicast(self) -> bool {
        if self.is_v4() { self.to_v4().is_multicast() } else { self.to_v6().is_multicast() }
    }

    /// Whether it is a group that every interface is in.
    pub fn is_all_hosts(self) -> bool {
        self == Self::v4(Ipv4Addr::new(224, 0, 0, 1))
            || self == Self(0xff02 << 112 | 1)
            || self == Self(0xff01 << 112 | 1)
    }

    /// How far a group of IPv6 reaches: 1 is its interface, and 2 its link.
    pub fn group_scope(self) -> Option<u8> {
        (self.0 >> 120 == 0xff).then_some((self.0 >> 112) as u8 & 0xf)
    }

    /// Whether it is of IPv6, and means something only together with an interface.
    pub fn needs_scope(self) -> bool {
        self.to_v6().is_unicast_link_local() || matches!(self.group_scope(), Some(1 | 2))
    }
}

impl From<IpAddr> for Ip {
    fn from(address: IpAddr) -> Self {
        match address {
            IpAddr::V4(address) => Self::v4(address),
            IpAddr::V6(address) => Self::v6(address),
        }
    }
}

/// An address that an interface has, and the length of its subnet's prefix.
#[derive(Clone, Copy)]
pub(crate) struct Subnet {
    pub own: Ip,
    pub prefix: u8,
}

impl Subnet {
    /// The bits in which the subnet's addresses differ.
    fn host_bits(self) -> u128 {
        (if self.own.is_v4() { u32::MAX.into() } else { u128::MAX }) >> self.prefix
    }

    pub fn contains(self, ip: Ip) -> bool {
        ip.0 | self.host_bits() == self.own.0 | self.host_bits()
    }

    pub fn first(self) -> Ip {
        Ip(self.own.0 & !self.host_bits())
    }

    /// Only IPv4 has this, and the two that follow.
    pub fn mask(self) -> Ip {
        Ip(Ip::BROADCAST.0 & !self.host_bits())
    }

    /// Its last address. A subnet of one or two addresses has none to spare.
    pub fn broadcast(self) -> Option<Ip> {
        (self.prefix < 31).then_some(Ip(self.own.0 | self.host_bits()))
    }

    /// Where a router would be: just below the broadcast address.
    pub fn router(self) -> Option<Ip> {
        self.broadcast().map(|broadcast| Ip(broadcast.0 - 1))
    }
}

//! Multicast's options: the groups that a socket has joined, and how it sends to groups.

use libc::*;
use syscalls::Errno;

use super::memberships::Multicast;
use super::options::{Given, Options};
use crate::calls::Outcome;
use crate::descriptors::Object;
use crate::kernel::Kernel;
use crate::network::{Device, Ip, Network};
use crate::state::object_id::ObjectId;

/// The default of `net.ipv4.igmp_max_memberships`.
const MEMBERSHIPS_MAX_V4: usize = 20;

impl Kernel {
    /// Whether an interface takes what is sent to a group. If so, that is offered to sockets that have not joined, too.
    pub(super) fn has_joined(&self, group: Ip, device: Device) -> bool {
        let is_member = |object: &Object| matches!(object, Object::Inet(socket) if socket.multicast.has_joined(group, device));
        group.is_all_hosts() || self.descriptors.objects().any(|(_, object)| is_member(object))
    }
}

/// Whether a socket's multicasts reach its own machine too. Its family decides which option counts, whatever the group's.
pub(super) fn loops(options: &Options) -> bool {
    let (level, name) = if options.domain == AF_INET6 {
        (SOL_IPV6, IPV6_MULTICAST_LOOP)
    } else {
        (SOL_IP, IP_MULTICAST_LOOP)
    };
    options.changed(level, name) != Some(0)
}

/// Whether [`set`] handles this option of IPv4 or IPv6.
pub(super) fn has_option(level: i32, name: i32) -> bool {
    match level {
        SOL_IP => (IP_MULTICAST_IF..=IP_DROP_MEMBERSHIP).contains(&name),
        _ => (IPV6_MULTICAST_IF..=IPV6_DROP_MEMBERSHIP).contains(&name),
    }
}

pub(super) fn set(kernel: &mut Kernel, id: ObjectId, given: &Given<'_>) -> Outcome<()> {
    let (network, &Given { level, name, .. }) = (kernel.network, given);
    let socket = kernel.inet_mut(id);
    let (multicast, is_tcp) = (&mut socket.multicast, socket.options.is_tcp());
    match (level, name) {
        (SOL_IP, IP_MULTICAST_IF | IP_MULTICAST_TTL) if is_tcp => Err(Errno::EINVAL),
        (SOL_IPV6, IPV6_MULTICAST_IF | IPV6_MULTICAST_HOPS) if is_tcp => Err(Errno::ENOPROTOOPT),
        (SOL_IP, IP_ADD_MEMBERSHIP | IP_DROP_MEMBERSHIP) if is_tcp => Err(Errno::EPROTO),
        (SOL_IP, IP_MULTICAST_IF) => multicast.choose_interface(&network, socket.device, given),
        (SOL_IP, IP_ADD_MEMBERSHIP | IP_DROP_MEMBERSHIP) => {
            let Request { group, address, index } = Request::read(given)?;
            let device = match (index, address) {
                (0, Ip::ANY_V4) => network.ethernet.map(|_| Device::Ethernet),
                (0, _) => network.device_of(address),
                _ => Device::with_index(index),
            };
            if name == IP_ADD_MEMBERSHIP {
                multicast.join(group, device, address)
            } else {
                // The address by which it joined may have gone.
                multicast.leave(
                    group,
                    device.or_else(|| multicast.device_joined_by(group, address).filter(|_| index == 0)),
                )
            }
        }
        (SOL_IPV6, IPV6_ADD_MEMBERSHIP | IPV6_DROP_MEMBERSHIP) => {
            let request = given.get::<[i32; 5]>()?;
            let [group @ .., index] = request;
            let group = Ip::v6(bytemuck::cast::<_, [u8; 16]>(group).into());
            let device = if index == 0 { Some(Device::Ethernet) } else { Device::with_index(index) };
            match name {
                _ if is_tcp => Err(Errno::EPROTO),
                _ if !group.to_v6().is_multicast() => Err(Errno::EINVAL),
                IPV6_ADD_MEMBERSHIP if index == 0 && multicast.device_for(group).is_some() => {
                    Err(Errno::EADDRINUSE)
                }
                IPV6_ADD_MEMBERSHIP => multicast.join(group, device, Ip::ANY_V6),
                _ => multicast.leave(group, if index == 0 { multicast.device_for(group) } else { device }),
            }
        }
        (SOL_IPV6, IPV6_MULTICAST_IF)
            if given.integer()? != 0 && Device::with_index(given.integer()?).is_none() =>
        {
            Err(Errno::ENODEV)
        }
        (SOL_IPV6, IPV6_MULTICAST_IF)
            if socket.device.is_some_and(|own| ![Ok(0), Ok(own.index())].contains(&given.integer())) =>
        {
            Err(Errno::EINVAL)
        }
        _ => return socket.options.store(level, name, given.integer()?),
    }
    .map_err(Into::into)
}

/// `struct ip_mreqn`. It can also be given without the index.
struct Request {
    group: Ip,
    address: Ip,
    index: i32,
}

impl Request {
    fn read(given: &Given<'_>) -> Result<Self, Errno> {
        let [group, address] = given.get::<[[u8; 4]; 2]>()?.map(|octets| Ip::v4(octets.into()));
        let index = if given.length < size_of::<ip_mreqn>() { 0 } else { given.get::<[i32; 3]>()?[2] };
        Ok(Self { group, address, index })
    }
}

impl Multicast {
    pub fn has_joined(&self, group: Ip, device: Device) -> bool {
        self.memberships.iter().any(|joined| (joined.0, joined.1) == (group, device))
    }

    /// A socket that is `tied` to an interface can choose no other.
    fn choose_interface(
        &mut self,
        network: &Network,
        tied: Option<Device>,
        given: &Given<'_>,
    ) -> Result<(), Errno> {
        let (address, index) = match given.length < size_of::<ip_mreq>() {
            true => (Ip::v4(given.get::<[u8; 4]>()?.into()), 0),
            false => Request::read(given).map(|request| (request.address, request.index))?,
        };
        let device = match (index, address) {
            (0, Ip::ANY_V4) => None,
            (0, _) => Some(network.device_of(address).ok_or(Errno::EADDRNOTAVAIL)?),
            _ => Some(Device::with_index(index).ok_or(Errno::EADDRNOTAVAIL)?),
        };
        if device.is_some() && tied.is_some() && device != tied {
            return Err(Errno::EINVAL);
        }
        (self.device, self.source) = (device, address.to_v4());
        Ok(())
    }

    /// The interface on which it has joined a group most recently.
    fn device_for(&self, group: Ip) -> Option<Device> {
        self.memberships.iter().rfind(|joined| joined.0 == group).map(|joined| joined.1)
    }

    fn device_joined_by(&self, group: Ip, address: Ip) -> Option<Device> {
        self.memberships.iter().find(|joined| (joined.0, joined.2) == (group, address)).map(|joined| joined.1)
    }

    fn join(&mut self, group: Ip, device: Option<Device>, address: Ip) -> Result<(), Errno> {
        if !group.is_multicast() {
            return Err(Errno::EINVAL);
        }
        let device = device.ok_or(Errno::ENODEV)?;
        if self.has_joined(group, device) {
            return Err(Errno::EADDRINUSE);
        }
        if group.is_v4() && self.memberships.iter().filter(|it| it.0.is_v4()).count() == MEMBERSHIPS_MAX_V4 {
            return Err(Errno::ENOBUFS);
        }
        self.memberships.push((group, device, address));
        Ok(())
    }

    fn leave(&mut self, group: Ip, device: Option<Device>) -> Result<(), Errno> {
        let place = self.memberships.iter().position(|joined| (joined.0, Some(joined.1)) == (group, device));
        self.memberships.remove(place.ok_or(Errno::EADDRNOTAVAIL)?);
        Ok(())
    }
}

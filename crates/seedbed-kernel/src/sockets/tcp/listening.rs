//! Listening for connections, and accepting them.

use syscalls::Errno;

use crate::calls::{Call, Outcome, refuse};
use crate::descriptors::Object;
use crate::kernel::Kernel;
use crate::network::Device;
use crate::sockets::address::{Endpoint, Name, Protocol};
use crate::sockets::inet_socket::{Career, InetSocket};
use crate::state::object_id::ObjectId;

/// The default of `net.core.somaxconn`.
const BACKLOG_MAX: u32 = 4096;

pub(crate) fn listen(kernel: &mut Kernel, id: ObjectId, backlog: i32) -> Outcome<()> {
    if !matches!(kernel.inet(id).career, Career::Unused | Career::Listener) {
        return Err(Errno::EINVAL.into());
    }
    if kernel.inet(id).missing_device.is_some() || kernel.inet(id).device == Some(Device::Loopback) {
        return Err(refuse(
            "listened on a socket that a failed call's IPv6 scope has tied to another interface, which is not simulated",
            "",
        ));
    }
    kernel.bind_if_unbound(id)?;
    let socket = kernel.inet(id);
    if !socket.options.listening {
        kernel.claim(id, socket.local.port, true)?;
    }
    let socket = kernel.inet_mut(id);
    (socket.career, socket.options.listening) = (Career::Listener, true);
    socket.backlog = BACKLOG_MAX.min(backlog.cast_unsigned()) as u16;
    kernel.configure_stream(id);
    Ok(())
}

/// Gives a new socket with these flags the connection that has waited longest, if any has.
pub(crate) fn accept(
    kernel: &mut Kernel,
    call: &mut Call<'_>,
    id: ObjectId,
    flags: i32,
) -> Outcome<Option<u64>> {
    let Some((connection, ends)) = kernel.stack().next_to_accept(id.into()) else { return Ok(None) };
    let (listener, local, peer) =
        (kernel.inet(id), Endpoint::from(&ends.local), Endpoint::from(&ends.remote));
    let name = Name::of(peer, listener.is_v6);
    let mut socket = InetSocket {
        local,
        asked: Endpoint { port: 0, ..listener.asked },
        keeps_address: listener.keeps_address,
        peer: Some(peer),
        device: listener.device.or(peer.ip.needs_scope().then_some(Device::Ethernet)),
        options: listener.options.clone(),
        path_mtu: kernel.network.route(local.ip, peer.ip, None).ok().map(|it| kernel.network.mtu(&it) as i32),
        reading_shut: listener.reading_shut,
        writing_shut: listener.writing_shut,
        career: Career::Connected,
        connection: Some(connection),
        ..InetSocket::new(listener.options.domain, Protocol::Tcp)
    };
    socket.options.listening = false;
    let descriptor = kernel.descriptors.open(Object::Inet(socket), libc::O_RDWR | flags)?;
    let accepted = kernel.descriptors.id(descriptor)?;
    kernel.ports.insert(local.port, accepted);
    kernel.stack().accept(id.into(), accepted.into());
    kernel.update_stream_socket(accepted);
    kernel.catch_up_with_streams();

    let [_, at, room_at, ..] = call.arguments;
    if let Some(Err(errno)) = (at != 0).then(|| name.write(call.memory, at, room_at)) {
        kernel.close(descriptor)?;
        return Err(errno.into());
    }
    Ok(Some(descriptor))
}

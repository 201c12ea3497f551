//! TCP sockets. A listener hears nobody and every connection is refused, so none ever carries bytes. Each dial is
//! reported as [`Uncarried`], so that the simulator can tell whether Linux would have made the connection.

use libc::{EPOLLERR, EPOLLHUP, EPOLLIN, EPOLLOUT};
use seedbed_sim::Uncarried;
use syscalls::Errno;

use super::address::{Endpoint, Name};
use super::udp::Traffic;
use crate::Kernel;
use crate::descriptors::ObjectId;

pub(super) fn listen(kernel: &mut Kernel, id: ObjectId) -> Result<(), Errno> {
    kernel.bind_if_unbound(id)?;
    kernel.inet_mut(id).options.listening = true;
    let is_taken = kernel.is_taken(id, kernel.inet(id).local.port);
    kernel.inet_mut(id).options.listening = !is_taken;
    if is_taken { Err(Errno::EADDRINUSE) } else { Ok(()) }
}

pub(super) fn connect(kernel: &mut Kernel, id: ObjectId, name: &Name) -> Result<(), Errno> {
    let socket = kernel.inet(id);
    if socket.options.listening {
        return Err(Errno::EISCONN);
    }
    let (bound, to) = (socket.local.ip, name.endpoint(socket.is_v6)?);
    let ip = kernel.route_or_report(bound, to, None, Uncarried::Dial)?.destination;
    if kernel.network.is_group(ip) {
        return Err(Errno::ENETUNREACH);
    }
    let to = Endpoint { ip, ..to }.unmapped();
    let dial = match kernel.network.is_local(ip) {
        true => Uncarried::LocalDial { to, has_listener: kernel.would_receive(Uncarried::Dial(to)) },
        false => Uncarried::Dial(to),
    };
    kernel.traffic.push_back(Traffic::Uncarried(dial));
    // A second `connect` is one way to learn how the first one ended.
    if kernel.inet_mut(id).error.take().is_some() || kernel.may_wait(id, 0) {
        return Err(Errno::ECONNREFUSED);
    }
    let socket = kernel.inet_mut(id);
    (socket.error, socket.reading_shut) = (Some(Errno::ECONNREFUSED), true);
    kernel.notify(id, EPOLLIN | EPOLLOUT | EPOLLERR | EPOLLHUP);
    Err(Errno::EINPROGRESS)
}

/// Shutting a listener's reading side ends its listening, which servers use to wake a thread in `accept`.
pub(super) fn shutdown(kernel: &mut Kernel, id: ObjectId, reading: bool) -> Result<(), Errno> {
    let options = &mut kernel.inet_mut(id).options;
    if !options.listening {
        return Err(Errno::ENOTCONN);
    }
    options.listening = !reading;
    kernel.notify(id, EPOLLHUP);
    Ok(())
}

/// Why a send fails.
pub(super) fn send_error(kernel: &mut Kernel, id: ObjectId) -> Errno {
    kernel.inet_mut(id).error.take().unwrap_or(Errno::EPIPE)
}

/// After a refused connection has been reported, a socket reads as if at its end.
pub(super) fn receive(kernel: &mut Kernel, id: ObjectId) -> Result<usize, Errno> {
    let socket = kernel.inet_mut(id);
    match socket.error.take() {
        Some(error) => Err(error),
        None if socket.reading_shut => Ok(0),
        None => Err(Errno::ENOTCONN),
    }
}

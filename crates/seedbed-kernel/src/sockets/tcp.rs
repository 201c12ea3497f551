//! TCP sockets. A listener hears nobody and every connection is refused, so none ever carries bytes. Each dial is
//! reported as [`Uncarried`], so that the simulator can tell whether Linux would have made the connection.

use libc::{EPOLLERR, EPOLLHUP, EPOLLIN, EPOLLOUT};
use seedbed_sim::Uncarried;
use syscalls::Errno;

use super::address::{Endpoint, Name};
use super::datagram::Traffic;
use super::inet::Career;
use crate::Kernel;
use crate::descriptors::ObjectId;
use crate::network::Route;

pub(super) fn listen(kernel: &mut Kernel, id: ObjectId) -> Result<(), Errno> {
    if !matches!(kernel.inet(id).career, Career::Unused | Career::Listener) {
        return Err(Errno::EINVAL);
    }
    kernel.bind_if_unbound(id)?;
    let socket = kernel.inet(id);
    if !socket.options.listening && kernel.is_taken(id, socket.local.port) {
        return Err(Errno::EADDRINUSE);
    }
    let socket = kernel.inet_mut(id);
    (socket.career, socket.options.listening) = (Career::Listener, true);
    Ok(())
}

pub(super) fn connect(kernel: &mut Kernel, id: ObjectId, name: &Name) -> Result<(), Errno> {
    let socket = kernel.inet(id);
    match socket.career {
        _ if name.family() == libc::AF_UNSPEC => {
            reset(kernel, id);
            return Ok(());
        }
        _ if socket.options.listening => return Err(Errno::EISCONN),
        Career::Unused | Career::Dialler | Career::Listener => refuse_dial(kernel, id, name)?,
        Career::Refused => return Err(conclude(kernel, id)),
        Career::Abandoned => return Err(Errno::EINVAL),
    }
    Err(if kernel.may_wait(id, 0) { conclude(kernel, id) } else { Errno::EINPROGRESS })
}

/// Starts a dial and has it refused, unless it cannot start.
fn refuse_dial(kernel: &mut Kernel, id: ObjectId, name: &Name) -> Result<(), Errno> {
    let socket = kernel.inet(id);
    let to = name.endpoint(socket.is_v6)?;
    if socket.career == Career::Listener {
        return Err(Errno::EINVAL);
    }
    let to = socket.aim_at(to, &kernel.network)?;
    let bound = socket.bound_for(to.ip, &kernel.network);
    if to.ip.to_v6().is_multicast() {
        return Err(Errno::ENETUNREACH);
    }
    let Route { source, destination, .. } = kernel.route_or_report(id, bound, to, None)?;
    if kernel.network.is_group(destination) {
        return Err(Errno::ENETUNREACH);
    }
    kernel.bind_if_unbound(id)?;
    let socket = kernel.inet_mut(id);
    socket.local.ip = source;
    let (from, to) = (socket.local.unmapped(), Endpoint { ip: destination, ..to }.unmapped());
    (socket.career, socket.error) = (Career::Refused, Some(Errno::ECONNREFUSED));
    (socket.reading_shut, socket.writing_shut) = (true, true);
    // A socket that dials its own name is its own listener.
    let dial = match kernel.network.is_local(destination) {
        true => Uncarried::LocalDial { to, has_listener: from == to || kernel.listens_at((&to).into()) },
        false => Uncarried::Dial { to, from_port: from.port() },
    };
    kernel.traffic.push_back(Traffic::Uncarried(dial));
    kernel.release_chosen_port(id);
    kernel.notify(id, EPOLLIN | EPOLLOUT | EPOLLERR | EPOLLHUP);
    Ok(())
}

/// What `connect` says of a dial that has been refused.
fn conclude(kernel: &mut Kernel, id: ObjectId) -> Errno {
    let error = kernel.inet_mut(id).error.take();
    reset(kernel, id);
    error.unwrap_or(Errno::ECONNABORTED)
}

/// Ends the socket's listening or its dial, so that it can be used anew.
fn reset(kernel: &mut Kernel, id: ObjectId) {
    let socket = kernel.inet_mut(id);
    (socket.reading_shut, socket.writing_shut) = (false, false);
    if matches!(socket.career, Career::Refused | Career::Abandoned) {
        socket.career = Career::Dialler;
    }
    socket.forget_chosen_address();
    if std::mem::take(&mut socket.options.listening) {
        kernel.release_chosen_port(id);
    }
    kernel.notify(id, EPOLLERR);
}

/// Shutting a listener's reading side ends its listening, which servers use to wake a thread in `accept`. On any other
/// socket it takes effect, though it is an error.
pub(super) fn shutdown(kernel: &mut Kernel, id: ObjectId, reading: bool, writing: bool) -> Result<(), Errno> {
    let socket = kernel.inet_mut(id);
    let outcome = if socket.options.listening { Ok(()) } else { Err(Errno::ENOTCONN) };
    if outcome.is_err() {
        socket.reading_shut |= reading;
        socket.writing_shut |= writing;
        if socket.career == Career::Refused {
            socket.career = Career::Abandoned;
        }
    } else if reading {
        reset(kernel, id);
    }
    kernel.notify(id, EPOLLHUP);
    outcome
}

/// Why a send with these flags fails.
pub(super) fn send_error(kernel: &mut Kernel, id: ObjectId, flags: i32) -> Errno {
    kernel.inet_mut(id).error.take().unwrap_or_else(|| {
        if flags & libc::MSG_NOSIGNAL == 0 {
            kernel.raise(libc::SIGPIPE, Some(kernel.running_thread()));
        }
        Errno::EPIPE
    })
}

/// After a refused connection has been reported, a socket reads as if at its end.
pub(super) fn receive(kernel: &mut Kernel, id: ObjectId, flags: i32) -> Result<usize, Errno> {
    let socket = kernel.inet_mut(id);
    if flags & libc::MSG_ERRQUEUE != 0 {
        return Err(Errno::EAGAIN);
    }
    if socket.options.listening {
        return Err(Errno::ENOTCONN);
    }
    if flags & libc::MSG_OOB != 0 {
        return Err(Errno::EINVAL);
    }
    match socket.error.take() {
        Some(error) => Err(error),
        None if socket.reading_shut => Ok(0),
        None => Err(Errno::ENOTCONN),
    }
}

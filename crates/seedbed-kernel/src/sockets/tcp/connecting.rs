//! Dialling, and ending a connection without closing its socket.

use seedbed_format::schedule::SendError;
use seedbed_machine::streams::{Ends, Phase};
use syscalls::Errno;

use super::state::{EVERY_EVENT, has_ended, is_handshaking};
use crate::calls::{Call, Outcome, Stop, refuse};
use crate::kernel::Kernel;
use crate::network::{Device, Route};
use crate::sockets::address::{Endpoint, Name};
use crate::sockets::inet_socket::Career;
use crate::state::object_id::ObjectId;

pub(crate) fn connect(kernel: &mut Kernel, call: &mut Call<'_>, id: ObjectId, name: &Name) -> Outcome<()> {
    let career = kernel.inet(id).career;
    match career {
        _ if name.family() == libc::AF_UNSPEC => {
            disconnect(kernel, id);
            return Ok(());
        }
        // The call has waited, and is being repeated.
        _ if kernel.threads.progress().is_some() => {}
        _ if kernel.inet(id).options.listening => return Err(Errno::EISCONN.into()),
        Career::Connected => return Err(Errno::EISCONN.into()),
        Career::Abandoned => return Err(Errno::EINVAL.into()),
        Career::Dialling => {}
        Career::Unused | Career::Dialler | Career::Listener => {
            dial(kernel, call, id, name)?;
            *kernel.threads.progress() = Some(0);
        }
    }
    let socket = kernel.inet(id);
    match kernel.stream_status(socket).filter(|status| !has_ended(status)) {
        Some(status) if is_handshaking(&status) => {
            let timeout = socket.options.send_timeout;
            let is_own_dial = kernel.threads.progress().is_some();
            Err(match kernel.wait_for(id, 0, timeout) {
                Stop::Failed(_) if is_own_dial => Errno::EINPROGRESS.into(),
                Stop::Failed(_) => Errno::EALREADY.into(),
                stop => stop,
            })
        }
        // Within one machine the answer has come already, but Linux leaves it for the next call.
        _ if kernel.threads.progress().is_some() && !kernel.may_wait(id, 0) => Err(Errno::EINPROGRESS.into()),
        Some(_) => {
            kernel.inet_mut(id).career = Career::Connected;
            Ok(())
        }
        None => {
            let error = kernel.inet_mut(id).error.take();
            disconnect(kernel, id);
            Err(error.unwrap_or(Errno::ECONNABORTED).into())
        }
    }
}

fn dial(kernel: &mut Kernel, call: &mut Call<'_>, id: ObjectId, name: &Name) -> Outcome<()> {
    let socket = kernel.inet(id);
    let to = name.endpoint(socket.is_v6)?;
    if socket.career == Career::Listener {
        return Err(Errno::EINVAL.into());
    }
    let to = socket.aim_at(to, &kernel.network)?;
    let bound = socket.bound_for(to.ip, &kernel.network);
    if to.ip.to_v6().is_multicast() {
        return Err(Errno::ENETUNREACH.into());
    }
    let socket = kernel.inet_mut(id);
    socket.check_device(to.ip, name.scope_for(to.ip))?;
    socket.take_scope(name, to.ip, socket.device, Errno::ENETUNREACH)?;
    let device = socket.device;
    kernel.report_if_misplaced(to);
    let route @ Route { source, destination, .. } = kernel.route_or_report(bound, to, device)?;
    let (peer, is_internal) = (Endpoint { ip: destination, ..to }, kernel.network.is_local(destination));
    if device.is_some_and(|own| own == Device::Loopback || own != route.device) {
        return Err(refuse(
            "dialled on a socket that an IPv6 scope has tied to another interface, which is not simulated",
            "",
        ));
    }
    let send_error = call.host.port().and_then(|port| port.send_error());
    if kernel.network.is_group(destination) || !is_internal && send_error == Some(SendError::NoRoute) {
        return Err(Errno::ENETUNREACH.into());
    }
    let own = Endpoint { ip: source, ..kernel.inet(id).local };
    let from_port =
        |port| Ends { local: Endpoint { port, ..own }.unmapped(), remote: peer.unmapped(), is_internal };
    let ends = from_port(kernel.bind_for_dial(id, from_port).ok_or(Errno::EADDRNOTAVAIL)?);
    let socket = kernel.inet_mut(id);
    socket.local.ip = source;
    let (settings, first) = (socket.stream_settings(), socket.next_number.take());
    let connection = kernel.stack().dial(id.into(), ends, settings, first);
    let mtu = kernel.network.mtu(&route) as i32;
    let socket = kernel.inet_mut(id);
    if connection.is_none() {
        socket.forget_chosen_address();
        kernel.catch_up_with_streams();
        return Err(Errno::EADDRNOTAVAIL.into());
    }
    (socket.connection, socket.career, socket.error) = (connection, Career::Dialling, None);
    (socket.peer, socket.path_mtu) = (Some(peer), Some(mtu));
    kernel.catch_up_with_streams();
    Ok(())
}

/// Ends the socket's listening or its connection at once, so that it can be used anew.
fn disconnect(kernel: &mut Kernel, id: ObjectId) {
    let connection = kernel.inet_mut(id).connection.take();
    let next_number = connection.and_then(|connection| kernel.stack().number_after_dial(connection));
    let was_cut_short = connection.is_some_and(|connection| kernel.stack().abort(connection));
    let socket = kernel.inet_mut(id);
    (socket.reading_shut, socket.writing_shut, socket.path_mtu) = (false, false, None);
    socket.next_number = next_number.or(socket.next_number);
    socket.error = was_cut_short.then_some(Errno::ECONNRESET).or(socket.error);
    if matches!(socket.career, Career::Dialling | Career::Connected | Career::Abandoned) {
        socket.career = Career::Dialler;
    }
    socket.forget_chosen_address();
    let (had_peer, was_listening) =
        (socket.peer.take().is_some(), std::mem::take(&mut socket.options.listening));
    if was_listening {
        kernel.stack().stop_listening(id.into());
    }
    if had_peer || was_listening {
        kernel.release_chosen_port(id);
    }
    kernel.notify(id, libc::EPOLLERR);
    kernel.catch_up_with_streams();
}

/// Shutting a listener's reading side ends its listening, which servers use to wake a thread in `accept`. On a socket
/// without a connection it takes effect, though it is an error.
pub(crate) fn shutdown(kernel: &mut Kernel, id: ObjectId, reading: bool, writing: bool) -> Result<(), Errno> {
    let phase = kernel.stream_status(kernel.inet(id)).filter(|status| !has_ended(status)).map(|it| it.phase);
    let socket = kernel.inet_mut(id);
    if socket.career == Career::Dialling {
        socket.career = if phase == Some(Phase::Open) { Career::Connected } else { Career::Abandoned };
    }
    let outcome = if phase.is_some() || socket.options.listening { Ok(()) } else { Err(Errno::ENOTCONN) };
    if phase == Some(Phase::SynSent) || socket.options.listening && reading {
        disconnect(kernel, id);
    } else if !socket.options.listening {
        socket.reading_shut |= reading;
        socket.writing_shut |= writing;
        if let Some(connection) = socket.connection {
            kernel.stack().shut(connection, reading, writing);
        }
    }
    kernel.notify(id, EVERY_EVENT);
    kernel.catch_up_with_streams();
    outcome
}

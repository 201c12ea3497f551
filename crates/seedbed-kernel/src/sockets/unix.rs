//! The names of Unix sockets. No other process runs on a node's machine, so no name leads to one.

use syscalls::Errno;

use super::address::Name;
use crate::Kernel;
use crate::calls::{Host, Outcome, refuse};
use crate::channels::{Channel, UnixSocket};
use crate::descriptors::{Object, ObjectId};

/// The room for a path in a `sockaddr_un`.
const PATH_MAX: usize = 108;

/// The path in a `sockaddr_un`. One that starts with a zero byte is abstract, and any other ends at the first.
fn path(name: &Name) -> Result<&[u8], Errno> {
    match name.bytes().get(2..).filter(|_| name.family() == libc::AF_UNIX).ok_or(Errno::EINVAL)? {
        abstract_name @ [0, ..] => Ok(abstract_name),
        path => Ok(path.split(|&byte| byte == 0).next().unwrap_or_default()),
    }
}

fn socket(kernel: &mut Kernel, id: ObjectId) -> &mut UnixSocket {
    kernel.channel_mut(id).socket.as_mut().expect("it is a Unix socket")
}

fn is_bound(kernel: &Kernel, is_meant: impl Fn(&UnixSocket) -> bool) -> bool {
    let mut objects = kernel.descriptors.objects();
    objects.any(|(_, object)| matches!(object, Object::Channel(Channel { socket: Some(socket), .. }) if is_meant(socket)))
}

fn is_abstract(path: &[u8]) -> bool {
    matches!(path, [] | [0, ..])
}

pub(super) fn bind(kernel: &mut Kernel, host: &mut dyn Host, id: ObjectId, name: &Name) -> Outcome<()> {
    let path = path(name)?;
    if socket(kernel, id).path.is_some() {
        return Err(Errno::EINVAL.into());
    }
    if !is_abstract(path) {
        socket(kernel, id).file = Some(kernel.make_socket_file(host, path)?);
    } else if is_bound(kernel, |socket| socket.path.as_deref() == Some(path)) {
        return Err(Errno::EADDRINUSE.into());
    }
    socket(kernel, id).path = Some(path.into());
    Ok(())
}

pub(super) fn listen(kernel: &mut Kernel, id: ObjectId) -> Result<(), Errno> {
    let socket = socket(kernel, id);
    if socket.options.kind == libc::SOCK_DGRAM {
        return Err(Errno::EOPNOTSUPP);
    }
    socket.options.listening = socket.path.is_some();
    if socket.options.listening { Ok(()) } else { Err(Errno::EINVAL) }
}

/// What comes of connecting or sending to a name.
pub(super) fn reach(kernel: &mut Kernel, host: &mut dyn Host, name: &Name) -> Outcome {
    let path = path(name)?;
    let file = (!is_abstract(path)).then(|| kernel.find_socket_file(host, path)).transpose()?;
    if is_bound(kernel, |socket| {
        socket.file == file && (file.is_some() || socket.path.as_deref() == Some(path))
    }) {
        let action = "connected to a Unix socket of its own, which is not simulated";
        return Err(refuse(action, String::from_utf8_lossy(path)));
    }
    Err(Errno::ECONNREFUSED.into())
}

pub(super) fn name(kernel: &mut Kernel, id: ObjectId) -> Name {
    let mut path = socket(kernel, id).path.clone().unwrap_or_default();
    if path.first().is_some_and(|&byte| byte != 0) && path.len() < PATH_MAX {
        path.push(0);
    }
    Name::new(libc::AF_UNIX, &path)
}

pub(super) fn peer_name(kernel: &mut Kernel, id: ObjectId) -> Option<Name> {
    kernel.channel_mut(id).is_connected().then(|| Name::new(libc::AF_UNIX, &[]))
}

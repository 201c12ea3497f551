//! The names of Unix sockets. No other process runs on a node's machine, so no name leads to one.

use syscalls::Errno;

use super::address::Name;
use crate::calls::{Host, Outcome, refuse};
use crate::descriptors::Object;
use crate::kernel::Kernel;
use crate::state::channels::{Channel, UnixSocket};
use crate::state::object_id::ObjectId;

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
    if path.is_empty() {
        give_name(kernel, id);
        return Ok(());
    }
    if socket(kernel, id).path.is_some() {
        return Err(Errno::EINVAL.into());
    }
    let kind = socket(kernel, id).options.kind;
    if !is_abstract(path) {
        socket(kernel, id).file = Some(kernel.make_socket_file(host, path)?);
    } else if is_bound(kernel, |socket| socket.options.kind == kind && socket.path.as_deref() == Some(path)) {
        return Err(Errno::EADDRINUSE.into());
    }
    set_path(kernel, id, path.into());
    Ok(())
}

/// Gives a socket that has no name an abstract one of five digits.
fn give_name(kernel: &mut Kernel, id: ObjectId) {
    let mut names = (id.index()..).map(|number| format!("\0{number:05x}").into_bytes());
    let name = names.find(|name| !is_bound(kernel, |socket| socket.path.as_ref() == Some(name)));
    if let Some(name) = name.filter(|_| socket(kernel, id).path.is_none()) {
        set_path(kernel, id, name);
    }
}

fn set_path(kernel: &mut Kernel, id: ObjectId, path: Vec<u8>) {
    if let Some(peer) = kernel.channel_mut(id).open_peer() {
        socket(kernel, peer).peer_path = Some(path.clone());
    }
    socket(kernel, id).path = Some(path);
}

pub(super) fn listen(kernel: &mut Kernel, id: ObjectId) -> Result<(), Errno> {
    let is_connected = kernel.channel_mut(id).is_connected();
    let socket = socket(kernel, id);
    if socket.options.kind == libc::SOCK_DGRAM {
        return Err(Errno::EOPNOTSUPP);
    }
    socket.options.listening = socket.path.is_some() && !is_connected;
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
    name_of(socket(kernel, id).path.clone())
}

fn name_of(path: Option<Vec<u8>>) -> Name {
    let mut path = path.unwrap_or_default();
    if path.first().is_some_and(|&byte| byte != 0) && path.len() < PATH_MAX {
        path.push(0);
    }
    Name::new(libc::AF_UNIX, &path)
}

/// The name of whoever wrote what is next to be read, if there is something, and they have one.
pub(super) fn sender_name(kernel: &mut Kernel, id: ObjectId) -> Option<Name> {
    let has_unread = kernel.channel_mut(id).has_unread();
    socket(kernel, id).peer_path.clone().filter(|_| has_unread).map(|path| name_of(Some(path)))
}

pub(super) fn peer_name(kernel: &mut Kernel, id: ObjectId) -> Option<Name> {
    kernel.channel_mut(id).is_connected().then(|| name_of(socket(kernel, id).peer_path.clone()))
}

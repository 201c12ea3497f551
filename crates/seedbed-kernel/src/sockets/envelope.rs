//! What goes with the bytes of a message, and how control messages are laid out in a caller's buffer.

use bytemuck::{Pod, Zeroable, bytes_of};
use syscalls::Errno;

use super::address::Name;

const HEADER: usize = size_of::<Header>();
/// Each message starts at a multiple of this.
const ALIGNMENT: usize = 8;

/// `struct cmsghdr`.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct Header {
    /// The length of the header and the data.
    length: u64,
    level: i32,
    kind: i32,
}

/// What goes with the bytes of a message. A sender gives the name and the control messages, and a receiver gets them.
#[derive(Default)]
pub(crate) struct Envelope {
    /// The call's `MSG_` flags.
    pub flags: i32,
    pub(super) name: Option<Name>,
    pub(super) control: Vec<Message>,
    /// Whether the receiver's call can return control messages.
    pub(super) wants_control: bool,
    /// Whether the message came from the queue of errors.
    pub(super) is_error: bool,
}

/// One control message.
pub(super) struct Message {
    pub level: i32,
    pub kind: i32,
    pub data: Vec<u8>,
}

impl Message {
    pub fn new(level: i32, kind: i32, value: impl Pod) -> Self {
        Self { level, kind, data: bytes_of(&value).into() }
    }

    pub fn value<T: Pod>(&self) -> Result<T, Errno> {
        bytemuck::try_pod_read_unaligned(&self.data).or(Err(Errno::EINVAL))
    }
}

/// Splits a sender's control buffer into messages.
pub(super) fn decode(mut bytes: &[u8]) -> Result<Vec<Message>, Errno> {
    let mut messages = Vec::new();
    while let Some(header) = bytes.get(..HEADER) {
        let Header { length, level, kind } = bytemuck::pod_read_unaligned(header);
        let data = bytes.get(HEADER..length as usize).ok_or(Errno::EINVAL)?;
        messages.push(Message { level, kind, data: data.into() });
        bytes = bytes.get((length as usize).next_multiple_of(ALIGNMENT)..).unwrap_or_default();
    }
    Ok(messages)
}

/// Fills a receiver's control buffer of `room` bytes, and says whether anything was cut off.
pub(super) fn encode(messages: &[Message], room: usize) -> (Vec<u8>, bool) {
    let (mut bytes, mut is_cut) = (Vec::new(), false);
    for Message { level, kind, data } in messages {
        let Some(data_room) = room.checked_sub(bytes.len() + HEADER) else { return (bytes, true) };
        is_cut |= data_room < data.len();
        let data = &data[..data.len().min(data_room)];
        bytes.extend(bytes_of(&Header { length: (HEADER + data.len()) as u64, level: *level, kind: *kind }));
        bytes.extend(data);
        bytes.resize(bytes.len().next_multiple_of(ALIGNMENT).min(room), 0);
    }
    (bytes, is_cut)
}

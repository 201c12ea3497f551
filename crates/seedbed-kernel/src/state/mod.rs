//! What the kernel remembers. The system calls that change it are in the files of the same names, one level up.

pub(crate) mod busy;
pub(crate) mod channels;
pub(crate) mod clocks;
pub(crate) mod counters;
pub(crate) mod epoll;
pub(crate) mod link;
pub(crate) mod object_id;
pub(crate) mod readiness;

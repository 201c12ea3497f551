//! What the executable's own file tells: its sections, its symbols and the lines of its source.

pub(crate) mod executable;
pub(crate) mod memo;
pub(crate) mod panic_sites;
pub(crate) mod source;

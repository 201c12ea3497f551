//! Why no call of a function is spared.

#[derive(Clone, Copy)]
pub(super) enum Obstacle {
    KeepsMemory,
    FillsTable,
    ChangesStatic,
    WritesTable,
    WritesArgument,
    Waits,
    NeedsNode,
}

impl Obstacle {
    pub(super) fn explain(self) -> &'static str {
        match self {
            Self::KeepsMemory => "it keeps memory; if that is a lazy table, fill it in `prepare`",
            Self::FillsTable => "it fills a lazy table; do that in `prepare`",
            Self::ChangesStatic => "it changes a static or a thread-local again and again",
            Self::WritesTable => {
                "it writes to a table that has been prepared, if only to lock it or to count"
            }
            Self::WritesArgument => "it writes to an argument, if only to lock it or to fill a cache",
            Self::Waits => "it has had to wait, as for another thread's lock",
            Self::NeedsNode => {
                "it depends on a static that the node has set, or on a system call, if only in a library's constructor"
            }
        }
    }
}

//! The number of an open object.

/// Names a [`Description`] until its last descriptor is closed.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct ObjectId(pub(crate) usize);

impl ObjectId {
    /// The object that has this [`index`](Self::index).
    pub fn at(index: usize) -> Self {
        Self(index)
    }

    /// A number that no other open object has.
    pub fn index(self) -> usize {
        self.0
    }
}

//! What a sender says about a datagram whose bytes nobody else can read.
//!
//! Patterns, strategies and logs see labels. Receivers never do, and real UDP discards them.

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use std::fmt;

const KIND_LENGTH_MAX: usize = 32;
/// What stands between the kinds of the packets in one datagram.
const JOINT: char = '+';

/// The name of a kind of packet, stored inline. Declare kinds with [`kinds!`](crate::kinds).
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Kind([u8; KIND_LENGTH_MAX]);

impl Kind {
    /// A kind with this name.
    ///
    /// # Panics
    /// If the name is longer than 32 bytes; in a constant, that is a compile error.
    pub const fn new(name: &str) -> Self {
        assert!(name.len() <= KIND_LENGTH_MAX, "a kind's name has at most 32 bytes");
        let mut bytes = [0; KIND_LENGTH_MAX];
        bytes.split_at_mut(name.len()).0.copy_from_slice(name.as_bytes());
        Self(bytes)
    }

    /// The kind of a datagram that holds a packet of this kind and then one of `other`, such as `Initial+Handshake`.
    /// Patterns for either match it. It is `None` if the name would be too long.
    pub fn and(self, other: Self) -> Option<Self> {
        if self.parts().any(|part| part == other) {
            return Some(self);
        }
        let name = format!("{}{JOINT}{}", self.name(), other.name());
        (name.len() <= KIND_LENGTH_MAX).then(|| Self::new(&name))
    }

    /// The kinds that [`and`](Self::and) has joined, or else this one.
    pub fn parts(&self) -> impl Iterator<Item = Self> {
        self.name().split(JOINT).map(Self::new)
    }

    /// Whether a pattern for `wanted` matches a datagram of this kind.
    pub fn includes(&self, wanted: Self) -> bool {
        *self == wanted || self.0.contains(&(JOINT as u8)) && self.parts().any(|part| part == wanted)
    }

    /// The name. It is empty for an unlabelled datagram.
    pub fn name(&self) -> &str {
        let length = self.0.iter().rposition(|&byte| byte != 0).map_or(0, |last| last + 1);
        str::from_utf8(&self.0[..length]).expect("a kind is made from a whole string")
    }
}

impl fmt::Debug for Kind {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(self.name())
    }
}

impl Serialize for Kind {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(self.name())
    }
}

impl<'de> Deserialize<'de> for Kind {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let name = String::deserialize(deserializer)?;
        if name.len() > KIND_LENGTH_MAX {
            return Err(serde::de::Error::invalid_length(name.len(), &"at most 32 bytes"));
        }
        Ok(Self::new(&name))
    }
}

/// Declares [`Kind`] constants, so that a misspelt kind in a pattern does not compile.
///
/// ```
/// seedbed_node::kinds! { Hello, Welcome }
/// assert_eq!(Hello.name(), "Hello");
/// ```
#[macro_export]
macro_rules! kinds {
    ($($(#[$attribute:meta])* $name:ident),* $(,)?) => {$(
        $(#[$attribute])*
        #[allow(non_upper_case_globals)]
        pub const $name: $crate::Kind = $crate::Kind::new(stringify!($name));
    )*};
}
pub(crate) use kinds;

/// A datagram's description. Zero means "not stated" in each number.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Label {
    /// What sort of packet it is.
    pub kind: Kind,
    /// Its place in a split reply, from 1.
    pub part: u8,
    /// How many parts that reply has.
    pub parts: u8,
    /// The request that it carries or answers.
    pub request: u32,
}

impl Label {
    /// No description.
    pub const NONE: Self = Self::new(Kind::new(""));

    /// A label that states only the kind.
    pub const fn new(kind: Kind) -> Self {
        Self { kind, part: 0, parts: 0, request: 0 }
    }

    /// Marks the datagram as part `part` of `parts`, counting from 1.
    #[must_use]
    pub const fn part(self, part: u8, parts: u8) -> Self {
        Self { part, parts, ..self }
    }

    /// Names the request that the datagram belongs to.
    #[must_use]
    pub const fn request(self, request: u32) -> Self {
        Self { request, ..self }
    }
}

impl From<Kind> for Label {
    fn from(kind: Kind) -> Self {
        Self::new(kind)
    }
}

impl fmt::Display for Label {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(if self.kind == Kind::default() { "datagram" } else { self.kind.name() })?;
        if self.request != 0 {
            write!(f, " req={}", self.request)?;
        }
        if self.parts != 0 {
            write!(f, " part {}/{}", self.part, self.parts)?;
        }
        Ok(())
    }
}

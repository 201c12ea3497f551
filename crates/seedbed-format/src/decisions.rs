//! A list of decisions that stays small while it is only passed on or read in order.
//!
//! A long run makes millions of decisions. Each takes about 100 bytes as a [`Decision`] and about 20 encoded, and a
//! failure's schedule is copied to and from every replay. Only the shrinker needs to index or change one.

use std::fmt;
use std::ops::{Deref, DerefMut};
use std::sync::{Arc, OnceLock};

use serde::de::{SeqAccess, Visitor};
use serde::ser::SerializeSeq;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::encoding::compact;
use crate::schedule::Decision;

/// The decisions of a schedule, in order.
///
/// It can be used as a `Vec<Decision>`, and is expanded into one the first time that it is. Cloning, comparing,
/// encoding, [`len`](Self::len) and [`stream`](Self::stream) do not expand it.
#[derive(Clone)]
pub struct Decisions(Form);

#[derive(Clone)]
enum Form {
    Packed(Arc<Packed>),
    List(Vec<Decision>),
}

#[derive(Default)]
struct Packed {
    len: usize,
    /// The encodings of the decisions, one after another.
    bytes: Vec<u8>,
    expanded: OnceLock<Vec<Decision>>,
}

impl Packed {
    fn push(&mut self, decision: &Decision) {
        compact::append(decision, &mut self.bytes);
        self.len += 1;
    }

    fn decode(&self) -> impl Iterator<Item = Decision> {
        let mut unread = self.bytes.as_slice();
        (0..self.len).map(move |_| {
            let decision;
            (decision, unread) = compact::decode_prefix(unread).expect("only whole decisions are packed");
            decision
        })
    }

    fn finish(mut self) -> Decisions {
        self.bytes.shrink_to_fit();
        Decisions(Form::Packed(Arc::new(self)))
    }
}

impl Decisions {
    /// How many there are.
    pub fn len(&self) -> usize {
        match &self.0 {
            Form::Packed(packed) => packed.len,
            Form::List(list) => list.len(),
        }
    }

    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// A copy of each decision in turn. Unlike `iter`, this never holds them all in memory.
    pub fn stream(&self) -> Box<dyn Iterator<Item = Decision> + '_> {
        match &self.0 {
            Form::Packed(packed) => Box::new(packed.decode()),
            Form::List(list) => Box::new(list.iter().cloned()),
        }
    }
}

impl Deref for Decisions {
    type Target = Vec<Decision>;

    fn deref(&self) -> &Vec<Decision> {
        match &self.0 {
            Form::Packed(packed) => packed.expanded.get_or_init(|| packed.decode().collect()),
            Form::List(list) => list,
        }
    }
}

impl DerefMut for Decisions {
    fn deref_mut(&mut self) -> &mut Vec<Decision> {
        if let Form::Packed(packed) = &self.0 {
            self.0 = Form::List(packed.decode().collect());
        }
        let Form::List(list) = &mut self.0 else { unreachable!("it has just been expanded") };
        list
    }
}

impl Default for Decisions {
    fn default() -> Self {
        Vec::new().into()
    }
}

impl From<Vec<Decision>> for Decisions {
    fn from(list: Vec<Decision>) -> Self {
        Self(Form::List(list))
    }
}

impl FromIterator<Decision> for Decisions {
    fn from_iter<I: IntoIterator<Item = Decision>>(decisions: I) -> Self {
        let mut packed = Packed::default();
        decisions.into_iter().for_each(|decision| packed.push(&decision));
        packed.finish()
    }
}

impl<'a> IntoIterator for &'a Decisions {
    type Item = &'a Decision;
    type IntoIter = std::slice::Iter<'a, Decision>;

    fn into_iter(self) -> Self::IntoIter {
        self.iter()
    }
}

impl PartialEq for Decisions {
    fn eq(&self, other: &Self) -> bool {
        self.len() == other.len() && self.stream().eq(other.stream())
    }
}

impl Eq for Decisions {}

impl fmt::Debug for Decisions {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_list().entries(self.stream()).finish()
    }
}

/// The bytes are those of a `Vec<Decision>`.
impl Serialize for Decisions {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        let mut list = to.serialize_seq(Some(self.len()))?;
        self.stream().try_for_each(|decision| list.serialize_element(&decision))?;
        list.end()
    }
}

impl<'de> Deserialize<'de> for Decisions {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        from.deserialize_seq(Packed::default())
    }
}

impl<'de> Visitor<'de> for Packed {
    type Value = Decisions;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a list of decisions")
    }

    fn visit_seq<A: SeqAccess<'de>>(mut self, mut list: A) -> Result<Decisions, A::Error> {
        while let Some(decision) = list.next_element()? {
            self.push(&decision);
        }
        Ok(self.finish())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::schedule::Fate;
    use crate::{EventId, NodeId};

    fn drops(count: u64) -> impl Iterator<Item = Decision> {
        (0..count).map(|id| Decision::Datagram {
            id: EventId(id),
            from: NodeId(0),
            to: NodeId(1),
            fate: Fate::Drop,
        })
    }

    #[test]
    fn they_are_stored_as_a_list_is_and_copied_without_expanding() {
        let bytes = compact::encode(&Vec::from_iter(drops(300)));
        let decisions: Decisions = compact::decode(&bytes).unwrap();
        assert_eq!((decisions.len(), compact::encode(&decisions.clone())), (300, bytes));
        assert_eq!(decisions, Vec::from_iter(drops(300)).into());
        assert!(matches!(decisions.0, Form::Packed(packed) if packed.expanded.get().is_none()));
    }

    #[test]
    fn changing_a_clone_leaves_the_original() {
        let original: Decisions = drops(3).collect();
        let mut changed = original.clone();
        changed.pop();
        assert_eq!((original, changed), (drops(3).collect(), drops(2).collect()));
    }
}

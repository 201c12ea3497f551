//! Results of pure functions, shared among the nodes of a run and keyed on exact bytes.
//!
//! Each function has its own table, so that one whose results are used once (a handshake's signature) cannot
//! push out one whose results are used millions of times (a record's signature). Memory is bounded by
//! keeping two generations of each, and dropping the older when the newer fills.

use hashbrown::HashTable;
use twox_hash::XxHash3_64;

const GENERATION_BYTES: usize = 4 << 20;
/// The results of any further function are not kept.
const FUNCTIONS_MAX: usize = 32;

/// Where an entry's encoded inputs, and then its result, lie in [`Generation::bytes`].
#[derive(Clone, Copy)]
struct Stored {
    hash: u64,
    start: u32,
    inputs: u32,
    result: u32,
}

#[derive(Default)]
struct Generation {
    index: HashTable<Stored>,
    bytes: Vec<u8>,
}

impl Generation {
    #[inline]
    fn get<'a>(&self, hash: u64, inputs: impl Iterator<Item = &'a [u8]> + Clone) -> Option<&[u8]> {
        let split = |stored: &Stored| self.bytes[stored.start as usize..].split_at(stored.inputs as usize);
        let matches = |stored: &Stored| stored.hash == hash && decode(split(stored).0).eq(inputs.clone());
        let stored = self.index.find(hash, matches)?;
        Some(&split(stored).1[..stored.result as usize])
    }
}

#[derive(Default)]
struct Function {
    name: String,
    newer: Generation,
    older: Generation,
}

#[derive(Default)]
pub(crate) struct Memo {
    pub disabled: bool,
    functions: Vec<Function>,
}

impl Memo {
    #[inline]
    pub fn get(&self, function: &str, inputs: &[&[u8]]) -> Option<&[u8]> {
        let Function { newer, older, .. } = &self.functions[self.position(function)?];
        let inputs = inputs.iter().copied();
        let hash = hash(inputs.clone());
        newer.get(hash, inputs.clone()).or_else(|| older.get(hash, inputs))
    }

    pub fn insert(&mut self, function: &str, inputs: &[&[u8]], result: &[u8]) {
        let position = self.position(function).unwrap_or(self.functions.len());
        if self.disabled || position == FUNCTIONS_MAX {
            return;
        }
        if position == self.functions.len() {
            self.functions.push(Function { name: function.into(), ..Function::default() });
        }
        let (Function { newer, older, .. }, hash) =
            (&mut self.functions[position], hash(inputs.iter().copied()));
        if newer.get(hash, inputs.iter().copied()).is_some() {
            return;
        }
        if newer.bytes.len() > GENERATION_BYTES {
            std::mem::swap(newer, older);
            newer.index.clear();
            newer.bytes.clear();
        }
        let start = newer.bytes.len() as u32;
        // Lengths keep different inputs from running together.
        for input in inputs {
            newer.bytes.extend_from_slice(&(input.len() as u32).to_le_bytes());
            newer.bytes.extend_from_slice(input);
        }
        let inputs = newer.bytes.len() as u32 - start;
        newer.bytes.extend_from_slice(result);
        let stored = Stored { hash, start, inputs, result: result.len() as u32 };
        newer.index.insert_unique(hash, stored, |stored| stored.hash);
    }

    #[inline]
    fn position(&self, name: &str) -> Option<usize> {
        self.functions.iter().position(|function| function.name == name)
    }
}

#[inline]
fn decode(mut encoded: &[u8]) -> impl Iterator<Item = &[u8]> + Clone {
    std::iter::from_fn(move || {
        let (length, rest) = encoded.split_first_chunk()?;
        let input;
        (input, encoded) = rest.split_at(u32::from_le_bytes(*length) as usize);
        Some(input)
    })
}

#[inline]
fn hash<'a>(inputs: impl Iterator<Item = &'a [u8]>) -> u64 {
    inputs.fold(0, |hash: u64, input| hash.rotate_left(23) ^ XxHash3_64::oneshot(input))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_same_function_and_inputs_recall_a_result() {
        let mut memo = Memo::default();
        memo.insert("join", &[b"ab", b"c"], b"abc");
        memo.insert("other", &[], b"");
        assert_eq!(memo.get("join", &[b"ab", b"c"]), Some(&b"abc"[..]));
        assert_eq!(memo.get("other", &[b"ab", b"c"]), None);
        for inputs in [&[&b"a"[..], b"bc"][..], &[b"abc"], &[b"ab", b"c", b""], &[b"ab", b"d"]] {
            assert_eq!(memo.get("join", inputs), None);
        }
    }

    #[test]
    fn a_busy_function_forgets_its_own_oldest_results_and_nobody_elses() {
        let mut memo = Memo::default();
        memo.insert("quiet", &[], b"kept");
        for number in 0..12 {
            memo.insert("busy", &[&[number]], &vec![number; GENERATION_BYTES / 4]);
        }
        assert_eq!(
            [0, 4, 11].map(|number| memo.get("busy", &[&[number]]).map(|result| result[0])),
            [None, Some(4), Some(11)]
        );
        assert_eq!(memo.get("quiet", &[]), Some(&b"kept"[..]));
    }
}

//! Results of pure functions, shared among the nodes of a run and keyed on exact bytes.
//!
//! Each function has its own table, so that one whose results are used once (a handshake's signature) cannot
//! push out one whose results are used millions of times (a record's signature).

use crate::generations::Generations;

/// The results of any further function are not kept.
const FUNCTIONS_MAX: usize = 32;

#[derive(Default)]
pub(crate) struct Memo {
    pub disabled: bool,
    functions: Vec<(String, Generations<()>)>,
    /// The key that is being looked up or inserted.
    key: Vec<u8>,
}

impl Memo {
    #[inline]
    pub fn get(&mut self, function: &str, inputs: &[&[u8]]) -> Option<&[u8]> {
        let position = self.position(function)?;
        Some(self.functions[position].1.get(key_of(inputs, &mut self.key))?.1)
    }

    pub fn insert(&mut self, function: &str, inputs: &[&[u8]], result: &[u8]) {
        let position = self.position(function).unwrap_or(self.functions.len());
        if self.disabled || position == FUNCTIONS_MAX {
            return;
        }
        if position == self.functions.len() {
            self.functions.push((function.into(), Generations::EMPTY));
        }
        let (results, key) = (&mut self.functions[position].1, key_of(inputs, &mut self.key));
        if results.get(key).is_none() {
            results.insert(key, (), result);
        }
    }

    #[inline]
    fn position(&self, name: &str) -> Option<usize> {
        self.functions.iter().position(|(function, _)| function == name)
    }
}

/// Lengths keep different inputs from running together.
#[inline]
fn key_of<'a>(inputs: &[&[u8]], key: &'a mut Vec<u8>) -> &'a [u8] {
    key.clear();
    for input in inputs {
        key.extend_from_slice(&(input.len() as u32).to_le_bytes());
        key.extend_from_slice(input);
    }
    key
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
            memo.insert("busy", &[&[number]], &vec![number; 1 << 20]);
        }
        assert_eq!(
            [0, 4, 11].map(|number| memo.get("busy", &[&[number]]).map(|result| result[0])),
            [None, Some(4), Some(11)]
        );
        assert_eq!(memo.get("quiet", &[]), Some(&b"kept"[..]));
    }
}

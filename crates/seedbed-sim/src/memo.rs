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
    functions: Vec<Function>,
    /// The key that is being looked up or inserted.
    key: Vec<u8>,
}

struct Function {
    name: String,
    /// A single input is its own key.
    of_one: Generations<()>,
    of_several: Generations<()>,
}

impl Function {
    /// The table for these inputs, and their key in it. Lengths keep different inputs from running together.
    #[inline]
    fn table_and_key<'a>(
        &mut self,
        inputs: &[&'a [u8]],
        key: &'a mut Vec<u8>,
    ) -> (&mut Generations<()>, &'a [u8]) {
        if let [input] = inputs {
            return (&mut self.of_one, input);
        }
        key.clear();
        for input in inputs {
            key.extend_from_slice(&(input.len() as u32).to_le_bytes());
            key.extend_from_slice(input);
        }
        (&mut self.of_several, key)
    }
}

impl Memo {
    #[inline]
    pub fn get(&mut self, function: &str, inputs: &[&[u8]]) -> Option<&[u8]> {
        let position = self.position(function)?;
        let (results, key) = self.functions[position].table_and_key(inputs, &mut self.key);
        Some(results.get(key)?.1)
    }

    pub fn insert(&mut self, function: &str, inputs: &[&[u8]], result: &[u8]) {
        let position = self.position(function).unwrap_or(self.functions.len());
        if self.disabled || position == FUNCTIONS_MAX {
            return;
        }
        if position == self.functions.len() {
            let [of_one, of_several] = [Generations::EMPTY; 2];
            self.functions.push(Function { name: function.into(), of_one, of_several });
        }
        let (results, key) = self.functions[position].table_and_key(inputs, &mut self.key);
        if results.get(key).is_none() {
            results.insert(key, (), result);
        }
    }

    #[inline]
    fn position(&self, name: &str) -> Option<usize> {
        self.functions.iter().position(|function| function.name == name)
    }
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
        assert_eq!(memo.get("other", &[b""]), None);
        assert_eq!(memo.get("join", &[b"\x02\0\0\0ab\x01\0\0\0c"]), None);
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

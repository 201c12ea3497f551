//! Reads a value's [tree](seedbed_format::deed::Value::tree).
//!
//! serde's calls make that text, so its notation is fixed. Only a value that writes itself with `collect_str` can break
//! it. Whatever cannot be read is one leaf, so nothing of a text is ever lost.

/// A value that is nested deeper is one leaf.
const DEPTH_MAX: usize = 64;

#[derive(Debug, Default)]
pub(super) struct Tree<'a> {
    /// All of it.
    pub text: &'a str,
    /// A leaf's text, or else the name before its bracket.
    pub head: &'a str,
    pub bracket: Option<char>,
    /// What stands in that bracket, each with its field or its key if it has one.
    pub items: Vec<(Option<Tree<'a>>, Tree<'a>)>,
}

impl<'a> Tree<'a> {
    pub fn of(text: &'a str) -> Self {
        match Self::read(text, 0) {
            Some((tree, "")) => tree,
            _ => Self { text, head: text, ..Self::default() },
        }
    }

    /// The tree at the start of `text`, and what follows it.
    fn read(text: &'a str, depth: usize) -> Option<(Self, &'a str)> {
        let (head, mut rest) = text.split_at(head_length(text)?);
        let brackets = [("(", ")"), ("[", "]"), ("{", "}"), (" { ", " }")];
        let Some((open, close)) = brackets.into_iter().find(|(open, _)| rest.starts_with(open)) else {
            return Some((Self { text: head, head, ..Self::default() }, rest));
        };
        let mut items = Vec::new();
        rest = rest.strip_prefix(open).filter(|_| depth < DEPTH_MAX)?;
        while !rest.starts_with(close) {
            let (mut key, mut item);
            (key, (item, rest)) = (None, Self::read(rest, depth + 1)?);
            if let Some(value) = rest.strip_prefix(": ") {
                key = Some(item);
                (item, rest) = Self::read(value, depth + 1)?;
            }
            items.push((key, item));
            // A tuple of one item ends with a comma.
            let after_comma = rest.strip_prefix(", ").or_else(|| rest.strip_prefix(','));
            rest = after_comma.or(rest.starts_with(close).then_some(rest))?;
        }
        let rest = &rest[close.len()..];
        let (text, bracket) = (&text[..text.len() - rest.len()], open.trim().chars().next());
        Some((Self { text, head, bracket, items }, rest))
    }
}

fn head_length(text: &str) -> Option<usize> {
    let bytes = text.as_bytes();
    if let Some(&quote @ (b'"' | b'\'')) = bytes.first() {
        let mut at = 1;
        while *bytes.get(at)? != quote {
            at += if bytes[at] == b'\\' { 2 } else { 1 };
        }
        return Some(at + 1);
    }
    let ends = |at: &usize| {
        matches!(bytes[*at..], [b',' | b'(' | b')' | b'[' | b']' | b'{' | b'}', ..])
            || matches!(bytes[*at..], [b':', b' ', ..] | [b' ', b'{' | b'}', ..])
    };
    Some((0..bytes.len()).find(ends).unwrap_or(bytes.len()))
}

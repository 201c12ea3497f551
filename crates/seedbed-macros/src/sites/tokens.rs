//! A file's tokens with their places, without comments, attributes, or what a formatter adds and removes.
//!
//! The compiler gives a macro no places in text that the macro has read, so this uses the compiler's lexer as a library.

use std::hash::Hasher;

use fnv::FnvHasher;
use rustc_lexer::TokenKind;

/// Every letter up to this one is one column wide.
const LAST_NARROW: char = '\u{2ff}';

#[derive(Clone, Copy)]
pub(crate) struct Token<'a> {
    pub text: &'a str,
    /// From 1.
    pub line: u32,
    /// From 1: as a panic counts it, with four for a tab, and in bytes, as line tables do.
    pub column: [u32; 2],
    /// Whether a panic's column may be neither of those. That takes a character outside ASCII before it on its line, which
    /// either has a tab beside it or may not be one column wide.
    pub is_misplaced: bool,
    /// If it opens a bracket, how many tokens later that is closed. Otherwise 0.
    pub reach: usize,
}

impl Token<'_> {
    pub fn is_word(&self) -> bool {
        self.text.starts_with(|it: char| it.is_alphanumeric() || it == '_')
    }
}

pub(crate) fn of(text: &str) -> Vec<Token<'_>> {
    let tokens = with_reaches(lex(text.trim_start_matches('\u{feff}')));
    let text = |at: usize| tokens.get(at).map_or("", |it| it.text);
    let mut is_kept = vec![true; tokens.len()];
    for (at, token) in tokens.iter().enumerate() {
        match (token.text, text(at + 1)) {
            (",", ")" | "]" | "}" | ">" | "{") | (";", "}") => is_kept[at] = false,
            ("#", "[") => is_kept[at..=at + 1 + tokens[at + 1].reach].fill(false),
            ("|", "{") => {
                let end = at + 1 + tokens[at + 1].reach;
                if outermost(&tokens, at + 2..end).all(|inner| text(inner) != ";") {
                    (is_kept[at + 1], is_kept[end]) = (false, false);
                }
            }
            _ => {}
        }
    }
    with_reaches(tokens.iter().zip(is_kept).filter(|it| it.1).map(|it| *it.0).collect())
}

/// The places in a range that are not inside a bracket, and do not close one.
pub(crate) fn outermost(tokens: &[Token<'_>], range: std::ops::Range<usize>) -> impl Iterator<Item = usize> {
    let inside = move |at: usize| Some(at).filter(|&at| at < range.end);
    std::iter::successors(inside(range.start), move |&at| inside(at + 1 + tokens[at].reach))
}

/// A digest of some tokens' texts, which goes on from `key`.
pub(crate) fn digest<'a>(key: u64, parts: impl IntoIterator<Item = &'a str>) -> u64 {
    let mut hasher = FnvHasher::default();
    hasher.write(&key.to_le_bytes());
    // A string may span lines, whose ends and indentation are layout too.
    for line in parts.into_iter().flat_map(str::lines) {
        hasher.write(line.trim_start().as_bytes());
        hasher.write(&[0]);
    }
    hasher.finish()
}

fn lex(mut rest: &str) -> Vec<Token<'_>> {
    let (mut tokens, mut line, mut column) = (Vec::new(), 1, [1, 1]);
    let (mut has_tab, mut highest) = (false, '\0');
    for token in rustc_lexer::tokenize(rest) {
        let text;
        (text, rest) = rest.split_at(token.len);
        if !matches!(
            token.kind,
            TokenKind::Whitespace | TokenKind::LineComment | TokenKind::BlockComment { .. }
        ) {
            let is_misplaced = highest > LAST_NARROW || has_tab && !highest.is_ascii();
            tokens.push(Token { text, line, column, is_misplaced, reach: 0 });
        }
        for each in text.chars() {
            has_tab = each != '\n' && (has_tab || each == '\t');
            highest = if each == '\n' { each } else { highest.max(each) };
            (line, column) = if each == '\n' {
                (line + 1, [1, 1])
            } else {
                (line, [column[0] + if each == '\t' { 4 } else { 1 }, column[1] + each.len_utf8() as u32])
            };
        }
    }
    tokens
}

fn with_reaches(mut tokens: Vec<Token<'_>>) -> Vec<Token<'_>> {
    let mut open = Vec::new();
    for at in 0..tokens.len() {
        tokens[at].reach = 0;
        match tokens[at].text {
            "(" | "[" | "{" => open.push(at),
            ")" | "]" | "}" => open.pop().into_iter().for_each(|start| tokens[start].reach = at - start),
            _ => {}
        }
    }
    tokens
}

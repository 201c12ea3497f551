//! Calls of macros. The compiler gives everything in a macro's body the place of its call.
//!
//! So several panics may share that site, unless the macro is the standard library's.

use std::collections::BTreeSet;

use super::tokens::Token;

const LIBRARIES: [&str; 3] = ["std", "core", "alloc"];

/// The standard library's macros that can panic by themselves.
const STANDARD: [&str; 12] = [
    "assert",
    "assert_eq",
    "assert_ne",
    "debug_assert",
    "debug_assert_eq",
    "debug_assert_ne",
    "format",
    "panic",
    "todo",
    "unimplemented",
    "unreachable",
    "vec",
];

/// The names among [`STANDARD`] that some file gives to another macro.
#[derive(Default)]
pub(super) struct Macros<'a>(BTreeSet<&'a str>);

impl<'a> Macros<'a> {
    pub fn add_file(&mut self, tokens: &[Token<'a>]) {
        for at in 0..tokens.len() {
            let mut texts = tokens[at..].iter().map(|it| it.text);
            match texts.next() {
                Some("macro_rules") => self.0.extend(texts.nth(1)),
                Some("use") if texts.find(|&it| it != ":").is_some_and(|it| !LIBRARIES.contains(&it)) => {
                    let path = tokens[at..].array_windows().take_while(|[it, _]| it.text != ";");
                    self.0.extend(path.filter(|[_, next]| next.text != ":").map(|[it, _]| it.text));
                }
                _ => {}
            }
        }
        self.0.retain(|name| STANDARD.contains(name));
    }

    /// Whether these tokens begin with a call of a macro that may not be the standard library's.
    pub fn is_foreign_call(&self, tokens: &[Token<'_>]) -> bool {
        let length = tokens.iter().take_while(|it| it.is_word() || it.text == ":").count();
        let (path, [Token { text: "!", .. }, Token { reach: 1.., .. }, ..]) = tokens.split_at(length) else {
            return false;
        };
        match path {
            [] => false,
            [name] => !STANDARD.contains(&name.text) || self.0.contains(name.text),
            [library, Token { text: ":", .. }, _, _] => !LIBRARIES.contains(&library.text),
            [_, Token { text: ":", .. }, Token { text: ":", .. }, ..] => true,
            _ => false,
        }
    }
}

//! Calls of macros. The compiler gives everything in a macro's body the place of its call.
//!
//! So several panics may share that site, unless the macro is the standard library's. A macro that takes the name of one
//! of those counts as that one: tokens do not say what a name means, and a site must not depend on other statements.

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

/// Whether these tokens begin with a call of a macro that is not named like one of the standard library's.
pub(super) fn is_foreign_call(tokens: &[Token<'_>]) -> bool {
    let length = tokens.iter().take_while(|it| it.is_word() || it.text == ":").count();
    let (path, [Token { text: "!", .. }, Token { reach: 1.., .. }, ..]) = tokens.split_at(length) else {
        return false;
    };
    match path {
        [] => false,
        [name] => !STANDARD.contains(&name.text),
        [library, Token { text: ":", .. }, _, _] => !LIBRARIES.contains(&library.text),
        [_, Token { text: ":", .. }, Token { text: ":", .. }, ..] => true,
        _ => false,
    }
}

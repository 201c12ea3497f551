//! The user's own macros. The compiler gives everything in a macro's body the place of its call.
//!
//! So the body is part of that site, and a panic that is added to it takes no listed id. If the body may already fail twice in
//! the same words, the site is unknown.

use std::collections::{BTreeMap, BTreeSet};

use super::tokens::{Token, digest, outermost};

/// The bodies of the rules of each `macro_rules!`, by its name.
#[derive(Default)]
pub(super) struct Macros<'a>(BTreeMap<&'a str, Vec<&'a [Token<'a>]>>);

/// What a call of a macro stands for.
#[derive(Clone, Copy)]
pub(super) struct Expansion {
    pub digest: u64,
    pub is_vague: bool,
}

impl<'a> Macros<'a> {
    pub fn add_file(&mut self, tokens: &'a [Token<'a>]) {
        for (at, [keyword, _, name, rules]) in tokens.array_windows().enumerate() {
            if keyword.text == "macro_rules" {
                let bodies =
                    outermost(tokens, at + 4..at + 3 + rules.reach).filter(|&it| tokens[it - 1].text == ">");
                self.0
                    .entry(name.text)
                    .or_default()
                    .extend(bodies.map(|it| &tokens[it..=it + tokens[it].reach]));
            }
        }
    }

    pub fn expansions(&self) -> BTreeMap<&'a str, Expansion> {
        let expansion = |&name: &&'a str| {
            let mut expansion = Expansion { digest: 0, is_vague: false };
            self.expand(name, &mut BTreeMap::new(), &mut expansion);
            (name, expansion)
        };
        self.0.keys().map(expansion).collect()
    }

    /// Adds a macro and those that it calls to an expansion, and gives their ways to fail. `seen` has those of each macro, once
    /// they are known.
    fn expand(
        &self,
        name: &'a str,
        seen: &mut BTreeMap<&'a str, Option<BTreeSet<&'a str>>>,
        expansion: &mut Expansion,
    ) -> BTreeSet<&'a str> {
        if let Some(ways) = seen.get(name) {
            expansion.is_vague |= ways.is_none();
            return ways.clone().unwrap_or_default();
        }
        seen.insert(name, None);
        let mut all = BTreeSet::new();
        for body in &self.0[name] {
            expansion.digest = digest(expansion.digest, body.iter().map(|it| it.text));
            let (mut ways, mut repeated_until) = (BTreeSet::new(), 0);
            for (at, [token, next, third]) in body.array_windows().enumerate() {
                let is_operand = token.is_word() || [")", "]", "?"].contains(&token.text);
                let found = match (token.text, next.text) {
                    ("$", "(") => {
                        repeated_until = repeated_until.max(at + 1 + next.reach);
                        continue;
                    }
                    (called, "!") if self.0.contains_key(called) => self.expand(called, seen, expansion),
                    (called, "(" | "!")
                        if called.starts_with(char::is_lowercase) && (next.reach > 0 || third.reach > 0) =>
                    {
                        match called.trim_start_matches("debug_") {
                            "expect" if third.text.ends_with('"') => continue,
                            "assert" | "expect" => ["panic"].into(),
                            other => [other].into(),
                        }
                    }
                    (_, operator @ ("[" | "+" | "-" | "*" | "/" | "%")) if is_operand => [operator].into(),
                    (_, shift @ ("<" | ">")) if is_operand && third.text == shift => [shift].into(),
                    (words, _) if words.ends_with('"') => [words].into(),
                    _ => continue,
                };
                for way in found {
                    expansion.is_vague |= !ways.insert(way) || at < repeated_until;
                }
            }
            all.extend(ways);
        }
        seen.insert(name, Some(all.clone()));
        all
    }
}

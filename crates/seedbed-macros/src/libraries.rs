//! The items of the user's libraries that only a scenario uses, such as a bound or a monitor. They are part of its source.
//!
//! An item is the scenario's if its name is within the scenario's reach, and stands nowhere else in the libraries or in the
//! nodes. Each has a hash of its own, since a fix may well make a node use one of them.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::path::Path;
use std::sync::LazyLock;
use std::{env, fs};

use crate::sites::tokens::{self, Token, digest, outermost};
use crate::sites::{add_package, files_in};

/// The keywords that an item's name follows.
const KEYWORDS: [&str; 8] = ["fn", "const", "static", "mut", "struct", "enum", "type", "macro_rules"];
/// The traits that make a type a check.
const OF_CHECKS: [&str; 2] = ["Monitor", "Condition"];

/// All items by their names. Those that may be used without a name, such as a node's handlers, have the empty one.
#[derive(Default)]
struct Libraries {
    items: BTreeMap<String, Item>,
    /// For each name, those of the items that it stands in.
    users: BTreeMap<String, BTreeSet<String>>,
}

/// All the items of one name.
#[derive(Default)]
struct Item {
    hash: u64,
    names: BTreeSet<String>,
}

/// The hash of each item that only a scenario with these names uses.
pub(crate) fn parts(names: &BTreeSet<String>, of_nodes: &BTreeSet<String>) -> BTreeMap<&'static str, u64> {
    // A crate has many scenarios, and one process expands them all.
    static LIBRARIES: LazyLock<Libraries> = LazyLock::new(Libraries::read);
    LIBRARIES.parts(names, of_nodes)
}

impl Libraries {
    fn read() -> Self {
        let (mut packages, mut all) = (BTreeMap::new(), Self::default());
        env::var_os("CARGO_MANIFEST_DIR").inspect(|it| add_package(Path::new(it), true, &mut packages));
        for (folder, _) in packages.iter().filter(|it| !it.1.starts_with("seedbed-")) {
            for text in files_in(&folder.join("src"), &[]).iter().flat_map(fs::read_to_string) {
                let tokens = tokens::of(&text);
                all.add_items(&tokens, 0..tokens.len());
            }
        }
        all
    }

    fn add_items(&mut self, tokens: &[Token<'_>], range: Range<usize>) {
        let mut start = range.start;
        for at in outermost(tokens, range.clone()) {
            let end = at + 1 + tokens[at].reach;
            if ![";", "{"].contains(&tokens[at].text) && end < range.end {
                continue;
            }
            let head = Vec::from_iter(
                outermost(tokens, start..at).map(|it| tokens[it].text).filter(|&it| it != "!"),
            );
            let is_value = head.contains(&"=") && !head.contains(&"fn") && !head.contains(&"impl");
            if tokens[at].text == "{" && is_value && end < range.end {
                continue;
            }
            let after = |keywords: &[&str]| {
                head.windows(2)
                    .find(|it| keywords.contains(&it[0]) && !keywords.contains(&it[1]))
                    .map(|it| it[1])
            };
            let item = &tokens[start..end];
            match (after(&KEYWORDS), after(&["for"])) {
                (Some(name), _) => self.add(name, item),
                _ if head.contains(&"use") || after(&["mod"]).is_some_and(|it| it.starts_with("test")) => {}
                (_, Some(owner)) if OF_CHECKS.iter().any(|it| head.contains(it)) => self.add(owner, item),
                (_, None) if after(&["impl", "mod", "trait"]).is_some() => {
                    self.add_items(tokens, at + 1..end - 1)
                }
                _ => self.add("", item),
            }
            start = end;
        }
    }

    fn add(&mut self, name: &str, code: &[Token<'_>]) {
        let item = self.items.entry(name.into()).or_default();
        item.hash = item.hash.wrapping_add(digest(0, code.iter().map(|it| it.text)));
        for word in BTreeSet::from_iter(code.iter().filter(|it| it.is_word()).map(|it| it.text)) {
            item.names.insert(word.into());
            self.users.entry(word.into()).or_default().insert(name.into());
        }
    }

    fn parts(&self, names: &BTreeSet<String>, of_nodes: &BTreeSet<String>) -> BTreeMap<&str, u64> {
        let reached = self.reach(names.iter().collect(), |_| true);
        let is_shared = |name: &&String| {
            reached.contains_key(name.as_str())
                && self.users[*name].iter().any(|it| !reached.contains_key(it.as_str()))
        };
        let shared = self.reach(self.items.keys().filter(is_shared).chain(of_nodes).collect(), |it| {
            reached.contains_key(it)
        });
        reached.iter().filter(|it| !shared.contains_key(it.0)).map(|(&name, &hash)| (name, hash)).collect()
    }

    /// The items that these names lead to through those that it `may_enter`.
    fn reach<'a: 'q, 'q>(
        &'a self,
        mut queue: Vec<&'q String>,
        may_enter: impl Fn(&str) -> bool,
    ) -> BTreeMap<&'a str, u64> {
        let mut reached = BTreeMap::new();
        while let Some(name) = queue.pop() {
            if let Some((name, item)) = self.items.get_key_value(name).filter(|_| may_enter(name))
                && reached.insert(name.as_str(), item.hash).is_none()
            {
                queue.extend(&item.names);
            }
        }
        reached
    }
}

#[test]
fn an_item_is_the_scenarios_only_if_nothing_else_names_it() {
    let tokens = tokens::of(
        "pub const BOUND: Limits = Limits { most: INNER }.doubled(); const INNER: u8 = 1; pub const SHARED: u8 = 2;
        pub use self::BOUND as OTHER; mod tests { fn test() { BOUND } }
        pub struct Judge; impl Monitor<Event> for Judge { fn observe(&self) { is_right() } } const fn is_right() {}
        pub struct Peer; impl Node for Peer { fn boot() { answer(SHARED) } } fn answer() {}
        impl Peer { pub fn is_sound(&self) {} pub fn bind() { listen() } } fn listen() {} fn unused() {}",
    );
    let mut libraries = Libraries::default();
    libraries.add_items(&tokens, 0..tokens.len());
    let names = |text: &str| text.split(' ').map(String::from).collect();
    let parts = libraries.parts(&names("BOUND SHARED Judge Peer boot is_sound bind answer"), &names("bind"));
    assert_eq!(Vec::from_iter(parts.into_keys()), ["BOUND", "INNER", "Judge", "is_right", "is_sound"]);
}

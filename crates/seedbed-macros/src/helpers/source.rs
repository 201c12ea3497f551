//! A hash of a scenario's own source: its function, and the items of its crate that it may use and no node does.
//!
//! An item that both may use counts as the nodes', since a fix may change it. What that does to the scenario shows in its calls.

use std::collections::BTreeSet;
use std::hash::Hasher;
use std::ptr;

use fnv::FnvHasher;
use proc_macro2::{Delimiter, TokenStream, TokenTree};
use quote::ToTokens;
use syn::ItemFn;

use super::items::{Crate, Helper, Kind};
use crate::sometimes::Scan;

/// The traits that make a type a node.
const OF_NODES: [&str; 4] = ["Node", "TokioNode", "BlockingNode", "Launch"];

impl Crate {
    /// `used` are the items within the scenario's reach.
    pub(super) fn source_hash(&self, scenario: &ItemFn, used: &[&Helper]) -> u64 {
        let is_node = |all: &[(String, Helper)]| all.iter().any(|it| OF_NODES.contains(&it.0.as_str()));
        let nodes = Vec::from_iter(self.implementations.iter().filter(|(_, all)| is_node(all)));
        let methods = nodes.iter().flat_map(|(_, all)| all.iter().map(|it| &it.1));
        let roots: Vec<(&Scan, &[String])> = methods.map(|it| (&it.scan, &it.module[..])).collect();
        let of_nodes = self.reach(&roots, nodes.iter().map(|(name, _)| (*name).clone()).collect());
        let shared = BTreeSet::from_iter(of_nodes.helpers.iter().map(|it| ptr::from_ref(&it.scan)));
        let is_own = |it: &&&Helper| {
            let is_of_node_type = it.owner.as_ref().is_some_and(|owner| of_nodes.types.contains(owner));
            it.kind != Kind::Type && !is_of_node_type && !shared.contains(&ptr::from_ref(&it.scan))
        };
        let mut hasher = FnvHasher::with_key(hash(scenario.block.to_token_stream()));
        let hashes = BTreeSet::from_iter(used.iter().filter(is_own).filter_map(|it| it.hash));
        hashes.into_iter().for_each(|it| hasher.write_u64(it));
        hasher.finish()
    }
}

/// A hash of some code, without the commas, semicolons and braces that a formatter adds and removes.
pub(super) fn hash(code: TokenStream) -> u64 {
    let mut hasher = FnvHasher::default();
    add(code, &mut hasher);
    hasher.finish()
}

fn add(code: TokenStream, hasher: &mut FnvHasher) {
    let mut previous = String::new();
    for token in code {
        match token {
            TokenTree::Group(group) => {
                let is_body = group.delimiter() == Delimiter::Brace && ["|", ">"].contains(&&*previous);
                let edge: &[u8] = if is_body || group.delimiter() == Delimiter::None { b"" } else { b"()" };
                hasher.write(&edge[..edge.len() / 2]);
                add(group.stream(), hasher);
                hasher.write(&edge[edge.len() / 2..]);
                previous.clear();
            }
            other => {
                previous = other.to_string();
                if ![",", ";"].contains(&&*previous) {
                    hasher.write(previous.as_bytes());
                    hasher.write_u8(0);
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::path::Path;

    use super::*;
    use crate::modules::Source;

    const CODE: &str = "
        const LENGTH: u64 = 1; const RETRY: u64 = 2;
        enum Event { Done } struct Config { tries: u8 } struct Peer { seen: u8 } struct Watcher;
        impl Config { fn new() -> Self { Self { tries: 3 } } }
        impl Peer { fn answer(&self) { encode(4) } }
        impl Node for Peer { type Config = Config; type Event = Event; fn boot() { self.answer(RETRY, 5) } }
        impl Monitor for Watcher { fn observe() { judge(6) } }
        fn encode(x: u8) { 7 } fn settle(sim: S) { sim.run_for(LENGTH + RETRY) } fn unused() { 8 }
        fn scenario(sim: &mut Sim<Peer>) {
            sim.start(Config::new()); sim.monitor(Watcher); settle(sim); sim.check(|it| it == 9, Event::Done)
        }";

    fn is_edit(from: &str, to: &str) -> bool {
        assert!(CODE.contains(from), "{from}");
        let [old, new] = [CODE, &CODE.replace(from, to)].map(|text| {
            let code = syn::parse_file(text).unwrap();
            let Some(syn::Item::Fn(scenario)) = code.items.last().cloned() else { unreachable!() };
            let source =
                Source { path: "0".into(), module: Vec::new(), conditions: TokenStream::new(), code };
            Crate::new(vec![source]).read(&scenario, Path::new("0")).source
        });
        old != new
    }

    #[test]
    fn an_edit_of_the_scenario_its_helpers_or_its_monitors_counts() {
        for (from, to) in [("== 9", "!= 9"), ("= 1", "= 0"), ("LENGTH + RETRY", "RETRY"), ("judge(6)", "")] {
            assert!(is_edit(from, to), "{from}");
        }
    }

    #[test]
    fn an_edit_of_a_node_of_other_code_or_of_the_layout_does_not() {
        for digit in ["= 2", ": 3", "(4", ", 5", "{ 7", "{ 8"] {
            assert!(!is_edit(digit, &format!("{digit}0")), "{digit}");
        }
        assert!(!is_edit("{ Done }", "{ Done, Other }") && !is_edit("seen: u8", "seen: u16"));
        assert!(!is_edit("|it| it == 9, Event::Done", "\n|it| { it == 9 }, // Why.\n Event::Done,"));
    }
}

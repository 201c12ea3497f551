//! `nonce-unique`: no key and nonce encrypt different bytes, in any boot of any node.
//!
//! A set of every nonce would cost a cache miss for each datagram of a storm. But while each key's nonces only rise,
//! none can repeat, so uses are just appended to a list. The first nonce that does not rise turns the list into a set.

mod keys;
mod rising;

use super::{Check, Checker, Findings, Observation, Rule, World};
use crate::discovery::wording::hex;
use rising::Rising;
use rustc_hash::FxHashMap;
use seedbed_format::NodeId;
use seedbed_node::discovery::{Digest, Event};

const CHECK: Check = Check::NonceUnique;

/// One encryption.
#[derive(Clone, Copy, PartialEq)]
struct Use {
    key: Digest,
    nonce: [u8; 12],
    tag: [u8; 4],
}

impl Use {
    /// A digest of the key and the nonce.
    fn digest(&self) -> Digest {
        let mut both = [0; 20];
        both[..8].copy_from_slice(&self.key.0);
        both[8..].copy_from_slice(&self.nonce);
        Digest::of(&both)
    }
}

#[derive(Default)]
pub(super) struct NonceUnique {
    rising: Rising,
    /// The tag for each key and nonce. It is empty until a nonce does not rise, and from then on takes every use.
    unordered: FxHashMap<Digest, [u8; 4]>,
}

impl Checker for NonceUnique {
    fn see(&mut self, seen: Observation<'_>, world: &World, findings: &mut Findings) {
        if let Observation::Emitted { node, event: &Event::Encrypted { key, nonce, tag } } = seen {
            findings.exercise(Rule::NonceUnique);
            let used = Use { key, nonce, tag };
            let is_new = self.unordered.is_empty() && self.rising.add(used);
            if !is_new && self.repeats_with_other_bytes(used) {
                report(node, key, nonce, world, findings);
            }
        }
    }
}

impl NonceUnique {
    #[inline(never)]
    fn repeats_with_other_bytes(&mut self, used: Use) -> bool {
        if self.unordered.is_empty() {
            std::mem::take(&mut self.rising)
                .read_back(|each| _ = self.unordered.insert(each.digest(), each.tag));
        }
        self.unordered.insert(used.digest(), used.tag).is_some_and(|earlier| earlier != used.tag)
    }
}

#[cold]
fn report(node: NodeId, key: Digest, nonce: [u8; 12], world: &World, findings: &mut Findings) {
    let nonce = hex(&nonce);
    let message = format!("{} used key {key:?} and nonce {nonce} again, for other bytes", world[node].name);
    let peer = world.handled_by(node).map(|handling| handling.from);
    findings.fail(CHECK, "a key and nonce were used twice", [node].into_iter().chain(peer), message);
}

#[cfg(test)]
mod tests {
    use crate::discovery::story::*;
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    fn encrypted((key, nonce, bytes): (u8, u8, u8)) -> Event {
        Event::Encrypted { key: Digest::of(&[key]), nonce: [nonce; 12], tag: [bytes; 4] }
    }

    #[test]
    fn a_nonce_from_an_earlier_boot_fails_only_with_the_same_key_and_other_bytes() {
        let mut story = Story::of(super::CHECK);
        story.emit(ADA, encrypted((1, 1, 1))).emit(ADA, encrypted((1, 2, 2))).restart(ADA);
        story.emit(ADA, encrypted((2, 1, 3))).emit(ADA, encrypted((1, 2, 2))).holds();
        story.emit(ADA, encrypted((1, 1, 4))).fails("a key and nonce were used twice");
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

        #[test]
        fn the_shortcut_agrees_with_comparing_every_pair(uses in prop::collection::vec((0..3u8, 0..9u8, 0..2u8), 1..12)) {
            let mut story = Story::of(super::CHECK);
            for &each in &uses {
                story.emit(ADA, encrypted(each));
            }
            let reused = uses.iter().any(|a| uses.iter().any(|b| (a.0, a.1) == (b.0, b.1) && a.2 != b.2));
            if reused { story.fails("a key and nonce were used twice") } else { story.holds() }
        }
    }
}

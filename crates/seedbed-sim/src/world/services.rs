//! Which of one node's UDP ports has the same service as a port of another's.

use seedbed_format::NodeId;
use std::collections::BTreeMap;

/// Linux chooses a port for a socket from here on.
const FIRST_EPHEMERAL: u16 = 32_768;

/// The ports of each node that has sockets, from its first socket to its last. A node that is down keeps them.
#[derive(Default)]
pub(crate) struct Services(BTreeMap<NodeId, Vec<u16>>);

/// A node, and the port of its address.
pub(crate) type Party = (NodeId, u16);

impl Services {
    pub fn note(&mut self, node: NodeId, mut ports: Vec<u16>) {
        ports.dedup();
        self.0.insert(node, ports);
    }

    pub fn forget(&mut self, node: NodeId) {
        self.0.remove(&node);
    }

    /// The port on which `third` has what `owner` has on `port`.
    ///
    /// One node's own port stands for the other's, and any other for itself, if the third has a socket there. Otherwise, or
    /// if all its ports are the owner's shifted by one amount, the sockets are paired in order. A port that Linux chose is
    /// paired with its like, if there is one.
    pub fn counterpart(&self, port: u16, owner: Party, third: Party) -> u16 {
        let [of_owner, of_third] = [&owner, &third]
            .map(|(node, own)| self.0.get(node).map_or(std::slice::from_ref(own), Vec::as_slice));
        let usual = if port == owner.1 { third.1 } else { port };
        let alike = |all: &[u16]| {
            Vec::from_iter(
                all.iter().copied().filter(|&it| (it < FIRST_EPHEMERAL) == (port < FIRST_EPHEMERAL)),
            )
        };
        let (owners, thirds) = (alike(of_owner), alike(of_third));
        let Some(place) = owners.iter().position(|&it| it == port) else { return usual };
        let paired = thirds.get(place).copied().filter(|_| thirds.len() == owners.len());
        let is_shift =
            |to: &u16| owners.iter().zip(&thirds).all(|(a, b)| b.wrapping_sub(*a) == to.wrapping_sub(port));
        let lacked = || thirds.iter().chain(of_third).copied().find(|it| !of_owner.contains(it));
        match of_third.contains(&usual) {
            true => paired.filter(|to| port != owner.1 && is_shift(to)).unwrap_or(usual),
            false => {
                paired.filter(|to| !of_owner.contains(to) || is_shift(to)).or_else(lacked).unwrap_or(usual)
            }
        }
    }
}

#[test]
fn each_port_is_paired_with_that_of_the_same_service() {
    for (of_owner, of_third, expected) in [
        (&[4000, 40_000][..], &[50_000, 4000][..], &[4000, 50_000][..]),
        (&[40_000, 4000], &[4000, 50_000], &[50_000, 4000]),
        (&[4000, 4001, 40_000], &[50_000, 4001, 4000], &[4000, 4001, 50_000]),
        (&[4000, 40_000], &[50_000, 50_001, 4000], &[4000, 50_000]),
        (&[4000], &[50_000, 5353, 4000], &[4000]),
        (&[4001, 40_000], &[50_000, 4002], &[4002, 50_000]),
        (&[40_404, 45_000], &[50_000, 40_404], &[40_404, 50_000]),
        (&[4000, 5001], &[5002, 4000], &[4000, 5002]),
        (&[30_303], &[30_303], &[30_303]),
        (&[30_302], &[30_303], &[30_303]),
        (&[9000], &[30_303], &[30_303]),
        (&[40_000], &[50_000], &[50_000]),
        (&[40_000], &[9000], &[9000]),
        (&[9000, 5353], &[9000], &[9000, 5353]),
        (&[5353, 4002, 40_000], &[5353, 4003, 50_000], &[5353, 4003, 50_000]),
        (&[4001, 4002], &[4002, 4003], &[4002, 4003]),
    ] {
        let services = Services([(NodeId(0), of_owner.into()), (NodeId(1), of_third.into())].into());
        let found =
            of_owner.iter().map(|&port| services.counterpart(port, (NodeId(0), 9000), (NodeId(1), 9000)));
        assert_eq!(Vec::from_iter(found), expected, "{of_owner:?} {of_third:?}");
    }
}

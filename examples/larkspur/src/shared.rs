//! The node's costly pure functions, shared through the run's memo.
//!
//! Each gives what its unshared twin gives, bit for bit, and is keyed on every byte that its result depends on.
//! So a damaged record or signature meets the real check. On real UDP nothing is shared and nothing is supplied.

use std::net::{IpAddr, Ipv6Addr, SocketAddr};

use crate::cipher::{self, Key};
use crate::curve::{self, KeyPair, PublicKey, Signature};
use crate::exposed;
use crate::id::Id;
use crate::node::Context;
use crate::wire::Malformed;
use crate::wire::record::Record;

const RECORD: &str = "enr";
const KEY_PAIR: &str = "secp256k1 key pair";
const SECRET_KEY: &str = "secp256k1 secret";
const HANDSHAKE: &str = "discv5 handshake";

/// No compressed point starts with 0.
const NO_POINT: PublicKey = [0; 33];

/// The node key for `secret`. Its public half determines its secret half, so that too is a pure function.
pub fn node_key(cx: &mut Context, secret: [u8; 32]) -> KeyPair {
    let key = KeyPair::from_bytes(&cx.shared(KEY_PAIR, &[&secret], || KeyPair::new(secret).to_bytes()));
    cx.supply(SECRET_KEY, &[&key.public()], &key.secret());
    key
}

/// The record in `bytes`, if it is valid.
pub fn verify_record<'a>(cx: &mut Context, bytes: &'a [u8]) -> Option<Record<&'a [u8]>> {
    unpack(
        &cx.shared(RECORD, &[bytes], || Record::verify(bytes).map_or([0; _], |record| pack(&record))),
        bytes,
    )
}

/// Makes the node's record for its present address, and spares everyone checking it.
pub fn sign_record(cx: &mut Context, key: &KeyPair, seq: u64, payload: &[u8]) -> Result<Record, Malformed> {
    let record = Record::sign_with(key, seq, cx.address(), payload, |digest| signature(cx, key, digest))?;
    cx.supply(RECORD, &[&record.bytes], &pack(&record.view()));
    Ok(record)
}

fn signature(cx: &mut Context, key: &KeyPair, digest: &[u8; 32]) -> Signature {
    let known = cx.recall(SECRET_KEY, &[&key.public()]);
    known.and_then(|secret| exposed::sign(secret, digest)).unwrap_or_else(|| key.sign(digest))
}

/// Both ends of a handshake, and the challenge that it answers.
pub struct Exchange<'a> {
    pub initiator: (&'a Id, &'a PublicKey),
    pub recipient: (&'a Id, &'a PublicKey),
    pub challenge: &'a [u8],
}

impl Exchange<'_> {
    /// Answers the challenge: the public half of an ephemeral `secret`, the signature, and the session's keys.
    /// It spares the recipient its half of the work.
    pub fn initiate(
        &self,
        cx: &mut Context,
        ours: &KeyPair,
        secret: [u8; 32],
    ) -> Option<(PublicKey, Signature, [Key; 2])> {
        let known = cx.recall(SECRET_KEY, &[self.recipient.1]);
        let [ephemeral, point] =
            known.and_then(|known| exposed::key_and_agreement(secret, known)).or_else(|| {
                let ephemeral = KeyPair::new(secret);
                Some([ephemeral.public(), ephemeral.agree(self.recipient.1)?])
            })?;
        let (signature, keys) = (signature(cx, ours, &self.proof(&ephemeral)), self.keys(&point));
        cx.supply(HANDSHAKE, &self.inputs(&ephemeral, &signature), &pack_verdict(Some(keys)));
        Some((ephemeral, signature, keys))
    }

    /// The session's keys, if the initiator made `signature` and `ephemeral` is on the curve.
    pub fn accept(
        &self,
        cx: &mut Context,
        ours: &KeyPair,
        ephemeral: &PublicKey,
        signature: &Signature,
    ) -> Option<[Key; 2]> {
        let inputs = self.inputs(ephemeral, signature);
        let [is_valid, keys @ ..] = cx.recall(HANDSHAKE, &inputs).unwrap_or_else(|| {
            let (key, proof) = (self.initiator.1, self.proof(ephemeral));
            let known = cx.recall(SECRET_KEY, &[key]);
            cx.shared(HANDSHAKE, &inputs, || {
                let exposed = known.and_then(|secret| exposed::verify(secret, &proof, signature));
                let is_signed = exposed.unwrap_or_else(|| curve::signer(key, &proof, signature).is_some());
                pack_verdict(is_signed.then(|| Some(self.keys(&ours.agree(ephemeral)?))).flatten())
            })
        });
        (is_valid != 0).then(|| bytemuck::cast(keys))
    }

    fn proof(&self, ephemeral: &PublicKey) -> [u8; 32] {
        curve::identity_proof(self.challenge, ephemeral, self.recipient.0)
    }

    fn keys(&self, point: &PublicKey) -> [Key; 2] {
        cipher::derive_keys(point, self.challenge, self.initiator.0, self.recipient.0)
    }

    fn inputs<'a>(&'a self, ephemeral: &'a PublicKey, signature: &'a Signature) -> [&'a [u8]; 7] {
        let Exchange { initiator, recipient, challenge } = self;
        [&initiator.0.0, initiator.1, &recipient.0.0, recipient.1, challenge, ephemeral, signature]
    }
}

/// Whether a handshake is valid, then its keys.
fn pack_verdict(keys: Option<[Key; 2]>) -> [u8; 1 + 32] {
    let mut packed = [keys.is_some().into(); _];
    packed[1..].copy_from_slice(keys.unwrap_or_default().as_flattened());
    packed
}

/// A record's key, id, sequence number, IP version (or 0), IP address and port. All zeros for an invalid one.
type Packed = [u8; 33 + 32 + 8 + 1 + 16 + 2];

fn pack(record: &Record<&[u8]>) -> Packed {
    let (version, ip) = match record.addr.map(|addr| addr.ip()) {
        None => (0, Ipv6Addr::UNSPECIFIED),
        Some(IpAddr::V4(ip)) => (4, ip.to_ipv6_mapped()),
        Some(IpAddr::V6(ip)) => (6, ip),
    };
    let (seq, port) = (record.seq.to_le_bytes(), record.addr.map_or(0, |addr| addr.port()).to_le_bytes());
    let fields = [&record.key[..], &record.id.0, &seq, &[version], &ip.octets(), &port];
    fields.concat().try_into().expect("the fields add up to the length")
}

#[inline]
fn unpack<'a>(packed: &Packed, bytes: &'a [u8]) -> Option<Record<&'a [u8]>> {
    let (&key, rest) = packed.split_first_chunk().filter(|(key, _)| **key != NO_POINT)?;
    let (&id, rest) = rest.split_first_chunk()?;
    let (&seq, rest) = rest.split_first_chunk()?;
    let (&version, rest) = rest.split_first()?;
    let (&ip, port) = rest.split_first_chunk::<16>()?;
    let (ip, port) = (Ipv6Addr::from(ip), u16::from_le_bytes(*port.first_chunk()?));
    let addr = match version {
        0 => None,
        4 => Some(SocketAddr::new(ip.to_canonical(), port)),
        _ => Some(SocketAddr::new(ip.into(), port)),
    };
    Some(Record { id: Id(id), seq: u64::from_le_bytes(seq), addr, key, bytes })
}

#[cfg(test)]
mod tests {
    use seedbed::{Faults, Scenario, Strategy, Unsealed, execute};
    use seedbed_format::{Attempt, Choices, Conclusion, Run};
    use seedbed_node::Node;

    use super::*;

    /// A node that plays both ends of a handshake. What it supplies reaches the memo once its handler returns.
    struct BothEnds;

    impl Node for BothEnds {
        type Config = ();
        type Command = bool;
        type Event = seedbed_node::discovery::Event;

        fn boot((): &(), _: &mut Context) -> Self {
            Self
        }

        fn on_command(&mut self, cx: &mut Context, accepts: bool) {
            let [ada, bob, cy] = [1, 2, 3].map(|byte| node_key(cx, [byte; 32]));
            let [(ada_id, ada_key), (bob_id, bob_key), (cy_id, cy_key)] =
                [&ada, &bob, &cy].map(|key| (key.id(), key.public()));
            let true_one = Exchange {
                initiator: (&ada_id, &ada_key),
                recipient: (&bob_id, &bob_key),
                challenge: b"who?",
            };
            let (ephemeral, signature, keys) = true_one.initiate(cx, &ada, [4; 32]).unwrap();
            if !accepts {
                return;
            }
            assert!(cx.recall::<33>(HANDSHAKE, &true_one.inputs(&ephemeral, &signature)).is_some());
            assert_eq!(true_one.accept(cx, &bob, &ephemeral, &signature), Some(keys));

            let mut forged = signature;
            forged[40] ^= 1;
            let cases = [
                (Exchange { initiator: (&cy_id, &ada_key), ..true_one }, &bob, ephemeral, signature),
                (Exchange { initiator: (&ada_id, &cy_key), ..true_one }, &bob, ephemeral, signature),
                (Exchange { recipient: (&cy_id, &bob_key), ..true_one }, &bob, ephemeral, signature),
                (Exchange { recipient: (&bob_id, &cy_key), ..true_one }, &cy, ephemeral, signature),
                (Exchange { challenge: b"who!", ..true_one }, &bob, ephemeral, signature),
                (Exchange { ..true_one }, &bob, cy_key, signature),
                (Exchange { ..true_one }, &bob, ephemeral, forged),
            ];
            for (number, (exchange, ours, ephemeral, signature)) in cases.into_iter().enumerate() {
                let real = curve::signer(exchange.initiator.1, &exchange.proof(&ephemeral), &signature)
                    .map(|_| exchange.keys(&ours.agree(&ephemeral).unwrap()));
                assert_ne!(real, Some(keys), "input {number}");
                assert_eq!(exchange.accept(cx, ours, &ephemeral, &signature), real, "input {number}");
            }
        }

        fn on_datagram(&mut self, _: &mut Context, _: SocketAddr, _: &[u8]) {}
    }

    #[test]
    fn a_handshake_with_any_input_changed_meets_the_real_check() {
        let scenario = Scenario {
            name: "both-ends",
            parameters: Vec::new,
            faults: Faults::empty(),
            body: |stage| {
                stage.play::<BothEnds>(|sim| {
                    let node = sim.start("both", ());
                    sim.command(node, false);
                    sim.command(node, true);
                    sim.run_for(seedbed::secs(1))
                })
            },
        };
        let run =
            Run { scenario: scenario.name.into(), parameters: [].into(), strategy: Strategy::Plain, seed: 0 };
        let ending = execute(&scenario, &Attempt::new(run, Choices::Strategy), Box::new(Unsealed(|_| {})));
        assert_eq!(ending.conclusion, Conclusion::Passed);
    }
}

//! Signature checks, which the nodes of a simulated run share through its memo.
//!
//! Only public bytes go into the memo. Each result is keyed on every byte that it depends on, so a damaged record or
//! signature meets the real check. On real UDP nothing is shared.

use seedbed_discv5::curve::{self, KeyPair, PublicKey, Signature};
use seedbed_discv5::id::Id;
use seedbed_discv5::record::Record;

use crate::node::Context;

const RECORD_SIGNER: &str = "discv5 record signer";
const SIGNATURE_IS_VALID: &str = "secp256k1 signature is valid";

/// Stands in the memo for the signer of a record whose signature is wrong. No key is known to have this id.
const NOBODY: Id = Id([0; 32]);

/// The record in `bytes`, if it is valid.
pub fn verify_record(cx: &mut Context, bytes: &[u8]) -> Option<Record> {
    let record = Record::verify_with(bytes, |check| {
        let signer = Id(cx.shared(RECORD_SIGNER, &[bytes], || check().unwrap_or(NOBODY).0));
        (signer != NOBODY).then_some(signer)
    });
    record.ok()
}

/// Signs a digest, and tells the memo that the signature is valid, which spares its recipient the check.
pub fn sign(cx: &mut Context, key: &KeyPair, digest: &[u8; 32]) -> Signature {
    let signature = key.sign(digest);
    cx.supply(SIGNATURE_IS_VALID, &[&key.public(), digest, &signature], &[u8::from(true)]);
    signature
}

/// Whether the holder of `key` signed `digest`.
pub fn verify(cx: &mut Context, key: &PublicKey, digest: &[u8; 32], signature: &Signature) -> bool {
    let check = || [u8::from(curve::signer(key, digest, signature).is_some())];
    cx.shared(SIGNATURE_IS_VALID, &[key, digest, signature], check) == [u8::from(true)]
}

#[cfg(test)]
mod tests {
    use std::net::SocketAddr;

    use seedbed::Faults;
    use seedbed::backend::{Scenario, Unsealed, execute};
    use seedbed_format::Strategy;
    use seedbed_format::{Attempt, Choices, Conclusion, Run};
    use seedbed_node::Node;

    use super::*;

    /// A node that checks signatures at boot and again on command, when the memo holds the results of the first time.
    struct Checker;

    fn check_signatures(cx: &mut Context) {
        let [ada, bob] = [[1; 32], [2; 32]].map(KeyPair::new);
        let signature = sign(cx, &ada, &[3; 32]);
        let mut forged = signature;
        forged[40] ^= 1;
        assert!(verify(cx, &ada.public(), &[3; 32], &signature));
        assert!(!verify(cx, &bob.public(), &[3; 32], &signature));
        assert!(!verify(cx, &ada.public(), &[4; 32], &signature));
        assert!(!verify(cx, &ada.public(), &[3; 32], &forged));

        let record = Record::sign(&ada, 1, cx.address(), b"payload").unwrap();
        let mut damaged = record.bytes.clone();
        *damaged.last_mut().unwrap() ^= 1;
        assert_eq!(verify_record(cx, &record.bytes), Some(record));
        assert_eq!(verify_record(cx, &damaged), None);
    }

    impl Node for Checker {
        type Config = ();
        type Command = ();
        type Event = seedbed_node::discovery::Event;

        fn boot((): &(), cx: &mut Context) -> Self {
            check_signatures(cx);
            Self
        }

        fn on_command(&mut self, cx: &mut Context, (): ()) {
            check_signatures(cx);
        }

        fn on_datagram(&mut self, _: &mut Context, _: SocketAddr, _: &[u8]) {}
    }

    #[test]
    fn a_signature_with_any_input_changed_meets_the_real_check() {
        let scenario = Scenario {
            name: "signatures",
            parameters: Vec::new,
            faults: Faults::empty(),
            body: |stage| {
                stage.play::<Checker>(|sim| {
                    let node = sim.start("checker", ());
                    sim.command(node, ());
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

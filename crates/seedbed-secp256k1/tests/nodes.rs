//! Nodes get the libraries' own results, for good input and for damaged input, with sharing on and off.

use std::hint::black_box;
use std::net::SocketAddr;

use alloy_rlp::{Decodable, Encodable};
use enr::EnrPublicKey;
use k256::ProjectivePoint;
use k256::ecdsa::signature::DigestSigner;
use k256::ecdsa::{SigningKey, VerifyingKey};
use k256::elliptic_curve::ops::MulByGeneratorVartime;
use secp256k1::{Message, PublicKey, Secp256k1, SecretKey, ecdh, ecdsa};
use seedbed::Dice;
use seedbed::prelude::*;
use seedbed_format::log::{Filter, What};
use seedbed_format::{Attempt, Choices, Digest, Run, Strategy};
use seedbed_runner::{Build, Options, Runner};

seedbed_secp256k1::share!();

type Enr = enr::Enr<SigningKey>;

/// Flips one bit, half of the time.
fn damaged(bytes: &[u8], dice: &mut Dice) -> Vec<u8> {
    let mut bytes = bytes.to_vec();
    if dice.chance(1, 2) {
        let bit = dice.bits() as usize % (8 * bytes.len());
        bytes[bit / 8] ^= 1 << (bit % 8);
    }
    bytes
}

/// An encoded record, and a byte that is no part of it. The library's own signatures are random.
fn record(key: &SigningKey, seq: u64) -> Vec<u8> {
    let public = key.verifying_key().encode();
    let content: [&dyn Encodable; _] = [&seq, &"id", &"v4", &"secp256k1", &&public[..]];
    let list = |items: &[&dyn Encodable]| {
        let mut bytes = Vec::new();
        alloy_rlp::encode_list::<_, dyn Encodable>(items, &mut bytes);
        bytes
    };
    let signature: k256::ecdsa::Signature =
        key.sign_digest(|digest: &mut sha3::Keccak256| sha3::Digest::update(digest, list(&content)));
    [list(&[&[&&signature.to_bytes()[..] as _], &content[..]].concat()), vec![0]].concat()
}

/// Has both libraries make keys, agree and check signatures, and describes each result. The keys are few, so they recur.
fn exercise(seed: u64) -> Vec<String> {
    let (dice, curve) = (&mut Dice::new(seed, "exercise"), Secp256k1::new());
    let round = |_| {
        let [ours, theirs, content] = [(); 3].map(|()| [1 + (dice.bits() % 3) as u8; 32]);
        let [our_key, their_key] =
            [ours, theirs].map(|secret| SigningKey::from_bytes(&secret.into()).unwrap());
        let [ours, theirs] = [ours, theirs].map(|secret| SecretKey::from_byte_array(secret).unwrap());
        let sent = damaged(&theirs.public_key(&curve).serialize(), dice);

        let signature: k256::ecdsa::Signature =
            their_key.sign_digest(|digest: &mut sha3::Keccak256| sha3::Digest::update(digest, content));
        let signature = damaged(&signature.to_bytes(), dice);
        let by_k256 = VerifyingKey::from_sec1_bytes(&sent).ok().map(|key| {
            let agreed = ProjectivePoint::from(key.as_affine()) * **our_key.as_nonzero_scalar();
            (agreed.to_affine(), key.verify_v4(&content, &signature))
        });

        let digest = Message::from_digest(content);
        let signature = damaged(&curve.sign_ecdsa(digest, &theirs).serialize_compact(), dice);
        let by_libsecp256k1 = PublicKey::from_slice(&sent).ok().map(|key| {
            let checked = ecdsa::Signature::from_compact(&signature)
                .and_then(|it| curve.verify_ecdsa(digest, &it, &key));
            (
                ecdh::SharedSecret::new(&key, &ours).secret_bytes(),
                ecdh::shared_secret_point(&key, &ours),
                checked,
            )
        });
        let record = damaged(&record(&their_key, content[0].into()), dice);
        let rest = &mut &record[..];
        let decoded = Enr::decode(rest).map(|record| alloy_rlp::encode(&record));
        format!("{by_k256:?} {by_libsecp256k1:?} {decoded:?} {}", rest.len())
    };
    (0..30).map(round).chain([recombined_verdicts(&mut Dice::new(seed, "recombined"))]).collect()
}

/// Checks signatures whose `r` the run has made: each `s`, and its opposite, with each `r`, message and key.
fn recombined_verdicts(dice: &mut Dice) -> String {
    let curve = Secp256k1::new();
    let secrets = [(); 2].map(|()| SecretKey::from_byte_array([1 + dice.below(200) as u8; 32]).unwrap());
    let drawn = SecretKey::from_byte_array([1 + dice.below(200) as u8; 32]).unwrap();
    // A signature is also valid for the opposite key and message.
    let keys = [secrets[0], secrets[1], secrets[0].negate()].map(|secret| secret.public_key(&curve));
    let messages =
        [drawn.secret_bytes(), drawn.negate().secret_bytes(), [0; 32], [0xff; 32]].map(Message::from_digest);
    let made = messages.map(|message| curve.sign_ecdsa(message, &secrets[0]).serialize_compact());
    let mut verdicts = String::new();
    for (one, other) in made.iter().flat_map(|one| made.iter().map(move |other| (one, other))) {
        let s = SecretKey::from_byte_array(*other.last_chunk().unwrap()).unwrap();
        for s in [s.secret_bytes(), s.negate().secret_bytes(), [0; 32]] {
            let signature = ecdsa::Signature::from_compact(&[&one[..32], &s].concat()).unwrap();
            let check = |message| keys.map(|key| curve.verify_ecdsa(message, &signature, &key).is_ok());
            verdicts += &format!("{:?}", messages.map(check));
        }
    }
    verdicts
}

fn digest(results: &[String]) -> String {
    Digest::of(results.concat().as_bytes()).to_string()
}

/// Reports its results, then the bytes of a projective point, and an address.
struct Exerciser;

impl Node for Exerciser {
    type Config = u64;
    type Command = ();
    type Event = String;

    fn boot(&seed: &u64, cx: &mut Context<String>) -> Self {
        cx.emit(&digest(&exercise(seed)));
        let point = ProjectivePoint::mul_by_generator(&7u64.into()) * k256::Scalar::from(9u64);
        let key = ProjectivePoint::mul_by_generator(&black_box(7u64.into()));
        let opposite =
            ProjectivePoint::mul_by_generator_and_mul_add_vartime(&0u64.into(), &-k256::Scalar::ONE, &key);
        cx.emit(&format!("{:p} {}", Box::new(0), digest(&[format!("{point:?} {opposite:?}")])));
        Self
    }

    fn on_datagram(&mut self, _: &mut Context<String>, _: SocketAddr, _: &[u8]) {}
}

/// The second node repeats the first one's work.
#[seedbed::scenario]
fn exercisers(sim: &mut Sim<Exerciser>) -> Outcome {
    let seed = sim.seed();
    sim.start("ada", seed);
    sim.start("bob", seed);
    sim.run_for(secs(1))
}

fn runner() -> Runner {
    Runner::start(&Build::open(&std::env::current_exe().unwrap()).unwrap(), Options::default()).unwrap()
}

#[test]
fn every_hook_is_placed_and_passes_its_trial() {
    assert_eq!(
        runner().warnings().filter(|warning| warning.contains("not shared")).collect::<Vec<_>>(),
        [""; 0]
    );
}

#[test]
fn nodes_get_the_results_of_a_process_without_hooks() {
    let mut runner = runner();
    for seed in 0..4 {
        let plain = exercise(seed);
        for outcome in
            ["true)", "false)", "Ok(())", "IncorrectSignature", "None", "Ok([248", "Invalid Signature"]
        {
            assert!(plain.iter().any(|result| result.contains(outcome)), "seed {seed} never has {outcome}");
        }
        let hashes = ["true", "false"].map(|sharing| {
            let parameters = [("sharing".into(), sharing.into())].into();
            let run = Run { scenario: "exercisers".into(), parameters, strategy: Strategy::Plain, seed };
            let attempt = Attempt { log: Some(Filter::default()), ..Attempt::new(run, Choices::Strategy) };
            let mut agreeing = 0;
            let ending = runner.attempt(&attempt, |entry| {
                agreeing +=
                    u32::from(matches!(entry.what, What::Event(text) if text.contains(&digest(&plain))));
            });
            assert_eq!(agreeing, 2, "seed {seed}, sharing={sharing}");
            ending.unwrap().log_hash
        });
        assert_eq!(hashes[0], hashes[1]);
    }
}

/// Reports whether each value of a record that it has decoded is its alone.
struct Editor;

impl Node for Editor {
    type Config = ();
    type Command = ();
    type Event = bool;

    fn boot((): &(), cx: &mut Context<bool>) -> Self {
        let decode: fn(&mut &[u8]) -> alloy_rlp::Result<Enr> = Enr::decode;
        let key = SigningKey::from_bytes(&[1; 32].into()).unwrap();
        let decoded = black_box(decode)(&mut &record(&key, 1)[..]).unwrap();
        cx.emit(&decoded.into_iter().all(|(_, value)| value.try_into_mut().is_ok()));
        Self
    }

    fn on_datagram(&mut self, _: &mut Context<bool>, _: SocketAddr, _: &[u8]) {}
}

#[seedbed::test(seeds = 1)]
fn a_decoded_record_is_the_nodes_own(sim: &mut Sim<Editor>) -> Outcome {
    sim.start("ada", ());
    sim.start("bob", ());
    sim.wait(event!(true).times(2)).within(secs(1)).map(drop)
}

/// Holds the thousand records of the latest round.
struct Collector(Vec<Enr>);

impl Node for Collector {
    type Config = ();
    type Command = u64;
    type Event = usize;

    fn boot((): &(), _: &mut Context<usize>) -> Self {
        Self(Vec::new())
    }

    fn on_command(&mut self, cx: &mut Context<usize>, round: u64) {
        let key = SigningKey::from_bytes(&[1; 32].into()).unwrap();
        let decode: fn(&mut &[u8]) -> alloy_rlp::Result<Enr> = Enr::decode;
        let make =
            |seq| Enr::builder().seq(round * 1000 + seq).add_value("z", &[7u8; 100]).build(&key).unwrap();
        self.0 =
            (0..1000).map(|seq| black_box(decode)(&mut &alloy_rlp::encode(make(seq))[..]).unwrap()).collect();
        cx.emit(&self.0.len());
    }

    fn on_datagram(&mut self, _: &mut Context<usize>, _: SocketAddr, _: &[u8]) {}
}

#[seedbed::scenario]
fn collects(sim: &mut Sim<Collector>) -> Outcome {
    let ada = sim.start("ada", ());
    for round in 0..80 {
        sim.command(ada, round);
        sim.wait(event!(1000)).within(secs(1))?;
        sim.restart(ada);
    }
    Ok(())
}

#[test]
fn a_crash_frees_the_records_that_its_node_held() {
    let build = Build::open(&std::env::current_exe().unwrap()).unwrap();
    let mut runner = Runner::start(&build, Options { memory_limit: 24 << 20, ..Options::default() }).unwrap();
    let run = Run { scenario: "collects".into(), parameters: [].into(), strategy: Strategy::Plain, seed: 0 };
    let ending = runner.attempt(&Attempt::new(run, Choices::Strategy), drop).unwrap();
    assert_eq!(ending.conclusion, seedbed_format::Conclusion::Passed);
}

/// Makes a key at each level of an endless recursion.
struct Diver;

#[inline(never)]
fn dive(curve: &Secp256k1<secp256k1::All>, secret: &SecretKey) {
    let key = secret.public_key(curve);
    if black_box(true) {
        dive(curve, secret);
    }
    black_box(key);
}

impl Node for Diver {
    type Config = ();
    type Command = ();
    type Event = ();

    fn boot((): &(), _: &mut Context<()>) -> Self {
        dive(&Secp256k1::new(), &SecretKey::from_byte_array([1; 32]).unwrap());
        Self
    }

    fn on_datagram(&mut self, _: &mut Context<()>, _: SocketAddr, _: &[u8]) {}
}

#[seedbed::scenario]
fn diver(sim: &mut Sim<Diver>) -> Outcome {
    sim.start("ada", ());
    sim.run_for(secs(1))
}

#[test]
fn an_overflow_inside_a_hook_names_the_recursive_function() {
    let mut runner = runner();
    for seed in 0..12 {
        let run = Run { scenario: "diver".into(), parameters: [].into(), strategy: Strategy::Plain, seed };
        let ending = runner.attempt(&Attempt::new(run, Choices::Strategy), drop).unwrap();
        let conclusion = format!("{:?}", ending.conclusion);
        assert!(conclusion.contains("`dive`"), "seed {seed}: {conclusion}");
    }
}

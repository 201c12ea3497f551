//! The stock scenario catches each defect, and sharing results among nodes changes nothing in it.

use larkspur::{Config, Defects, Larkspur};
use seedbed::discovery::{Network, NodeType};
use seedbed::{Faults, Parameter, Scenario, Strategy, Unsealed, execute, secs};
use seedbed_format::{Attempt, Choices, Conclusion, Ending, Run};

const SCENARIO: Scenario = Scenario {
    name: "network",
    parameters: || {
        let network = Network { nodes: 30, duration: secs(30), ..Network::STOCK };
        network.parameters().into_iter().chain([Parameter::new("defect", "none")]).collect()
    },
    faults: Faults::empty(),
    body: |stage| {
        stage.play::<Larkspur>(|sim| {
            let defects: Defects = sim.param("defect")?;
            let config = move |identity, bootnodes| Config::new(identity, bootnodes).with_defects(defects);
            Network::read(sim)?.run(sim, &[NodeType::of::<Larkspur>(config)])
        })
    },
};

fn play(seed: u64, set: &[(&str, &str)]) -> Ending {
    let parameters = set.iter().map(|&(name, value)| (name.into(), value.into())).collect();
    let run = Run { scenario: SCENARIO.name.into(), parameters, strategy: Strategy::Guided, seed };
    execute(&SCENARIO, &Attempt::new(run, Choices::Strategy), Box::new(Unsealed(|_| {})))
}

#[test]
fn the_log_is_the_same_without_sharing() {
    for seed in 0..2 {
        let [shared, unshared] =
            ["true", "false"].map(|sharing| play(seed, &[("nodes", "8"), ("sharing", sharing)]));
        assert_eq!(shared.conclusion, Conclusion::Passed);
        assert_eq!(shared.log_hash, unshared.log_hash);
    }
}

fn assert_caught(defect: &str, check: &str) {
    let fails = |seed| {
        let conclusion = play(seed, &[("defect", defect), ("checks", check)]).conclusion;
        matches!(conclusion, Conclusion::Failed(failure) if failure.check == check)
    };
    assert!((0..500).any(fails), "{check} never caught {defect}");
}

macro_rules! catches {
    ($($check:ident: $($defect:ident),*;)*) => {$(
        mod $check {$(
            #[test]
            fn $defect() {
                let name = |identifier: &str| identifier.replace('_', "-");
                super::assert_caught(&name(stringify!($defect)), &name(stringify!($check)));
            }
        )*}
    )*};
}

catches! {
    undisturbed_request_succeeds: crossed_handshake_keys, challenge_not_resent, handshake_state_stuck,
        parallel_openers, zero_total_hang, record_refresh_bans_peer;
    valid_handshake_accepted: challenge_overwritten, bad_handshake_burns_challenge, moved_peer_ignored;
    reply_whole: first_part_only, duplicate_part_counted, parts_mixed_across_restart, part_cap_too_low;
    record_monotonic: seq_reset_on_restart, hearsay_overwrites_record;
    request_ends_once: reply_at_deadline, request_stranded;
    reply_matches_request: request_id_reused;
    nonce_unique: challenge_repeated_after_restart;
    datagram_fits: oversize_reply;
    recovers: pong_wrong_seq;
}

//! A new bug behind a listed one of the same check, when shrinking has little budget.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;

use seedbed::prelude::*;
use seedbed_format::{Artifact, KnownFailure, KnownFailures, Seeds, Series, Strategy};
use seedbed_runner::{Build, JudgedRun, Options, Runner};
use serde::{Deserialize, Serialize};

const FAULTS: [&str; 3] = ["loss", "duplicate", "restart"];

/// It shows at this `fault`, once the server has heard from a `crowd` and has missed this many beats.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Bug {
    words: String,
    fault: String,
    crowd: usize,
    missed: usize,
}

impl Bug {
    fn parse(text: &str) -> Self {
        let [words, fault, crowd, missed] = Vec::from_iter(text.split(':'))[..] else { panic!("{text}") };
        Self {
            words: words.into(),
            fault: fault.into(),
            crowd: crowd.parse().unwrap(),
            missed: missed.parse().unwrap(),
        }
    }
}

/// Clients send numbered beats to a server, which has the bugs.
pub struct Peer {
    server: Option<SocketAddr>,
    bugs: Vec<Bug>,
    /// When it booted, in milliseconds, and its latest beat.
    beat: [u16; 2],
    heard: BTreeMap<SocketAddr, BTreeSet<[u16; 2]>>,
    missed: usize,
}

impl Node for Peer {
    type Config = (Option<SocketAddr>, Vec<Bug>);
    type Command = ();
    type Event = String;

    fn boot((server, bugs): &Self::Config, cx: &mut Context<String>) -> Self {
        cx.set_timer(millis(100), 0);
        let beat = [cx.now().elapsed().as_millis() as u16, 0];
        Self { server: *server, bugs: bugs.clone(), beat, heard: BTreeMap::new(), missed: 0 }
    }

    fn on_timer(&mut self, cx: &mut Context<String>, _: u64) {
        let Some(server) = self.server else { return };
        self.beat[1] += 1;
        cx.send(server, self.beat.map(u16::to_le_bytes).as_flattened(), Label::NONE);
        cx.set_timer(millis(100), 0);
    }

    fn on_datagram(&mut self, cx: &mut Context<String>, from: SocketAddr, bytes: &[u8]) {
        let [boot, beat] = [0, 2].map(|at| u16::from_le_bytes([bytes[at], bytes[at + 1]]));
        let heard = self.heard.entry(from).or_default();
        let fault = match heard.last().copied() {
            _ if heard.contains(&[boot, beat]) => "duplicate",
            Some([last, _]) if last < boot => "restart",
            Some([last, before]) if last == boot && before + 1 < beat => "loss",
            _ => "",
        };
        heard.insert([boot, beat]);
        self.missed += usize::from(fault == "loss");
        let is_met =
            |bug: &&Bug| bug.fault == fault && self.heard.len() >= bug.crowd && self.missed >= bug.missed;
        self.bugs.iter().filter(is_met).for_each(|bug| cx.emit(&bug.words));
    }
}

#[seedbed::scenario(faults = [drop, duplicate, restart], params(bugs = "", clients = 2, seconds = 4))]
fn misses_beats(sim: &mut Sim<Peer>) -> Outcome {
    let (bugs, clients, seconds) =
        (sim.param::<String>("bugs")?, sim.param("clients")?, sim.param("seconds")?);
    beat(sim, &bugs, clients, seconds)
}

/// Each of the `bugs` is written `words:fault:crowd:missed`.
pub fn beat(sim: &mut Sim<Peer>, bugs: &str, clients: usize, seconds: u64) -> Outcome {
    let bugs = Vec::from_iter(bugs.split(' ').map(Bug::parse));
    sim.allow_any_workload();
    let server = sim.start("server", (None, bugs));
    sim.start_many(clients, (Some(sim.view().address(server)), Vec::new()));
    sim.never("no complaint", event!(_)).during(secs(seconds))
}

/// The runs that fail, as they are asked for.
fn failures(
    budget: u64,
    bugs: &str,
    clients: usize,
    seconds: u64,
) -> impl Iterator<Item = JudgedRun> + use<> {
    let build = Build::open(&std::env::current_exe().unwrap()).unwrap();
    let mut runner = Runner::start(&build, Options { shrink_budget: budget, ..Options::default() }).unwrap();
    let settings =
        [("bugs", bugs.into()), ("clients", clients.to_string()), ("seconds", seconds.to_string())];
    let judge = move |seed| {
        let mut run =
            Series { strategy: Strategy::Dense, ..Series::new("misses_beats", Seeds::only(seed)) }.run(seed);
        run.parameters.extend(settings.clone().map(|(name, value)| (name.into(), value)));
        runner.run(&run).unwrap()
    };
    (0..200).map(judge).filter(|judged| judged.trace.artifact().is_some())
}

fn artifact(judged: &JudgedRun) -> &Artifact {
    judged.trace.artifact().unwrap()
}

fn list_of(runs: &[&JudgedRun]) -> KnownFailures {
    KnownFailures(runs.iter().map(|it| KnownFailure::new(artifact(it).group(), "later")).collect())
}

/// A failure of a bug that needs only this fault, shrunk with budget to spare.
fn plain(fault: &str) -> JudgedRun {
    failures(200_000, &format!("stale:{fault}:0:0"), 1, 4).next().unwrap()
}

#[test]
fn a_second_bug_is_excused_only_if_it_needs_what_the_listed_one_does() {
    let listed = FAULTS.map(plain);
    assert_eq!(BTreeSet::from_iter(listed.iter().map(|it| artifact(it).group())).len(), FAULTS.len());
    let (mut rng, mut spent, mut with_new) = (fastrand::Rng::with_seed(1), 0, 0);
    for trial in 0..27 {
        let (old, new) = (trial % 3, trial / 3 % 3);
        let (clients, budget) = (rng.usize(3..20), [0, 3000, 30_000][rng.usize(..3)]);
        let (crowd, late) = (rng.usize(1..=clients), rng.usize(..3));
        let bugs = format!("stale:{}:0:{} overflow:{}:{crowd}:0", FAULTS[old], 3 * late, FAULTS[new]);
        let list = list_of(&[&listed[old]]);
        for judged in failures(budget, &bugs, clients, rng.u64(2..6)).take(4) {
            let is_new = artifact(&judged).original.failure.message.contains("overflow");
            let has_symptom = !is_new || new == old;
            let context =
                format!("{bugs}, budget {budget}, {:?}: {:?}", judged.trace.run, judged.verdict.failures);
            assert_eq!(list.accepts("misses_beats", &judged.verdict), has_symptom, "{context}");
            assert!(list_of(&[&judged]).accepts("misses_beats", &judged.verdict), "{context}");
            spent += usize::from(artifact(&judged).is_out_of_budget);
            with_new += usize::from(!has_symptom);
        }
    }
    assert!(spent > 50 && with_new > 20, "{spent} spent their budget, and {with_new} had a new symptom");
}

#[test]
fn a_failure_too_large_to_decide_is_excused_only_if_each_id_that_it_may_have_is_listed() {
    let large = failures(0, "overflow:duplicate:0:300", 20, 30).next().unwrap();
    let (loss, duplicate) = (plain("loss"), plain("duplicate"));

    for (listed, missing) in [(&loss, &duplicate), (&duplicate, &loss)] {
        let list = list_of(&[listed]);
        assert!(
            list.lists_all("misses_beats", &large.verdict) && !list.accepts("misses_beats", &large.verdict)
        );
        let doubt = list.doubt_of("misses_beats", &large.verdict).unwrap();
        assert!(doubt.contains(&artifact(missing).group().to_string()), "{doubt}");
    }
    assert!(list_of(&[&loss, &duplicate]).accepts("misses_beats", &large.verdict));
    assert!(!list_of(&[&plain("restart")]).lists_all("misses_beats", &large.verdict));
}

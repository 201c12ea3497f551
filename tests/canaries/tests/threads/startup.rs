//! Every boot starts as a process of its own would, on a simulated machine.

use std::collections::BTreeSet;
use std::sync::Mutex;
use std::time::{Instant, SystemTime};

use seedbed::{Link, Outcome, Sim, Tokio, TokioNode, millis};
use seedbed_format::Run;

use crate::fixture::{events, run, runner, runner_with};

/// What the constructor saw.
static SEEN: Mutex<Vec<String>> = Mutex::new(Vec::new());

#[used]
#[unsafe(link_section = ".init_array")]
static CONSTRUCTOR: extern "C" fn() = {
    extern "C" fn look_around() {
        *SEEN.lock().unwrap() = vec![
            format!("{:?}", Instant::now()),
            format!("{:?}", SystemTime::now()),
            format!("{}", std::process::id()),
            format!("{}", rand::random::<u64>()),
            format!("{:?} {:?}", std::env::var("CANARY").ok(), std::fs::read("/proc/self/stat").ok()),
        ];
    }
    look_around
};

struct Witness;

impl TokioNode for Witness {
    type Config = ();
    type Command = ();
    type Event = String;

    async fn run((): (), link: Link<Self>) {
        let mut seen = SEEN.lock().unwrap();
        seen.iter().for_each(|line| link.emit(line));
        // This changes the constructor's allocation in place, so another boot would see it if they shared it.
        seen[4].make_ascii_uppercase();
    }
}

fn seen() -> Vec<String> {
    SEEN.lock().unwrap().clone()
}

/// Two nodes boot at one instant, and one boots again.
#[seedbed::scenario(params(lines = seen().len(), last = seen()[4].clone()))]
fn constructors(sim: &mut Sim<Tokio<Witness>>) -> Outcome {
    let (ada, _) = (sim.start("ada", ()), sim.start("bob", ()));
    sim.run_for(millis(10))?;
    sim.restart(ada);
    sim.run_for(millis(10))
}

#[test]
fn constructors_see_nothing_of_the_real_machine() {
    let mut elsewhere = runner_with(|options| options.wrapper = ["env", "CANARY=1"].map(Into::into).into());
    let (_, seen) = events(&mut runner(), &run("constructors", &[]));
    assert_eq!(events(&mut elsewhere, &run("constructors", &[])).1, seen);
    assert_eq!(Vec::from_iter(seen.chunks(5).map(|boot| &boot[4])), [r#""None None""#; 3]);
    let listed = &elsewhere.scenario("constructors").unwrap().parameters;
    assert_eq!(Vec::from_iter(listed.iter().map(|it| &it.default)), ["5", "None None"]);
}

#[test]
fn clocks_process_ids_and_entropy_differ_by_node_boot_and_seed() {
    let mut runner = runner();
    let seen = (0..4).flat_map(|seed| events(&mut runner, &Run { seed, ..run("constructors", &[]) }).1);
    let seen = Vec::from_iter(seen);
    for line in 0..4 {
        assert_eq!(BTreeSet::from_iter(seen.chunks(5).map(|boot| &boot[line])).len(), 4 * 3, "{seen:?}");
    }
}

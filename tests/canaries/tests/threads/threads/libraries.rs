//! The thread-locals of shared libraries.

use std::process::Command;
use std::{fs, mem, thread};

use seedbed::prelude::*;
use seedbed::{Blocking, BlockingNode, Link};

use crate::fixture::{events, run, runner_with};

const SOURCE: &str = "__thread int count = 10; int canary_count(void) { return ++count; }";

/// Counts twice on its main thread, and once on each of two others in between.
struct Counter;

impl BlockingNode for Counter {
    type Config = ();
    type Command = ();
    type Event = [i32; 4];
    const MAY_RETURN: bool = true;

    fn main((): (), link: Link<Blocking<Self>>) {
        // SAFETY: the test has preloaded a function with this name and signature.
        let count: extern "C" fn() -> i32 =
            unsafe { mem::transmute(libc::dlsym(libc::RTLD_DEFAULT, c"canary_count".as_ptr())) };
        let elsewhere = || thread::spawn(move || count()).join().unwrap();
        link.emit(&[count(), elsewhere(), elsewhere(), count()]);
    }
}

#[seedbed::scenario]
fn counts_in_a_library(sim: &mut Sim<Blocking<Counter>>) -> Outcome {
    let (ada, _) = (sim.start("ada", ()), sim.start("bob", ()));
    sim.run_for(secs(1))?;
    sim.restart(ada);
    sim.run_for(secs(1))
}

#[test]
fn every_thread_of_every_boot_has_its_own() {
    let directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    fs::write(directory.path().join("count.c"), SOURCE).unwrap();
    for model in ["global-dynamic", "initial-exec"] {
        let library = directory.path().join(format!("{model}.so"));
        let mut compiler = Command::new("cc");
        compiler.args(["-shared", "-fPIC", &format!("-ftls-model={model}"), "count.c", "-o"]).arg(&library);
        assert!(compiler.current_dir(&directory).status().unwrap().success());
        let wrapper = ["env".into(), format!("LD_PRELOAD={}", library.display()).into()];
        let mut runner = runner_with(|options| options.wrapper = wrapper.into());
        let (ending, counts) = events(&mut runner, &run("counts_in_a_library", &[]));
        assert_eq!(counts, ["[11, 11, 11, 12]"; 3], "{model}: {:?}", ending.conclusion);
    }
}

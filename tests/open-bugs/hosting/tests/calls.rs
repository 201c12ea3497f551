//! Correct nodes that do not pass, and a broken one that does.

use std::fs::File;
use std::hint::{black_box, spin_loop};
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Instant;

use seedbed::prelude::*;
use seedbed::{Blocking, BlockingNode, Link, Setup};

/// Reads only its first argument.
#[inline(never)]
fn double(number: u64, _unused: &Option<Vec<u8>>) -> u64 {
    black_box(number) * 2
}

seedbed::share!(double => fn(number: u64, unused: &Option<Vec<u8>>) -> u64);

struct Worker;

impl BlockingNode for Worker {
    type Config = String;
    type Command = ();
    type Event = ();

    fn main(job: String, link: Link<Blocking<Self>>) {
        link.blocking_command();
        match job.as_str() {
            "yields" => tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(async {
                let start = Instant::now();
                while start.elapsed() < millis(500) {
                    tokio::task::yield_now().await;
                }
            }),
            "spins" => {
                static IS_READY: AtomicBool = AtomicBool::new(false);
                std::thread::spawn(|| IS_READY.store(true, SeqCst));
                while !IS_READY.load(SeqCst) {
                    spin_loop();
                }
            }
            // Linux answers `EFAULT`.
            "bad-pointer" => assert_eq!(unsafe { libc::write(1, (1usize << 46) as _, 1) }, -1),
            // Linux raises `SIGBUS`.
            "stores" => {
                let file = File::options().read(true).write(true).open("/sparse").unwrap();
                file.set_len(8192).unwrap();
                unsafe { memmap2::MmapMut::map_mut(&file) }.unwrap()[4096] = 1;
            }
            "unused-argument" => assert_eq!(double(black_box(2), black_box(&None)), 4),
            _ => {}
        }
        link.emit(&());
    }
}

#[seedbed::scenario(params(job = "nothing"), wall_limit = secs(2))]
fn works(sim: &mut Sim<Blocking<Worker>>) -> Outcome {
    let job = sim.param("job")?;
    let ada = sim.start_with("ada", job, Setup::new().file("/sparse", ""));
    sim.fill_disk(ada, secs(5));
    sim.command(ada, ());
    sim.wait(event!(())).within(secs(5)).map(drop)
}

/// Uses an address of the scenario's own as a delay, and then fails on purpose.
#[seedbed::scenario(faults = [restart], params(address = true))]
fn scenario_address(sim: &mut Sim<Blocking<Worker>>) -> Outcome {
    sim.start("ada", "nothing".into());
    sim.run_for(secs(10))?;
    let ticket = Box::new([0u8; 40]);
    let id = if sim.param("address")? { &raw const *ticket as u64 } else { 1 };
    sim.run_for(std::time::Duration::from_nanos(id % 1_000_000))?;
    sim.check("it fails", false)
}

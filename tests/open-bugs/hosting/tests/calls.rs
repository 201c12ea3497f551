//! Correct nodes that do not pass, and a broken one that does.

use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use seedbed::prelude::*;
use seedbed::{Blocking, BlockingNode, Link};

struct Worker;

impl BlockingNode for Worker {
    type Config = String;
    type Command = ();
    type Event = ();

    fn main(job: String, link: Link<Blocking<Self>>) {
        link.blocking_command();
        match job.as_str() {
            "spins" => {
                static IS_READY: AtomicBool = AtomicBool::new(false);
                std::thread::spawn(|| IS_READY.store(true, SeqCst));
                while !IS_READY.load(SeqCst) {}
            }
            // After `SIGSTOP` and `SIGCONT`, Linux answers `EINTR`.
            "interrupted" => unsafe {
                let mut event = std::mem::zeroed();
                assert_eq!(libc::epoll_wait(libc::epoll_create1(0), &mut event, 1, 2000), 0);
            },
            // Linux writes the first page.
            "half-valid" => unsafe {
                let pages = libc::mmap(std::ptr::null_mut(), 8192, libc::PROT_READ, libc::MAP_PRIVATE | libc::MAP_ANONYMOUS, -1, 0);
                libc::mprotect(pages.add(4096), 4096, libc::PROT_NONE);
                assert_eq!(libc::write(libc::creat(c"/file".as_ptr(), 0o600), pages, 8192), 4096);
            },
            _ => {}
        }
        link.blocking_command();
        link.emit(&());
    }
}

#[seedbed::scenario(params(job = "nothing"), wall_limit = secs(2))]
fn works(sim: &mut Sim<Blocking<Worker>>) -> Outcome {
    let job = sim.param("job")?;
    let ada = sim.start("ada", job);
    sim.command(ada, ());
    sim.run_for(millis(100))?;
    sim.pause(ada);
    sim.run_for(millis(100))?;
    sim.resume(ada);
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

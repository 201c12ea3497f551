use seedbed::prelude::*;
use seedbed::{Blocking, BlockingNode, Link, Signal};

struct Committer;

extern "C" fn note(_: i32) {}

fn set_handler(handler: usize) {
    unsafe { libc::signal(libc::SIGTERM, handler) };
}

fn mask(how: i32) {
    unsafe {
        let mut set = std::mem::zeroed();
        libc::sigemptyset(&mut set);
        libc::sigaddset(&mut set, libc::SIGTERM);
        libc::pthread_sigmask(how, &set, std::ptr::null_mut());
    }
}

impl BlockingNode for Committer {
    type Config = (String, bool);
    type Command = ();
    type Event = String;

    fn main((way, sleeps): Self::Config, link: Link<Blocking<Self>>) {
        std::thread::sleep(millis(5));
        match &*way {
            "blocks" => mask(libc::SIG_BLOCK),
            "handles" => set_handler(note as *const () as usize),
            _ => {}
        }
        link.emit(&"begin".into());
        if sleeps {
            std::thread::sleep(micros(1));
        }
        if way == "late" {
            set_handler(note as *const () as usize);
        }
        link.emit(&"commit".into());
        match &*way {
            "blocks" => mask(libc::SIG_UNBLOCK),
            "handles" => set_handler(libc::SIG_DFL),
            _ => {}
        }
        link.blocking_command();
    }
}

#[seedbed::scenario(params(way = "", sleeps = false))]
fn case(sim: &mut Sim<Blocking<Committer>>) -> Outcome {
    let config = (sim.param("way")?, sim.param("sleeps")?);
    let ada = sim.start("ada", config);
    sim.wait(event!(it if it == "begin")).within(secs(1))?;
    sim.pause(ada);
    sim.run_for(secs(1))?;
    sim.signal(ada, Signal::Terminate);
    sim.resume(ada);
    sim.wait(event!(it if it == "commit")).named("commits").within(secs(1)).map(drop)
}

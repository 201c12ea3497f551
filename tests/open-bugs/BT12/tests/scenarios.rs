use seedbed::prelude::*;
use seedbed::{Blocking, BlockingNode, Link};
use std::ptr::null_mut;

extern "C" fn handle(_: i32) {}
struct Server;

impl BlockingNode for Server {
    type Config = String;
    type Command = ();
    type Event = ();

    fn main(way: String, link: Link<Blocking<Self>>) {
        static mut ROOM: [u8; 16384] = [0; 16384];
        let (count, ss_flags) = if way == "disarm" { (1, i32::MIN) } else { (40_000, 0) };
        let sa_flags = if way == "plain" { 0 } else { libc::SA_ONSTACK };
        for _ in 0..count {
            let thread = std::thread::spawn(move || unsafe {
                let stack = libc::stack_t { ss_sp: (&raw mut ROOM).cast(), ss_flags, ss_size: 16384 };
                assert_eq!(libc::sigaltstack(&stack, null_mut()), 0);
                let action = libc::sigaction { sa_sigaction: handle as *const () as usize, sa_flags, ..std::mem::zeroed() };
                libc::sigaction(libc::SIGUSR1, &action, null_mut());
                libc::raise(libc::SIGUSR1);
            });
            thread.join().unwrap();
        }
        link.emit(&());
        link.blocking_command();
    }
}

#[seedbed::scenario(params(way = ""))]
fn case(sim: &mut Sim<Blocking<Server>>) -> Outcome {
    let way = sim.param("way")?;
    sim.start("ada", way);
    sim.wait(event!(())).within(secs(20)).map(drop)
}

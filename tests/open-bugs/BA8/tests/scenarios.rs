//! A node makes its settings read-only once it has filled them in.
use seedbed::prelude::*;
use seedbed::{Blocking, BlockingNode, Link};

unsafe extern "C" {
    fn mprotect(start: *mut Page, length: usize, access: i32) -> i32;
}
const PROT_READ: i32 = 1;

#[repr(C, align(4096))]
struct Page([u8; 4096]);
static mut SETTINGS: Page = Page([0; 4096]);

struct Server;

impl BlockingNode for Server {
    type Config = bool;
    type Command = ();
    type Event = ();

    fn main(on_heap: bool, link: Link<Blocking<Self>>) {
        let page = if on_heap { Box::into_raw(Box::new(Page([0; 4096]))) } else { &raw mut SETTINGS };
        // SAFETY: the page is ours, and is not written again.
        unsafe {
            (*page).0[0] = 1;
            assert_eq!(mprotect(page, 4096, PROT_READ), 0);
        }
        link.emit(&());
        link.blocking_command();
    }
}

#[seedbed::scenario(params(on_heap = false))]
fn frozen(sim: &mut Sim<Blocking<Server>>) -> Outcome {
    let on_heap = sim.param("on_heap")?;
    sim.start("ada", on_heap);
    sim.wait(event!(())).within(secs(1)).map(drop)
}

//! A search in which one attempt depends on the core that runs it, as a run may depend on its machine.
use seedbed::prelude::*;

struct Leaky;

impl Node for Leaky {
    type Config = ();
    type Command = ();
    type Event = u32;
    fn boot((): &(), _: &mut Context<u32>) -> Self {
        Self
    }
    fn on_datagram(&mut self, _: &mut Context<u32>, _: std::net::SocketAddr, _: &[u8]) {}
    fn on_command(&mut self, cx: &mut Context<u32>, (): ()) {
        let core: u32;
        // SAFETY: this only reads the limit of the segment in which Linux keeps the core's number.
        unsafe { std::arch::asm!("lsl {:e}, {:e}", out(reg) core, in(reg) 0x7b) };
        cx.emit(&core);
    }
}

#[seedbed::scenario(params(leaky = 0))]
fn t(sim: &mut Sim<Leaky>) -> Outcome {
    let (ada, leaky): (_, u32) = (sim.start("ada", ()), sim.param("leaky")?);
    if sim.choose("the attempt", 0..2) == leaky {
        sim.command(ada, ());
    }
    sim.run_for(secs(1))
}

//! Races that are decided when a datagram arrives.

use std::net::SocketAddr;

use seedbed::prelude::*;

use crate::peer::Command::*;
use crate::peer::Event::*;
use crate::peer::*;
use crate::start_pair;

#[seedbed::test(seeds = 10)]
fn a_partition_is_tested_at_arrival(sim: &mut Sim<Peer>) -> Outcome {
    let (ada, bob, log) = start_pair(sim);
    sim.command(ada, Tell(sim.view().address(bob), 1));
    sim.run_for(millis(5))?;
    sim.partition_one_way(&[ada], &[bob]);
    sim.command(bob, Tell(sim.view().address(ada), 2));
    sim.run_for(millis(2))?;
    sim.command(ada, Tell(sim.view().address(bob), 3));
    sim.wait(event!(Noted(2))).within(secs(1))?;
    sim.heal();
    sim.run_for(secs(1))?;
    log.expect(
        sim,
        "0ns ada command
         0ns ada -> bob Note #1 sent
         5ms partition
         5ms bob command
         5ms bob -> ada Note #2 sent
         7ms ada command
         7ms ada -> bob Note #3 sent
         10ms ada -> bob Note #1 lost: Partitioned
         15ms bob -> ada Note #2 delivered
         15ms ada emits Noted(2)
         15ms heal
         17ms ada -> bob Note #3 delivered
         17ms bob emits Noted(3)",
    )
}

#[seedbed::test(seeds = 10)]
fn a_late_starter_gets_what_a_gate_held_for_it(sim: &mut Sim<Peer>) -> Outcome {
    let (ada, _, log) = start_pair(sim);
    let Some(cy) = sim.background("cy", || (), sim.now() + millis(15)) else { return Ok(()) };
    let second = sim.hold(packet!(Note { request: 2, .. }).to(cy));
    for number in [1, 2] {
        sim.command(ada, Tell(sim.view().address(cy), number));
    }
    sim.run_for(millis(20))?;
    sim.release(second);
    log.expect(
        sim,
        "0ns ada command
         0ns ada -> cy Note #1 sent
         0ns ada command
         0ns ada -> cy Note #2 sent
         0ns ada -> cy Note #2 held
         10ms ada -> cy Note #1 lost: Down
         15ms cy boots
         20ms ada -> cy Note #2 delivered
         20ms cy emits Noted(2)",
    )
}

#[seedbed::test(seeds = 10)]
fn a_node_moves_while_a_datagram_is_in_flight(sim: &mut Sim<Peer>) -> Outcome {
    let (ada, bob, log) = start_pair(sim);
    sim.command(ada, Tell(sim.view().address(bob), 1));
    sim.relocate(bob);
    sim.restart(bob);
    sim.command(ada, Tell(sim.view().address(bob), 2));
    sim.run_for(secs(1))?;
    log.expect(
        sim,
        "0ns ada command
         0ns ada -> bob Note #1 sent
         0ns bob crashes
         1ms bob boots
         1ms ada command
         1ms ada -> bob Note #2 sent
         10ms ada -> bob Note #1 lost: Unreachable
         11ms ada -> bob Note #2 delivered
         11ms bob emits Noted(2)",
    )
}

#[seedbed::test(seeds = 10)]
fn a_node_is_declared_while_a_datagram_for_it_is_in_flight(sim: &mut Sim<Peer>) -> Outcome {
    let (ada, _, log) = start_pair(sim);
    let third_address = SocketAddr::from(([10, 0, 2, 1], 9000));
    sim.delay(packet!(Note { request: 2, .. }).to(sim.next_node()), millis(30));
    for number in [1, 2] {
        sim.command(ada, Tell(third_address, number));
    }
    sim.run_for(millis(20))?;
    sim.start("cy", ());
    sim.run_for(secs(1))?;
    log.expect(
        sim,
        "0ns ada command
         0ns ada -> ? Note #1 sent
         0ns ada command
         0ns ada -> ? Note #2 sent
         0ns ada -> ? Note #2 takes 30ms
         10ms ada -> ? Note #1 lost: Unreachable
         20ms cy boots
         30ms ada -> cy Note #2 delivered
         30ms cy emits Noted(2)",
    )
}

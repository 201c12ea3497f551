//! What other machines see of the calls in the rest of a turn, when a node is paused or killed at an event.

use seedbed::prelude::*;
use seedbed::tcp;

use super::puppet::Order::*;
use super::puppet::*;

/// Stops at an event that comes just before the node carries out this order, in the same turn.
fn stop_before(sim: &mut Stage, node: NodeId, order: Order) -> Outcome {
    [Sleep(secs(1)), order].into_iter().for_each(|order| sim.command(node, order));
    expect(sim, node, "0", secs(1))
}

#[seedbed::test(seeds = 1)]
fn a_listener_starts_and_ends_only_when_its_node_resumes(sim: &mut Stage) -> Outcome {
    let (ada, bob, address) = start(sim);
    for (order, answers) in
        [(Listen, ["ConnectionRefused", "0"]), (StopListening, ["0", "ConnectionRefused"])]
    {
        stop_before(sim, bob, order)?;
        sim.pause(bob);
        ask(sim, ada, Close, "0", AT_ONCE)?;
        sim.run_for(secs(1))?;
        ask(sim, ada, Dial(address), answers[0], millis(20))?;
        sim.resume(bob);
        ask(sim, ada, Close, "0", AT_ONCE)?;
        sim.run_for(secs(1))?;
        ask(sim, ada, Dial(address), answers[1], millis(20))?;
    }
    Ok(())
}

#[seedbed::test(seeds = 1)]
fn a_connection_is_closed_only_when_its_node_resumes(sim: &mut Stage) -> Outcome {
    let (ada, bob) = connected(sim)?;
    stop_before(sim, bob, Close)?;
    sim.pause(bob);
    ask(sim, ada, Send(vec![1]), "1", AT_ONCE)?;
    sim.command(ada, Receive);
    sim.never("the connection ends", event!(Done(_))).during(secs(5))?;
    sim.resume(bob);
    expect(sim, ada, "ConnectionReset", millis(10))
}

#[seedbed::test(seeds = 1)]
fn a_read_that_a_kill_cuts_off_leaves_bytes_unread(sim: &mut Stage) -> Outcome {
    let (ada, bob) = connected(sim)?;
    ask(sim, ada, Send(vec![1]), "1", AT_ONCE)?;
    stop_before(sim, bob, Receive)?;
    sim.kill(bob);
    ask(sim, ada, Receive, "ConnectionReset", millis(10))
}

#[seedbed::test(seeds = 1)]
fn a_read_makes_room_only_when_its_node_resumes(sim: &mut Stage) -> Outcome {
    let (ada, bob) = connected(sim)?;
    sim.command(ada, Send(vec![300_000]));
    stop_before(sim, bob, ReceiveAll)?;
    sim.pause(bob);
    sim.never("the write ends", event!(Done(_))).during(secs(60))?;
    sim.resume(bob);
    sim.wait(event!(Done(count) if count == "300000")).within(secs(1)).map(drop)
}

#[seedbed::test(seeds = 1)]
fn a_dial_crosses_no_other_before_its_node_resumes(sim: &mut Stage) -> Outcome {
    let (ada, bob, address) = start(sim);
    stop_before(sim, bob, DialFromOwnPort(sim.view().address(ada)))?;
    sim.pause(bob);
    ask(sim, ada, DialFromOwnPort(address), "ConnectionRefused", millis(20))
}

#[seedbed::test(seeds = 1)]
fn a_listener_that_is_about_to_end_takes_a_dial_unknown_to_its_node(sim: &mut Stage) -> Outcome {
    let (ada, bob, address) = start(sim);
    ask(sim, bob, Listen, "0", AT_ONCE)?;
    stop_before(sim, bob, StopListening)?;
    sim.pause(bob);
    ask(sim, ada, Dial(address), "0", millis(20))?;
    sim.run_for(secs(1))?;
    sim.resume(bob);
    ask(sim, ada, Receive, "ConnectionReset", millis(10))?;
    ask(sim, bob, Listen, "0", AT_ONCE)
}

#[seedbed::test(seeds = 1)]
fn a_stream_with_bytes_to_send_ends_only_when_its_node_resumes(sim: &mut Stage) -> Outcome {
    let (ada, bob) = connected(sim)?;
    sim.command(ada, ReceiveAll);
    [Sleep(secs(1)), Send(vec![20_000]), Finish].into_iter().for_each(|order| sim.command(bob, order));
    sim.wait(event!(Done(count) if count == "20000")).within(secs(1))?;
    sim.pause(bob);
    sim.never("the stream ends", event!(Done(_))).during(secs(5))?;
    sim.resume(bob);
    expect(sim, ada, "20000", millis(10))
}

#[seedbed::test(seeds = 1)]
fn an_option_that_a_kill_cuts_off_was_never_set(sim: &mut Stage) -> Outcome {
    let (ada, bob) = connected(sim)?;
    stop_before(sim, bob, ResetOnClose)?;
    sim.kill(bob);
    ask(sim, ada, Receive, "0", millis(10))
}

#[seedbed::test(seeds = 1)]
fn keepalives_start_only_when_their_node_resumes(sim: &mut Stage) -> Outcome {
    let (ada, bob) = connected(sim)?;
    stop_before(sim, bob, KeepAlive)?;
    sim.pause(bob);
    ask(sim, ada, Send(vec![1]), "1", AT_ONCE)?;
    sim.never("a probe", sent!(tcp::Probe)).during(secs(5))?;
    sim.resume(bob);
    sim.wait(sent!(tcp::Probe)).within(secs(1)).map(drop)
}

#[seedbed::test(seeds = 1)]
fn keepalives_go_on_before_a_write(sim: &mut Stage) -> Outcome {
    let (ada, bob) = connected(sim)?;
    ask(sim, bob, KeepAlive, "0", AT_ONCE)?;
    stop_before(sim, bob, Send(vec![1, 1]))?;
    sim.pause(bob);
    sim.run_for(secs(10))?;
    sim.wait(sent!(tcp::Probe)).within(secs(2))?;
    sim.resume(bob);
    sim.run_for(secs(1))?;
    ask(sim, ada, Receive, "2", AT_ONCE)
}

#[seedbed::test(seeds = 1)]
fn a_disconnection_comes_after_the_calls_before_it(sim: &mut Stage) -> Outcome {
    let (ada, bob) = connected(sim)?;
    for (orders, answers) in [
        (vec![Finish, Disconnect], &["0"][..]),
        (vec![Send(vec![3]), Finish, Finish, Disconnect], &["3", "0"]),
        (vec![Send(vec![3]), Disconnect], &["3", "ConnectionReset"]),
    ] {
        [Sleep(secs(1))].into_iter().chain(orders).for_each(|order| sim.command(ada, order));
        sim.run_for(secs(2))?;
        answers.iter().try_for_each(|answer| ask(sim, bob, Receive, answer, AT_ONCE))?;
        connect(sim, ada, bob)?;
    }
    Ok(())
}

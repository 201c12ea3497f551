//! Scripted lives of a connection.

use std::net::SocketAddr;
use std::time::Duration;

use seedbed::prelude::*;
use seedbed::{Bounds, Impairment, Links, Nat, NatKind, tcp};

use super::puppet::Order::*;
use super::puppet::*;

#[seedbed::test(seeds = 1)]
fn a_dial_is_refused_by_a_machine_with_power_and_else_times_out(sim: &mut Stage) -> Outcome {
    let (ada, bob, address) = start(sim);
    ask(sim, ada, Dial(address), "ConnectionRefused", millis(20))?;
    ask(sim, bob, Listen, "0", AT_ONCE)?;
    sim.kill(bob);
    ask(sim, ada, Dial(address), "ConnectionRefused", millis(20))?;
    sim.crash(bob);
    ask(sim, ada, Dial(address), "TimedOut", secs(131))
}

#[seedbed::test(seeds = 1)]
fn each_lost_flight_of_a_handshake_costs_a_second(sim: &mut Stage) -> Outcome {
    let (ada, bob, address) = start(sim);
    ask(sim, bob, Listen, "0", AT_ONCE)?;
    [tcp::Syn, tcp::SynAck, tcp::Ack]
        .into_iter()
        .for_each(|kind| _ = sim.drop(Packets::of_kind(kind).first(1)));
    ask(sim, ada, Dial(address), "0", millis(2020))?;
    ask(sim, bob, Accept, "0", millis(1010))
}

#[seedbed::test(seeds = 1)]
fn later_bytes_wait_for_lost_or_held_ones_and_are_read_with_them(sim: &mut Stage) -> Outcome {
    let (ada, bob) = connected(sim)?;
    sim.drop(packet!(tcp::Data).first(1));
    ask(sim, ada, Send(vec![3, 4]), "7", AT_ONCE)?;
    ask(sim, bob, Receive, "7", millis(230))?;

    let gate = sim.hold(packet!(tcp::Data).on_port(9000).first(1));
    ask(sim, ada, Send(vec![5, 6]), "11", AT_ONCE)?;
    sim.command(bob, Receive);
    sim.run_for(secs(5))?;
    sim.release(gate);
    let Done(said) = sim.wait(event!(Done(_)).on(bob)).within(millis(1))?.event;
    sim.check_eq("both are read", said.as_str(), "11")
}

#[seedbed::test(seeds = 1)]
fn writes_that_travel_together_are_read_together(sim: &mut Stage) -> Outcome {
    let (ada, bob) = connected(sim)?;
    ask(sim, ada, Send(vec![3, 4]), "7", AT_ONCE)?;
    ask(sim, bob, Receive, "7", millis(10) + Duration::from_nanos(1))
}

#[seedbed::test(seeds = 1)]
fn a_writer_blocks_while_both_buffers_are_full(sim: &mut Stage) -> Outcome {
    let (ada, bob) = connected(sim)?;
    ask(sim, ada, Send(vec![200_000]), "200000", millis(50))?;
    sim.command(ada, Send(vec![1 << 20]));
    sim.never("the write ends", event!(Done(_))).over(secs(1)..secs(30));
    sim.run_for(secs(30))?;
    sim.command(bob, ReceiveAll);
    sim.wait(event!(Done(count) if count == "1048576")).within(secs(1))?;
    sim.command(ada, Finish);
    sim.wait(event!(Done(count) if count == "1248576")).within(secs(1))?;
    Ok(())
}

#[seedbed::test(seeds = 1)]
fn a_blocked_writer_finds_that_its_peer_has_restarted(sim: &mut Stage) -> Outcome {
    let (ada, bob) = connected(sim)?;
    sim.command(ada, Send(vec![1 << 20, 1]));
    sim.run_for(secs(1))?;
    sim.restart(bob);
    sim.wait(event!(Done(error) if error == "ConnectionReset")).within(secs(1))?;
    Ok(())
}

#[seedbed::test(seeds = 1)]
fn the_machine_of_a_paused_node_connects_and_takes_bytes(sim: &mut Stage) -> Outcome {
    let (ada, bob, address) = start(sim);
    ask(sim, bob, Listen, "0", AT_ONCE)?;
    sim.command(bob, Accept);
    sim.pause(bob);
    ask(sim, ada, Dial(address), "0", millis(20))?;
    ask(sim, ada, Send(vec![9]), "9", AT_ONCE)?;
    ask(sim, ada, Close, "0", AT_ONCE)?;
    sim.run_for(secs(5))?;
    sim.resume(bob);
    expect(sim, bob, "0", AT_ONCE)?;
    ask(sim, bob, ReceiveAll, "9", AT_ONCE)
}

#[seedbed::test(seeds = 1)]
fn a_killed_process_closes_its_connections_and_leaves_its_port_in_use(sim: &mut Stage) -> Outcome {
    let (ada, bob) = connected(sim)?;
    sim.kill(bob);
    ask(sim, ada, Receive, "0", millis(10))?;
    ask(sim, ada, Close, "0", AT_ONCE)?;
    sim.restart(bob);
    sim.run_for(secs(59))?;
    ask(sim, bob, Bind, "AddrInUse", AT_ONCE)?;
    sim.run_for(secs(2))?;
    ask(sim, bob, Bind, "0", AT_ONCE)
}

#[seedbed::test(seeds = 1)]
fn a_write_that_a_kill_cuts_off_never_arrives(sim: &mut Stage) -> Outcome {
    let (ada, bob) = connected(sim)?;
    [Receive, Send(vec![3, 4])].into_iter().for_each(|order| sim.command(bob, order));
    ask(sim, ada, Send(vec![1]), "1", AT_ONCE)?;
    sim.wait(sent!(tcp::Data).from(bob)).within(secs(1))?;
    sim.kill(bob);
    ask(sim, ada, ReceiveAll, "3", millis(10) + Duration::from_nanos(1))
}

#[seedbed::test(seeds = 1)]
fn a_loss_of_power_leaves_a_connection_half_open_until_a_write(sim: &mut Stage) -> Outcome {
    let (ada, bob) = connected(sim)?;
    sim.restart(bob);
    sim.run_for(secs(3600))?;
    ask(sim, ada, Send(vec![1]), "1", AT_ONCE)?;
    ask(sim, ada, Receive, "ConnectionReset", millis(20))
}

#[seedbed::test(seeds = 1)]
fn keepalives_find_a_partition(sim: &mut Stage) -> Outcome {
    let (ada, bob) = connected(sim)?;
    ask(sim, bob, KeepAlive, "0", AT_ONCE)?;
    sim.command(bob, Receive);
    sim.wait(delivered!(tcp::Probe).times(5)).within(secs(6))?;
    sim.partition(&[ada], &[bob]);
    expect(sim, bob, "TimedOut", secs(3))
}

#[seedbed::test(seeds = 1)]
fn unacknowledged_bytes_time_out(sim: &mut Stage) -> Outcome {
    let (ada, bob) = connected(sim)?;
    sim.partition(&[ada], &[bob]);
    ask(sim, ada, GiveUpAfter(secs(7)), "0", AT_ONCE)?;
    for (node, patience) in [(ada, secs(7)), (bob, millis(924_600))] {
        ask(sim, node, Send(vec![1]), "1", AT_ONCE)?;
        ask(sim, node, Receive, "TimedOut", patience)?;
    }
    Ok(())
}

#[seedbed::test(seeds = 1)]
fn the_scenario_resets_both_ends(sim: &mut Stage) -> Outcome {
    let (ada, bob) = connected(sim)?;
    [ada, bob].into_iter().for_each(|node| sim.command(node, Receive));
    sim.reset_connections(ada, bob);
    expect(sim, ada, "ConnectionReset", AT_ONCE)?;
    expect(sim, bob, "ConnectionReset", millis(10))
}

#[seedbed::test(seeds = 1)]
fn a_nat_that_forgets_an_idle_connection_strands_it(sim: &mut Stage) -> Outcome {
    let (ada, bob, _) = start(sim);
    sim.impair(ada, Impairment::Nat(Nat { kind: NatKind::PortRestrictedCone, timeout: secs(30) }));
    connect(sim, ada, bob)?;
    // Ada's acknowledgements keep the mapping.
    for _ in 0..3 {
        sim.run_for(secs(20))?;
        ask(sim, bob, Send(vec![1]), "1", AT_ONCE)?;
        ask(sim, ada, Receive, "1", millis(10))?;
    }
    sim.run_for(secs(31))?;
    ask(sim, bob, Send(vec![1]), "1", AT_ONCE)?;
    ask(sim, bob, Receive, "TimedOut", millis(924_600))
}

#[seedbed::test(seeds = 1)]
fn crossed_dials_punch_through_two_homes_and_one_alone_does_not(sim: &mut Stage) -> Outcome {
    sim.set_links(Links { latency: millis(10)..millis(10), ..Links::default() });
    let [ada, bob] = [(0, "ada"), (1, "bob")].map(|(home, name)| {
        sim.set_place(Place::Home(home));
        sim.start(&format!("lodger-of-{name}"), ());
        sim.start(name, ())
    });
    let [of_ada, of_bob] = [[38, 141, 223, 251], [78, 27, 190, 251]].map(|ip| SocketAddr::from((ip, 9000)));
    ask(sim, bob, Listen, "0", AT_ONCE)?;
    ask(sim, ada, Dial(of_bob), "TimedOut", secs(131))?;
    sim.command(ada, DialFromOwnPort(of_bob));
    sim.run_for(millis(1))?;
    sim.command(bob, DialFromOwnPort(of_ada));
    sim.wait(event!(Done(count) if count == "0").times(2)).within(millis(21))?;
    sim.run_for(secs(3600))?;
    ask(sim, ada, Send(vec![5]), "5", AT_ONCE)?;
    ask(sim, bob, Receive, "5", millis(10))
}

#[seedbed::test(seeds = 1)]
fn a_dial_that_overflows_both_queues_is_forgotten_until_it_writes(sim: &mut Stage) -> Outcome {
    let (ada, bob, address) = start(sim);
    ask(sim, bob, Listen, "0", AT_ONCE)?;
    ask(sim, ada, Crowd(address, 9), "0", AT_ONCE)?;
    sim.run_for(millis(1))?;
    ask(sim, ada, Dial(address), "0", millis(20))?;
    sim.run_for(millis(100))?;
    for _ in 0..9 {
        ask(sim, bob, Accept, "0", AT_ONCE)?;
    }
    sim.command(bob, Accept);
    sim.run_for(secs(30))?;
    ask(sim, ada, Send(vec![5]), "5", AT_ONCE)?;
    expect(sim, bob, "0", millis(10))?;
    ask(sim, bob, Receive, "5", AT_ONCE)
}

#[seedbed::test(seeds = 1)]
fn a_repeated_dial_is_answered_again(sim: &mut Stage) -> Outcome {
    let (ada, bob, address) = start(sim);
    ask(sim, bob, Listen, "0", AT_ONCE)?;
    sim.partition_one_way(&[bob], &[ada]);
    sim.command(ada, Dial(address));
    sim.run_for(millis(3500))?;
    sim.heal();
    expect(sim, ada, "0", millis(520))
}

#[seedbed::test(seeds = 1)]
fn a_little_room_does_not_prolong_a_blocked_writers_patience(sim: &mut Stage) -> Outcome {
    let (ada, bob) = connected(sim)?;
    ask(sim, ada, GiveUpAfter(secs(3)), "0", AT_ONCE)?;
    sim.command(ada, Send(vec![1 << 20, 1]));
    for _ in 0..3 {
        sim.run_for(secs(1))?;
        ask(sim, bob, Receive, "1000", AT_ONCE)?;
    }
    sim.wait(event!(Done(error) if error == "TimedOut")).within(millis(100))?;
    Ok(())
}

#[seedbed::test(seeds = 1)]
fn the_idle_time_starts_when_keepalive_is_turned_on(sim: &mut Stage) -> Outcome {
    let (ada, bob) = connected(sim)?;
    ask(sim, bob, KeepAlive, "0", AT_ONCE)?;
    ask(sim, bob, SwitchKeepAlive(false), "0", AT_ONCE)?;
    sim.partition(&[ada], &[bob]);
    sim.run_for(secs(10))?;
    ask(sim, bob, SwitchKeepAlive(true), "0", AT_ONCE)?;
    ask(sim, bob, Receive, "TimedOut", secs(3))
}

#[seedbed::test(seeds = 1)]
fn keepalives_do_not_keep_a_closed_peer(sim: &mut Stage) -> Outcome {
    let (ada, bob) = connected(sim)?;
    ask(sim, ada, KeepAlive, "0", AT_ONCE)?;
    ask(sim, bob, Close, "0", AT_ONCE)?;
    sim.run_for(secs(59))?;
    sim.wait(delivered!(tcp::Rst).to(ada)).within(secs(3))?;
    Ok(())
}

#[seedbed::test(seeds = 1)]
fn closed_connections_do_not_use_up_the_ports(sim: &mut Stage) -> Outcome {
    let (ada, ..) = start(sim);
    sim.command(ada, Churn(29_000));
    sim.wait(event!(Done(said) if said == "0")).within(secs(1))?;
    Ok(())
}

/// A round trip takes 20 ms, so a timeout takes 220 ms. A probe comes first: after that long too, or 42 ms after several frames.
#[seedbed::test(seeds = 1)]
fn lost_bytes_are_probed_for_before_the_timeouts_double(sim: &mut Stage) -> Outcome {
    let (ada, bob) = connected(sim)?;
    for (length, probe) in [(10, 220), (3000, 42)] {
        sim.drop(packet!(tcp::Data).first(3));
        ask(sim, ada, Send(vec![length]), &length.to_string(), AT_ONCE)?;
        ask(sim, bob, Receive, &length.min(1000).to_string(), millis(probe + 220 + 440 + 10))?;
    }
    Ok(())
}

#[seedbed::test(seeds = 1)]
fn after_a_timeout_new_bytes_wait_for_an_acknowledgement(sim: &mut Stage) -> Outcome {
    let (ada, bob) = connected(sim)?;
    sim.partition_one_way(&[bob], &[ada]);
    ask(sim, ada, Send(vec![1]), "1", AT_ONCE)?;
    ask(sim, bob, Receive, "1", millis(10))?;
    sim.run_for(millis(490))?;
    ask(sim, ada, Send(vec![2]), "2", AT_ONCE)?;
    ask(sim, ada, Finish, "0", AT_ONCE)?;
    sim.heal();
    ask(sim, bob, Receive, "2", millis(880 + 20 - 500) + Duration::from_nanos(1))
}

#[seedbed::test(seeds = 1)]
fn a_gate_catches_a_dial_that_left_before_its_receivers_mapping(sim: &mut Stage) -> Outcome {
    let (ada, ..) = start(sim);
    sim.set_place(Place::Home(0));
    let [_, member] = ["first", "second"].map(|name| sim.start(name, ()));
    let dials = sim.hold(packet!(tcp::Syn).between(ada, member));
    sim.command(ada, DialFromOwnPort(([38, 141, 223, 251], 9000).into()));
    sim.command(member, DialFromOwnPort(sim.view().address(ada)));
    sim.run_for(millis(500))?;
    sim.check_eq("both dials are held", sim.held(dials).len(), 2)?;
    sim.release(dials);
    expect(sim, member, "0", millis(10))
}

#[seedbed::test(seeds = 1)]
fn a_lost_segment_times_no_round_trip(sim: &mut Stage) -> Outcome {
    let (ada, bob) = connected(sim)?;
    let gate = sim.hold(packet!(tcp::Data));
    ask(sim, ada, Send(vec![1]), "1", AT_ONCE)?;
    sim.run_for(secs(5))?;
    sim.discard(gate);
    ask(sim, bob, Receive, "1", millis(10))?;
    sim.drop(packet!(tcp::Data).first(1));
    ask(sim, ada, Send(vec![2]), "2", AT_ONCE)?;
    ask(sim, bob, Receive, "2", millis(220 + 10))
}

#[seedbed::test(seeds = 1)]
fn a_nat_has_separate_ports_for_tcp_and_udp(sim: &mut Stage) -> Outcome {
    let (ada, ..) = start(sim);
    sim.set_place(Place::Home(0));
    let [talker, dialler] = ["talker", "dialler"].map(|name| sim.start(name, ()));
    let (outside, port) = (sim.view().address(ada), SocketAddr::from(([38, 141, 223, 251], 9000)));
    ask(sim, talker, SendDatagram(outside), "1", AT_ONCE)?;
    sim.command(ada, DialFromOwnPort(port));
    sim.command(dialler, DialFromOwnPort(outside));
    sim.wait(event!(Done(count) if count == "0").times(2)).within(millis(21))?;
    assert_eq!([sim.view().node_at_udp(port), sim.view().node_at_tcp(port)], [Some(talker), Some(dialler)]);
    ask(sim, ada, SendDatagram(port), "1", AT_ONCE)?;
    ask(sim, talker, ReceiveDatagram, "1", millis(10))?;
    ask(sim, talker, SendDatagram(outside), "1", AT_ONCE)?;
    ask(sim, ada, Send(vec![5]), "5", AT_ONCE)?;
    ask(sim, dialler, Receive, "5", millis(10))
}

fn bounded(sim: &mut Stage) -> Outcome<(NodeId, NodeId)> {
    sim.set_bounds(Bounds { datagrams_per_second: 100, ..Bounds::DEFAULT });
    connected(sim)
}

#[seedbed::test(seeds = 1, fails = "no-runaway")]
fn a_flood_of_writes_is_a_runaway(sim: &mut Stage) -> Outcome {
    let (ada, _) = bounded(sim)?;
    sim.command(ada, Send(vec![1; 101]));
    sim.run_for(secs(1))
}

#[seedbed::test(seeds = 1, fails = "no-runaway")]
fn a_flood_of_dials_is_a_runaway(sim: &mut Stage) -> Outcome {
    let (ada, bob) = bounded(sim)?;
    sim.command(ada, Crowd(sim.view().address(bob), 101));
    sim.run_for(secs(1))
}

#[seedbed::test(seeds = 1)]
fn what_a_machine_sends_again_is_no_runaway(sim: &mut Stage) -> Outcome {
    let (ada, bob) = bounded(sim)?;
    sim.partition(&[ada], &[bob]);
    sim.command(ada, Send(vec![1; 90]));
    sim.run_for(secs(1))
}

#[seedbed::test(seeds = 1)]
fn a_reset_cuts_off_what_a_slow_start_has_yet_to_send(sim: &mut Stage) -> Outcome {
    let (ada, bob) = connected(sim)?;
    ask(sim, ada, Send(vec![60_000]), "60000", AT_ONCE)?;
    ask(sim, ada, Close, "0", AT_ONCE)?;
    ask(sim, bob, Receive, "1000", millis(10))?;
    ask(sim, bob, Send(vec![1]), "1", AT_ONCE)?;
    ask(sim, bob, ReceiveAll, "ConnectionReset", millis(30))
}

#[seedbed::test(seeds = 1)]
fn a_segment_that_was_held_does_not_slow_a_later_start(sim: &mut Stage) -> Outcome {
    let (ada, bob) = connected(sim)?;
    let gate = sim.hold(packet!(tcp::Data));
    ask(sim, ada, Send(vec![60_000]), "60000", AT_ONCE)?;
    ask(sim, ada, Close, "0", AT_ONCE)?;
    sim.run_for(secs(10))?;
    sim.release(gate);
    // The rest takes three round trips.
    ask(sim, bob, ReceiveAll, "60000", millis(60) + Duration::from_nanos(1))
}

#[seedbed::test(seeds = 1)]
fn a_start_doubles_with_each_round_trip_and_is_slow_again_after_a_rest(sim: &mut Stage) -> Outcome {
    let (ada, bob) = connected(sim)?;
    ask(sim, ada, Send(vec![60_000]), "60000", AT_ONCE)?;
    sim.run_for(secs(5))?;
    ask(sim, ada, Send(vec![60_000]), "60000", AT_ONCE)?;
    ask(sim, ada, Close, "0", AT_ONCE)?;
    ask(sim, bob, ReceiveAll, "120000", millis(50) + Duration::from_nanos(1))
}

#[seedbed::test(seeds = 1)]
fn accepting_needs_a_descriptor_even_if_nobody_has_dialled(sim: &mut Stage) -> Outcome {
    let (ada, ..) = start(sim);
    ask(sim, ada, Listen, "0", AT_ONCE)?;
    sim.command(ada, UseUpDescriptors);
    sim.command(ada, Accept);
    sim.wait(event!(Done(said) if said != "0")).within(secs(1)).map(drop)
}

#[seedbed::test(seeds = 1)]
fn a_bound_dial_takes_over_a_closed_connection_that_its_peer_keeps_open(sim: &mut Stage) -> Outcome {
    let (ada, bob, address) = start(sim);
    ask(sim, bob, Listen, "0", AT_ONCE)?;
    ask(sim, ada, DialFromOwnPort(address), "0", millis(20))?;
    ask(sim, ada, Close, "0", AT_ONCE)?;
    ask(sim, ada, DialFromOwnPort(address), "AddrNotAvailable", AT_ONCE)?;
    sim.run_for(secs(1))?;
    sim.command(ada, DialFromOwnPort(address));
    sim.wait(event!(Done(said) if said == "0")).within(millis(100)).map(drop)
}

#[seedbed::test(seeds = 30, faults = [small_buffers])]
fn small_buffers_end_with_calm(sim: &mut Stage) -> Outcome {
    let (ada, bob) = connected(sim)?;
    sim.command(bob, ReceiveAll);
    sim.command(ada, Send(vec![2_000_000]));
    sim.run_for(millis(55))?;
    sim.calm();
    sim.wait(event!(Done(said) if said == "2000000")).within(secs(2)).map(drop)
}

#[seedbed::test(seeds = 400)]
fn a_reset_in_a_handshake_ends_the_dialler_though_it_is_lost(sim: &mut Stage) -> Outcome {
    let (ada, bob, address) = start(sim);
    let quality = |loss| seedbed::LinkQuality { latency: millis(10)..millis(10), loss };
    ask(sim, bob, Listen, "0", AT_ONCE)?;
    sim.set_link_one_way(&[bob], &[ada], quality(0.6));
    sim.allow(Faults::RESET);
    let done = sim.watch(event!(Done(_)).on(ada).times(2));
    [Accept, Send(vec![1])].into_iter().for_each(|order| sim.command(bob, order));
    [Dial(address), Receive].into_iter().for_each(|order| sim.command(ada, order));
    sim.run_for(secs(1))?;
    sim.set_link_one_way(&[bob], &[ada], quality(0.0));
    sim.wait(done).within(secs(3600)).map(drop)
}

#[seedbed::test(seeds = 20)]
fn the_first_part_of_a_split_takes_the_least_latency(sim: &mut Stage) -> Outcome {
    let (ada, _) = connected(sim)?;
    sim.allow(Faults::SPLIT);
    for _ in 0..20 {
        sim.command(ada, Send(vec![100]));
        let sent = sim.wait(delivered!(tcp::Data)).within(secs(1))?.sent;
        sim.check_eq("its latency", sim.now() - sent, millis(10))?;
        sim.run_for(secs(1))?;
    }
    Ok(())
}

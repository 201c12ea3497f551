//! A search must know what each deadline counts from, or it rules out orders that can happen.
//!
//! A datagram takes 10 to 60 ms. The first attempt gives each the least, and the orders here need more.

use std::net::SocketAddr;

use seedbed::prelude::*;
use seedbed::{Action, Impairment, Links, Nat, NatKind, Tokio};
use seedbed_runner::Search;

use crate::node::Act::*;
use crate::node::Command::Handle;
use crate::node::{AsyncScribe, Event, Letter, Scribe, note, note_history, rule, start};
use crate::{outcomes, run, runner, searched, set};

const ADA: NodeId = NodeId(0);

fn give_all(sim: &mut Sim<Scribe>, nodes: &[NodeId]) {
    nodes.iter().for_each(|&node| sim.command(node, Handle('!')));
}

/// At the least latency, Ada's second timer has the deadline of the one that she cancels.
#[seedbed::scenario]
fn equal_deadlines(sim: &mut Sim<Scribe>) -> Outcome {
    let rules = [
        ('!', Send(1, 'q')),
        ('!', Set(300, 'T')),
        ('r', CancelTimers),
        ('r', Set(280, 'k')),
        ('k', Send(1, 'K')),
    ];
    let (ada, bob) = (start(sim, rules), start(sim, [('q', Send(0, 'r')), ('!', Set(400, 'E'))]));
    give_all(sim, &[ada, bob]);
    sim.run_for(secs(1))?;
    note_history(sim, bob)
}

#[test]
fn a_new_timer_is_not_taken_for_an_old_one_with_its_deadline() {
    assert_eq!(searched("equal_deadlines", &[]), set(&["!qKE", "!qEK"]));
}

/// Bob's timer `t` is due 100 ms after the letter. Until `T` has fired, his runtime does not show it.
#[seedbed::scenario]
fn hidden_timer(sim: &mut Sim<Scribe>) -> Outcome {
    let ada = start(sim, [('!', Send(1, 'x'))]);
    let bob =
        sim.start_as::<Tokio<AsyncScribe>>("bob", vec![rule('!', Set(62, 'T')), rule('x', Set(61, 't'))]);
    give_all(sim, &[bob, ada]);
    sim.run_for(millis(100))?;
    sim.command(bob, Handle('?'));
    sim.run_for(secs(1))?;
    note_history(sim, bob)
}

#[test]
fn a_timer_that_a_runtime_hid_counts_from_the_turn_that_set_it() {
    assert_eq!(searched("hidden_timer", &[]), set(&["!xTt?", "!xT?t"]));
}

/// Bob's `T` cancels his `t`, and at the least latencies it hides `t` too.
#[seedbed::scenario]
fn hidden_and_cancelled(sim: &mut Sim<Scribe>) -> Outcome {
    sim.set_links(Links { latency: millis(10)..millis(30), ..Links::default() });
    let ada = start(sim, [('!', Send(1, 'x'))]);
    let rules = vec![rule('x', Set(25, 'T')), rule('?', Set(10, 't')), rule('T', CancelTimers)];
    let bob = sim.start_as::<Tokio<AsyncScribe>>("bob", rules);
    sim.command(ada, Handle('!'));
    sim.run_for(millis(32))?;
    sim.command(bob, Handle('?'));
    sim.run_for(secs(1))?;
    note_history(sim, bob)
}

#[test]
fn a_timer_that_is_cancelled_while_it_is_hidden_is_brought_to_light() {
    let (found, _) =
        outcomes(&mut runner(), Search::new(run("hidden_and_cancelled", &[])).without_other_times());
    assert_eq!(found, set(&["x?T", "x?tT"]));
}

/// Waits until Bob has a request. He is done with it 60 ms later, between 70 and 120 ms.
fn request(sim: &mut Sim<Scribe>) -> Outcome<NodeId> {
    let ada = start(sim, [('!', Send(1, 'q'))]);
    let bob = start(sim, [('q', Set(60, 't')), ('t', Emit('t')), ('!', Set(100, 'E'))]);
    give_all(sim, &[ada, bob]);
    sim.wait(delivered!(Letter)).within(secs(1))?;
    Ok(bob)
}

#[seedbed::scenario(params(by = ""))]
fn fixed_time_after_a_wait(sim: &mut Sim<Scribe>) -> Outcome {
    let (node, deadline) = (request(sim)?, VirtualTime::ZERO + millis(90));
    let (left, done) = (deadline - sim.now(), event!(Event::Emitted('t')));
    let is_done = match sim.param::<String>("by")?.as_str() {
        "limit" => sim.wait(done).at_most(left)?.is_some(),
        "step" => {
            sim.declare(
                deadline,
                Action::Restart { node, downtime: Some(millis(1)), wiped: false, moved: false },
            );
            sim.wait(done).at_most(secs(1))?.is_some()
        }
        "boot" => {
            let late = sim.background("late", Vec::new, deadline).expect("a search leaves no node out");
            sim.wait(done).within(secs(1))?;
            !sim.view().is_up(late)
        }
        _ => {
            sim.never("done", done).over(left..secs(1));
            return Ok(());
        }
    };
    note(sim, &is_done.to_string());
    Ok(())
}

#[test]
fn a_time_that_the_scenario_has_worked_out_does_not_move_with_its_last_wait() {
    for by in ["limit", "step", "boot"] {
        assert_eq!(searched("fixed_time_after_a_wait", &[("by", by)]), set(&["true", "false"]), "{by}");
    }
    assert_eq!(searched("fixed_time_after_a_wait", &[("by", "window")]), set(&["", "done"]));
}

#[seedbed::scenario]
fn run_until_after_a_wait(sim: &mut Sim<Scribe>) -> Outcome {
    let bob = request(sim)?;
    sim.run_until(sim.now() + millis(55))?;
    sim.command(bob, Handle('?'));
    sim.run_for(secs(1))?;
    note_history(sim, bob)
}

#[test]
fn a_time_that_counts_from_the_present_moves_with_the_last_wait() {
    assert_eq!(searched("run_until_after_a_wait", &[]), set(&["!q?tE", "!q?Et", "!qE?t"]));
}

/// The answer takes 100 ms from its send, and is released at 70 ms.
#[seedbed::scenario]
fn late_release(sim: &mut Sim<Scribe>) -> Outcome {
    let ada = start(sim, [('!', Send(1, 'q')), ('!', Set(140, 'T'))]);
    let bob = start(sim, [('q', Send(0, 'r'))]);
    let gate = sim.hold(packet!(Letter).from(bob));
    sim.delay(packet!(Letter).from(bob), millis(100));
    sim.command(ada, Handle('!'));
    sim.run_for(millis(70))?;
    sim.release(gate);
    sim.run_for(secs(1))?;
    note_history(sim, ada)
}

#[test]
fn a_released_datagram_counts_from_its_send() {
    assert_eq!(searched("late_release", &[]), set(&["!rT", "!Tr"]));
}

/// A gate gives `y` 20 ms, but it must still follow `x`.
#[seedbed::scenario]
fn delayed_behind_another(sim: &mut Sim<Scribe>) -> Outcome {
    let ada = start(sim, [('!', Send(1, 'x')), ('?', Send(1, 'y'))]);
    let bob = start(sim, [('!', Set(40, 'T'))]);
    give_all(sim, &[ada, bob]);
    sim.delay(packet!(Letter), millis(20));
    sim.command(ada, Handle('?'));
    sim.run_for(secs(1))?;
    note_history(sim, bob)
}

#[test]
fn a_delayed_datagram_waits_for_the_one_ahead() {
    assert_eq!(searched("delayed_behind_another", &[]), set(&["!xyT", "!xTy", "!Txy"]));
}

/// Ada leads for 70 ms. Bob leads from her letter until 140 ms, which need not be 100 ms.
#[seedbed::scenario]
fn second_lasting(sim: &mut Sim<Scribe>) -> Outcome {
    let ada =
        start(sim, [('!', Publish('L')), ('!', Send(1, 'q')), ('!', Set(70, 't')), ('t', Publish('-'))]);
    let bob = start(sim, [('q', Publish('L')), ('!', Set(140, 't')), ('t', Publish('-'))]);
    give_all(sim, &[ada, bob]);
    let leader =
        sim.wait(published("latest", |role: &char| *role == 'L').lasting(millis(100))).at_most(secs(1))?;
    note(sim, &leader.is_some().to_string());
    Ok(())
}

#[test]
fn a_lasting_rule_counts_from_its_own_nodes_value() {
    assert_eq!(searched("second_lasting", &[]), set(&["true", "false"]));
}

#[seedbed::scenario]
fn nat_expiry(sim: &mut Sim<Scribe>) -> Outcome {
    let ada = start(sim, [('!', Send(1, 'q'))]);
    start(sim, [('q', Set(1950, 't')), ('t', Reply('r'))]);
    sim.impair(ada, Impairment::Nat(Nat { kind: NatKind::FullCone, timeout: secs(2) }));
    sim.command(ada, Handle('!'));
    sim.run_for(secs(3))?;
    note_history(sim, ada)
}

#[test]
fn an_answer_can_come_after_a_mapping_has_expired() {
    assert_eq!(searched("nat_expiry", &[]), set(&["!r", "!"]));
}

/// Has Ada and Bob send each other a letter, and waits for the first. Says whether that was Ada's.
fn cross(sim: &mut Sim<Scribe>, ada_waits: u64, bob_waits: u64) -> Outcome<bool> {
    let ada = start(sim, [('!', Send(1, 'x')), ('x', Set(ada_waits, 't')), ('t', Emit('a'))]);
    let bob = start(sim, [('!', Send(0, 'x')), ('x', Set(bob_waits, 't')), ('t', Emit('b'))]);
    give_all(sim, &[ada, bob]);
    Ok(sim.wait(delivered!(Letter)).within(secs(1))?.to == Some(ada))
}

#[seedbed::scenario]
fn paused_turn(sim: &mut Sim<Scribe>) -> Outcome {
    if cross(sim, 100, 80)? {
        sim.pause(ADA);
        sim.wait(delivered!(Letter)).within(secs(1))?;
        sim.resume(ADA);
        let first = sim.wait(event!(Event::Emitted(name) => name)).within(secs(1))?;
        note(sim, &first.to_string());
    }
    Ok(())
}

#[test]
fn a_timer_counts_from_its_own_turn_even_if_a_pause_splits_that() {
    assert_eq!(searched("paused_turn", &[]), set(&["", "a", "b"]));
}

#[seedbed::scenario]
fn restart_after_a_crash(sim: &mut Sim<Scribe>) -> Outcome {
    if cross(sim, 900, 0)? {
        sim.crash(ADA);
        sim.wait(delivered!(Letter)).within(secs(1))?;
        sim.restart(ADA);
        let has_fired = sim.view().pending_timers(NodeId(1)) == 0;
        note(sim, &has_fired.to_string());
    }
    Ok(())
}

#[test]
fn a_restart_counts_its_millisecond_from_the_crash() {
    assert_eq!(searched("restart_after_a_crash", &[]), set(&["", "true", "false"]));
}

/// A restart can end at the very instant of the command, which then boots the node first.
#[seedbed::scenario(faults = [restart])]
fn command_as_a_restart_ends(sim: &mut Sim<Scribe>) -> Outcome {
    sim.set_longest_fault(millis(1));
    let (ada, bob) = (start(sim, [('!', Set(9, 't')), ('t', Emit('t'))]), start(sim, []));
    sim.never("an event", event!(Event::Emitted('?'))).over(..);
    give_all(sim, &[ada, bob]);
    sim.run_for(millis(10))?;
    sim.calm();
    sim.command(ada, Handle('?'));
    sim.run_for(secs(1))?;
    note_history(sim, ada)
}

#[test]
fn a_command_meets_a_boot_before_at_and_after_its_instant() {
    assert_eq!(searched("command_as_a_restart_ends", &[]), set(&["!t?", "?", ""]));
}

/// Sends two datagrams when it is told where, and syncs at the first that it gets.
struct Syncer;

impl Node for Syncer {
    type Config = ();
    type Command = SocketAddr;
    type Event = ();

    fn boot((): &(), _: &mut Context<()>) -> Self {
        Self
    }

    fn on_command(&mut self, cx: &mut Context<()>, to: SocketAddr) {
        (0..2).for_each(|number| cx.send(to, &[number], Letter));
    }

    fn on_datagram(&mut self, cx: &mut Context<()>, _: SocketAddr, payload: &[u8]) {
        if payload == [0] {
            cx.sync(0);
        }
    }
}

/// In one order Bob restarts after the deadline, and boots before his sync would have ended.
#[seedbed::scenario(faults = [restart])]
fn restart_just_after_a_deadline(sim: &mut Sim<Syncer>) -> Outcome {
    let (ada, bob) = (sim.start("ada", ()), sim.start("bob", ()));
    sim.command(ada, sim.view().address(bob));
    sim.wait(event!(())).at_most(millis(25))?;
    sim.run_for(millis(400))
}

#[test]
fn margins_leave_room_for_a_fault_after_a_deadline() {
    let (_, summary) = outcomes(&mut runner(), Search::new(run("restart_just_after_a_deadline", &[])));
    assert!(summary.is_complete(), "{summary}");
}

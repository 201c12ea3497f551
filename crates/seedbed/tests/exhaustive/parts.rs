//! What begins in a searched part is varied to its end, and a fault can come between any two turns.

use seedbed::prelude::*;
use seedbed::{Action, Happening, Interest, Links, Monitor, Review, Seen, Tokio};
use seedbed_format::{Run, RunOutcome};
use seedbed_runner::Search;

use crate::node::Act::{self, *};
use crate::node::Command::Handle;
use crate::node::{AsyncScribe, Event, Letter, Scribe, history, note, note_history, rule, start};
use crate::{outcomes, run, runner, searched, set};

/// Searches the command to Ada and the next 8 ms, in which no datagram can arrive. Then it notes the node's history.
fn search_briefly(sim: &mut Sim<Scribe>, faults: Faults, node: NodeId) -> Outcome {
    sim.search_within(|sim| {
        sim.allow(faults);
        sim.command(NodeId(0), Handle('!'));
        sim.run_for(millis(8))
    })?;
    sim.calm();
    sim.run_for(secs(5))?;
    note_history(sim, node)
}

#[seedbed::scenario(params(fault = ""))]
fn outlasting_the_part(sim: &mut Sim<Scribe>) -> Outcome {
    let fault = Faults::from_name(&sim.param::<String>("fault")?).unwrap_or(Faults::empty());
    start(sim, [('!', Send(1, 'x')), ('!', Set(1000, 't')), ('t', Send(1, 'y'))]);
    let bob = start(sim, [('!', Set(30, 'T'))]);
    sim.command(bob, Handle('!'));
    search_briefly(sim, fault, bob)
}

#[test]
fn a_datagram_or_a_fault_is_varied_after_its_part_has_ended() {
    assert_eq!(searched("outlasting_the_part", &[]), set(&["!xTy", "!Txy"]));
    for (fault, late) in [("DUPLICATE", "!xTyx"), ("PARTITION", "!T"), ("RESTART", "")] {
        assert!(searched("outlasting_the_part", &[("fault", fault)]).contains(late), "{fault}");
    }
}

/// The letter arrives in the part, and the timer that it sets is due after it.
#[seedbed::scenario]
fn timer_after_the_part(sim: &mut Sim<Scribe>) -> Outcome {
    let ada = start(sim, [('!', Send(1, 'x'))]);
    let bob = start(sim, [('!', Set(1040, 'T')), ('x', Set(1000, 't'))]);
    sim.search_within(|sim| {
        [ada, bob].into_iter().for_each(|node| sim.command(node, Handle('!')));
        sim.run_for(millis(500))
    })?;
    sim.run_for(secs(5))?;
    note_history(sim, bob)
}

#[test]
fn a_timer_that_a_varied_datagram_has_set_is_varied_with_it() {
    assert_eq!(searched("timer_after_the_part", &[]), set(&["!xtT", "!xTt"]));
}

/// Something that the part has varied leads to `t` only after the part, and `t` races with `T`.
#[seedbed::scenario(params(case = ""))]
fn chain_after_the_part(sim: &mut Sim<Scribe>) -> Outcome {
    let case = sim.param::<String>("case")?;
    let (ada, bob): (&[_], &[_]) = match case.as_str() {
        "timer" => (&[], &[('!', Set(530, 'T')), ('x', Set(500, 't'))]),
        "timers" => (
            &[],
            &[('!', Set(4530, 'T')), ('x', Set(1500, 'r')), ('r', Set(1500, 's')), ('s', Set(1500, 't'))],
        ),
        "datagrams" => {
            (&[('y', Set(90, 's')), ('s', Send(1, 't'))], &[('!', Set(140, 'T')), ('x', Send(0, 'y'))])
        }
        "ticks" => (&[], &[('!', Set(1030, 'T')), ('x', Set(250, 't')), ('t', Set(250, 't'))]),
        "hidden" => {
            (&[('!', Set(660, 's')), ('s', Send(1, 'T'))], &[('!', Set(300, 'h')), ('x', Set(635, 't'))])
        }
        _ => (&[], &[('!', Set(530, 'T'))]),
    };
    let rules =
        |rules: &[(char, Act)]| Vec::from_iter(rules.iter().map(|(after, act)| rule(after, act.clone())));
    let ada = sim.start("ada", [rules(ada), vec![rule('!', Send(1, 'x'))]].concat());
    let bob = match case == "hidden" {
        true => sim.start_as::<Tokio<AsyncScribe>>("bob", rules(bob)),
        false => sim.start("bob", rules(bob)),
    };
    sim.search_within(|sim| {
        [ada, bob].into_iter().for_each(|node| sim.command(node, Handle('!')));
        if case == "script" { sim.wait(delivered!(Letter)).within(secs(1)).map(drop) } else { Ok(()) }
    })?;
    if case == "script" {
        sim.run_for(millis(500))?;
        sim.command(bob, Handle('t'));
    }
    sim.run_for(secs(10))?;
    let history = history(sim, bob)?;
    let before = history.chars().take_while(|&input| input != 'T');
    note(sim, &before.filter(|&input| input == 't').count().to_string());
    Ok(())
}

#[test]
fn whatever_moves_with_the_part_is_followed_from_step_to_step() {
    for case in ["timer", "timers", "datagrams", "hidden", "script"] {
        assert_eq!(searched("chain_after_the_part", &[("case", case)]), set(&["0", "1"]), "{case}");
    }
    assert_eq!(searched("chain_after_the_part", &[("case", "ticks")]), set(&["3", "4"]));
}

/// After the part, at a time that moves, Bob sends Cyd two letters on a link that may reorder. Her timer races with them.
#[seedbed::scenario]
fn two_letters_after_the_part(sim: &mut Sim<Scribe>) -> Outcome {
    sim.set_links(Links { keep_order: false, ..Links::default() });
    let ada = start(sim, [('!', Send(1, 'x'))]);
    start(sim, [('x', Set(100, 't')), ('t', Send(2, 'a')), ('t', Send(2, 'b'))]);
    let cyd = start(sim, [('!', Set(150, 'T'))]);
    sim.search_within(|sim| [ada, cyd].into_iter().for_each(|node| sim.command(node, Handle('!'))));
    sim.run_for(secs(1))?;
    note_history(sim, cyd)
}

#[test]
fn letters_after_the_part_move_with_it_and_keep_their_places_on_a_link_that_may_reorder() {
    for seed in 0..8 {
        let search = Search::new(Run { seed, ..run("two_letters_after_the_part", &[]) });
        let (found, summary) = outcomes(&mut runner(), search.without_other_times());
        assert_eq!(
            (found, summary.is_complete()),
            (set(&["!abT", "!aTb", "!Tab"]), true),
            "{seed}: {summary}"
        );
    }
}

/// Bob's timer `t` moves for ever, and his `a` and `b` tie in every period.
#[seedbed::scenario]
fn periodic_timers(sim: &mut Sim<Scribe>) -> Outcome {
    let ada = start(sim, [('!', Send(1, 'x'))]);
    let again = |input, name| (input, Set(250, name));
    let bob = start(
        sim,
        [
            again('x', 't'),
            again('t', 't'),
            again('!', 'a'),
            again('a', 'a'),
            again('!', 'b'),
            again('b', 'b'),
        ],
    );
    sim.search_within(|sim| [ada, bob].into_iter().for_each(|node| sim.command(node, Handle('!'))));
    sim.run_for(secs(3600))
}

#[test]
fn periodic_timers_do_not_keep_a_search_from_its_end() {
    let (_, summary) = outcomes(&mut runner(), Search::new(run("periodic_timers", &[])));
    assert!(summary.is_complete() && summary.attempts < 30 && summary.retimed < 600, "{summary}");
}

#[seedbed::scenario(faults = [restart])]
fn timer_of_no_length(sim: &mut Sim<Scribe>) -> Outcome {
    let ada = start(sim, [('!', Set(0, 't')), ('t', Emit('t'))]);
    sim.set_longest_fault(millis(1));
    sim.command(ada, Handle('!'));
    sim.wait(event!(Event::Emitted('t'))).named("the timer").within(secs(1)).map(drop)
}

#[test]
fn a_restart_can_come_before_a_timer_of_no_length() {
    assert_eq!(searched("timer_of_no_length", &[]), set(&["", "the timer"]));
}

/// When Bob emits an event, Cyd must have no timer set.
struct NoTimer;

impl Monitor<Event> for NoTimer {
    fn observe(&mut self, _: &Seen<'_, Event>, review: &mut Review<'_>) {
        if review.view.pending_timers(NodeId(2)) > 0 {
            review.fail("no timer", "one is set", "", &[]);
        }
    }

    fn interests(&self) -> Vec<Interest> {
        vec![Interest::EVENTS.at(NodeId(1))]
    }
}

#[seedbed::scenario]
fn reading_timers(sim: &mut Sim<Scribe>) -> Outcome {
    let ada = start(sim, [('!', Send(1, 'x')), ('!', Set(5, 't')), ('t', Send(2, 'y'))]);
    start(sim, [('x', Emit('x'))]);
    start(sim, [('y', Set(5000, 'T'))]);
    sim.command(ada, Handle('!'));
    sim.run_for(millis(1))?;
    sim.monitor(NoTimer);
    sim.run_for(secs(1))
}

#[test]
fn turns_are_ordered_with_a_monitor_that_reads_their_timers() {
    assert_eq!(searched("reading_timers", &[]), set(&["", "no timer"]));
}

/// Ada's timer and a declared restart are due together. The restart is hers, or else that of a node which is down.
#[seedbed::scenario(params(is_idle = false))]
fn tie_with_a_step(sim: &mut Sim<Scribe>) -> Outcome {
    let (ada, bob) = (start(sim, [('!', Set(100, 'a')), ('!', Set(100, 'b'))]), start(sim, []));
    sim.crash(bob);
    let node = if sim.param("is_idle")? { bob } else { ada };
    let restart = Action::Restart { node, downtime: Some(millis(1)), wiped: false, moved: false };
    sim.declare(VirtualTime::ZERO + millis(100), restart);
    sim.command(ada, Handle('!'));
    let fired = sim.watch(Fired);
    sim.run_for(secs(1))?;
    let (has_fired, history) = (sim.wait(fired).at_most(secs(1))?.is_some(), history(sim, ada)?);
    sim.check("the order", has_fired && history != "!ba")
}

/// Holds when a timer fires.
struct Fired;

impl Condition<Event> for Fired {
    type Output = ();

    fn check(&mut self, seen: Option<&Seen<'_, Event>>, _: seedbed::View<'_>) -> Option<()> {
        matches!(seen?.what, Happening::Timer(_)).then_some(())
    }

    fn describe(&self) -> String {
        "a timer".into()
    }
}

#[test]
fn a_failure_that_needs_a_tie_with_a_declared_step_replays() {
    let mut runner = runner();
    for (is_idle, seed) in
        ["false", "true"].into_iter().flat_map(|is_idle| (0..12).map(move |seed| (is_idle, seed)))
    {
        let run = Run { seed, ..run("tie_with_a_step", &[("is_idle", is_idle)]) };
        assert_eq!(runner.run(&run).unwrap().verdict.outcome, RunOutcome::Fail, "{run:?}");
    }
}

#[seedbed::scenario]
fn torn_append(sim: &mut Sim<Appender>) -> Outcome {
    let ada = sim.start_with("ada", (), seedbed::Setup::new().file("/log", ""));
    sim.command(ada, ());
    sim.restart(ada);
    let log = sim.read_file(ada, "/log").expect("the file was synced");
    sim.reached(&format!("{}{log:?}", crate::node::NOTE));
    Ok(())
}

/// Appends three bytes at a command.
struct Appender;

impl Node for Appender {
    type Config = ();
    type Command = ();
    type Event = ();

    fn boot((): &(), _: &mut Context<()>) -> Self {
        Self
    }

    fn on_command(&mut self, _: &mut Context<()>, (): ()) {
        let mut log = std::fs::File::options().append(true).open("/log").unwrap();
        std::io::Write::write_all(&mut log, &[1, 2, 3]).unwrap();
    }

    fn on_datagram(&mut self, _: &mut Context<()>, _: std::net::SocketAddr, _: &[u8]) {}
}

#[test]
fn a_crash_tears_an_append_at_every_byte() {
    assert_eq!(searched("torn_append", &[]), set(&["[]", "[0, 0, 0]", "[1]", "[1, 2]", "[1, 2, 3]"]));
}

//! One scenario that its seed turns into many: each has its own protocol, bug, faults, links and way of checking.

use crate::node::{Bug, Command, Event, Job, Member, Protocol, RETRY, Role};
use seedbed::prelude::*;
use seedbed::{Action, Dice, Links, Monitor, Prompt, Prompter, Review, Seen, View};
use std::time::Duration;

/// The commands, in the order of their numbers in a prompt.
const COMMANDS: [Command; 4] = [Command::Put, Command::Get, Command::Ask, Command::Idle];

struct Prompts;

impl Prompter<Member> for Prompts {
    fn command(&self, prompt: &Prompt, _: View<'_>) -> Option<Command> {
        Some(COMMANDS[usize::from(prompt.request[0])])
    }

    fn invent(&self, _: NodeId, _: Option<NodeId>, _: u64, _: View<'_>) -> Option<Vec<u8>> {
        Some(vec![Command::Idle as u8])
    }
}

fn prompt(sim: &mut Sim<Member>, after: Duration, node: NodeId, command: Command) {
    sim.declare(sim.now() + after, Action::Prompt(Prompt { node, peer: None, request: vec![command as u8] }));
}

/// Fails from an alarm, unless the client is done by then.
struct Overseer {
    client: NodeId,
    deadline: VirtualTime,
    done: bool,
}

impl Monitor<Event> for Overseer {
    fn start(&mut self, review: &mut Review<'_>) {
        review.set_alarm(self.deadline, 0);
    }

    fn observe(&mut self, seen: &Seen<'_, Event>, _: &mut Review<'_>) {
        self.done |= matches!(seen.what, seedbed::Happening::Event(Event::Done));
    }

    fn on_alarm(&mut self, _: u64, review: &mut Review<'_>) {
        if !self.done {
            review.fail("overseen", "it is late", "the client is not done", &[self.client]);
        }
    }
}

/// A protocol, a bug that it can have, and the faults that bring the bug out.
fn draw_flaw(dice: &mut Dice, servers: usize) -> (Protocol, Bug, Faults) {
    let (quorum, prompted) = (Protocol::Quorum(servers - 1), Protocol::Prompted(2 + dice.below(3) as usize));
    let (none, late) = (Faults::empty(), Faults::DELAY | Faults::DUPLICATE);
    let flaws = [
        (quorum, Bug::NeverSends, none),
        (quorum, Bug::NeverRetries, Faults::DROP),
        (quorum, Bug::WaitsForAll, none),
        (quorum, Bug::DuplicateWedges, late),
        (quorum, Bug::CountsDuplicates, late),
        (quorum, Bug::ReportsEarly, none),
        (quorum, Bug::RestartWedges, Faults::RESTART),
        (Protocol::Failover, Bug::StaysWithFirstServer, none),
        (Protocol::Failover, Bug::NeverRetries, Faults::DROP),
        (Protocol::Store, Bug::NeverSyncs, Faults::RESTART),
        (Protocol::Store, Bug::ReadsWrongName, none),
        (Protocol::Store, Bug::TrustsWritesTogether, Faults::RESTART),
        (prompted, Bug::NeverSends, none),
        (prompted, Bug::NeverRetries, Faults::DROP),
        (prompted, Bug::CountsDuplicates, late),
    ];
    *dice.pick(&flaws).unwrap()
}

fn draw_links(dice: &mut Dice) -> Links {
    let latency =
        dice.pick(&[millis(1)..millis(3), millis(10)..millis(60), millis(100)..millis(140)]).unwrap().clone();
    Links { latency, sync: millis(5 + 40 * dice.below(2)), ..Links::default() }
}

#[seedbed::scenario(params(bug = true))]
fn generated(sim: &mut Sim<Member>) -> Outcome {
    let mut dice = sim.dice("shape");
    let count = 3 + dice.below(4) as usize;
    let (protocol, bug, mut faults) = draw_flaw(&mut dice, count);
    let others =
        [Faults::DROP, Faults::DUPLICATE, Faults::REORDER, Faults::DELAY, Faults::PARTITION, Faults::PROMPT];
    faults.extend(others.into_iter().filter(|_| dice.chance(1, 3)));
    let (rough, longest) = (millis(500 + dice.below(2500)), millis(200 + dice.below(800)));
    // The store has half a second to sync its value before any fault, and every job has time to finish after the last.
    let lead = if protocol == Protocol::Store { millis(500) } else { Duration::ZERO };
    let settled = lead + rough + longest + millis(200);
    let deadline = settled + RETRY * (count as u32 + 2);

    sim.set_links(draw_links(&mut dice));
    sim.set_longest_fault(longest);
    sim.prompter(Prompts);
    let servers: Vec<_> = sim.start_many(count, Role::Server).iter().copied().collect();
    let addresses = servers.iter().map(|&server| sim.view().address(server)).collect();
    let job = Job { protocol, bug: sim.param::<bool>("bug")?.then_some(bug), servers: addresses, deadline };
    let client = sim.start("client", Role::Client(job));
    let crowd = 1 + dice.below(8) as usize;
    let bystanders = sim.start_many(crowd, Role::Bystander(sim.view().address(client)));

    let loses_server = dice.chance(1, 2) || matches!(bug, Bug::WaitsForAll | Bug::StaysWithFirstServer);
    match protocol {
        Protocol::Quorum(_) | Protocol::Failover if loses_server => {
            let node = NodeId(0);
            sim.declare(
                sim.now() + millis(1),
                Action::Restart { node, downtime: None, wiped: false, moved: false },
            );
        }
        Protocol::Store => prompt(sim, millis(10), client, Command::Put),
        Protocol::Prompted(needed) => {
            (0..needed).for_each(|_| prompt(sim, dice.duration(millis(1)..rough / 4), client, Command::Ask));
        }
        _ => {}
    }
    if dice.chance(1, 3) {
        let bystanders: Vec<_> = bystanders.iter().copied().collect();
        sim.keep_restarting(&bystanders, millis(100)..secs(1), rough / 2);
    }

    sim.never("acts on what is not so", event!(Event::Wrong)).over(Duration::ZERO..deadline + secs(1));
    let done = || published("done", |done: &bool| *done).on(client);
    let (way, finished) = (dice.below(5), sim.watch(event!(Event::Done)));
    match way {
        0 => sim.never("gives up", event!(Event::GaveUp)).over(Duration::ZERO..deadline + secs(1)),
        1 => sim.monitor(Overseer { client, deadline: sim.now() + deadline, done: false }),
        _ => {}
    }

    sim.run_for(lead)?;
    sim.allow(faults);
    sim.run_for(rough)?;
    sim.calm();
    sim.set_links(draw_links(&mut dice));
    sim.run_until(VirtualTime::ZERO + settled)?;
    if protocol == Protocol::Store {
        prompt(sim, millis(10), client, Command::Get);
    }
    let rest = deadline - settled;
    match way {
        2 => _ = sim.wait(finished).within(rest)?,
        3 => sim.never("gives up", event!(Event::GaveUp)).witnessed_by(done()).during(rest)?,
        4 => {
            sim.run_for(rest)?;
            sim.check("is done", sim.view().published::<bool>(client, "done") == Some(true))?;
        }
        _ => sim.run_for(rest)?,
    }
    // What comes after the usual failures must hold on the fix as well.
    if dice.chance(1, 2) {
        sim.wait(done()).within(secs(1))?;
    }
    Ok(())
}

//! Nodes that run in the simulator's own process and thread.

mod answers;
mod examination;

use crate::boot::{Activation, BootHost, HostedBoot};
use crate::dice::mix;
use crate::disk::Disk;
use crate::effects::Effects;
use crate::port::Conditions;
use crate::process::{Code, Input, Program};
use crate::streams::SharedStack;
use crate::turn::Turn;
use crate::turn_port::TurnPort;
use seedbed_format::schedule::Stall;
use seedbed_format::{EventId, VirtualTime};
use std::time::Duration;

#[derive(Default)]
struct LocalNode {
    program: Option<Program>,
    hosted: Option<Box<dyn HostedBoot>>,
    disk: Disk,
    stack: Option<SharedStack>,
    /// How many timers this boot has set.
    timers: u64,
    /// See [`Nodes::draws`].
    draws: u64,
    /// Whether it is down, or its latest turn ended in an exit or a failure.
    has_ended: bool,
    /// Its boot, with its own timer as the input.
    model_turn: Option<Box<Turn<'static>>>,
    latest_turn: VirtualTime,
    latest_skew: i64,
    calendar_lead: Duration,
    /// For how long its machine had slept when this boot began. A plain node takes its time from the calendar then.
    slept_before: Duration,
    /// Present if it has halted in its latest turn.
    halted: Option<Progress>,
    /// Those of its next turn.
    stalls: Option<Vec<Stall>>,
}

/// What the port of a turn keeps through a halt.
struct Progress {
    event: EventId,
    drawn: u64,
    /// Those, and the entropy that it has taken from the system.
    taken: u64,
    stalls: Option<Vec<Stall>>,
}

impl LocalNode {
    fn new(program: Option<Program>) -> Self {
        let mut node = Self { program, has_ended: true, ..Self::default() };
        node.install_files(|_| true);
        node
    }

    /// Puts on its disk those files of its setup that are missing.
    fn install_files(&mut self, is_missing: fn(&str) -> bool) {
        let files = self.program.iter().flat_map(|program| program.setup.files());
        files
            .filter(|(path, _)| is_missing(path))
            .for_each(|(path, bytes)| self.disk.install_file(path, bytes));
    }
}

/// Runs each turn as it is posted, so each must be collected before the next is posted.
#[derive(Default)]
pub struct LocalNodes {
    nodes: Vec<LocalNode>,
    codes: Vec<Code>,
    effects: Effects,
}

impl LocalNodes {
    #[inline]
    fn start_turn(&mut self, turn: Turn<'_>, host: &mut dyn BootHost) {
        self.effects.clear();
        let start = Progress {
            event: turn.id,
            drawn: 0,
            taken: 0,
            stalls: self.nodes[turn.node.index()].stalls.take(),
        };
        self.run(turn, start, host);
    }

    /// Runs a node until its turn is over, or it halts.
    fn run(
        &mut self,
        turn: Turn<'_>,
        Progress { event, drawn, taken, stalls }: Progress,
        host: &mut dyn BootHost,
    ) {
        let Turn { node, boot, id, now, conditions, may_exit, skew, input } = turn;
        let LocalNode {
            program,
            hosted,
            disk,
            stack,
            timers,
            draws,
            has_ended,
            model_turn,
            latest_turn,
            latest_skew,
            calendar_lead,
            slept_before,
            halted,
            stalls: _,
        } = &mut self.nodes[node.index()];
        let program = program.as_ref().expect("a node that is left out never boots");
        let effects = &mut self.effects;
        (*latest_turn, *latest_skew) = (now, skew);
        if let Input::Boot = input {
            *slept_before = conditions.slept;
        }

        let mut port = TurnPort {
            now,
            lag: if program.has_main_thread {
                Duration::ZERO
            } else {
                conditions.slept.saturating_sub(*slept_before)
            },
            conditions,
            boot,
            event,
            drawn,
            timers,
            may_exit,
            stalls: stalls.as_deref(),
            effects,
            disk,
            node,
            stack,
        };
        let entropy = mix(!boot.id.0, id.0);
        let activation = Activation { node, boot: boot.number, event: Some(id), now, skew, entropy };
        let hosted = hosted.get_or_insert_with(|| host.new_boot(activation));
        let failure = hosted.activate(activation, program, input, &mut port).err();
        // A turn's words follow from its ids, so how many it has taken says which they are.
        let (before, taken) = (taken, port.drawn.wrapping_add(hosted.entropy_used()));
        if taken != before {
            let key = mix(boot.id.0, event.0);
            *draws = draws.wrapping_add(mix(key, taken)).wrapping_sub(mix(key, before));
        }
        let drawn = port.drawn;
        effects.failure = failure;
        *halted = effects.is_halted.then_some(Progress { event, drawn, taken, stalls });
        *has_ended = effects.failure.is_some() || effects.has_exited();
        if let Input::Boot = input {
            *calendar_lead = hosted.calendar_lead();
            let conditions = Conditions { memory_bound: usize::MAX, ..Conditions::default() };
            *model_turn =
                Some(Turn { node, boot, id, now, conditions, may_exit, skew, input: Input::Timer(0) }.into());
        } else if conditions.has_roamed {
            model_turn.iter_mut().for_each(|turn| turn.boot = boot);
        }
    }
}

//! Records a run's log as text, and compares it with a prediction.

use std::cell::RefCell;
use std::rc::Rc;

use seedbed::prelude::*;
use seedbed::{Datagram, Happening, Launch, Monitor, Review, Seen, View};

use crate::peer::Event;

/// The entries that have been logged and not yet compared, one a line.
#[derive(Clone, Default)]
pub struct Log(Rc<RefCell<Vec<String>>>);

impl Log {
    /// Records every entry from here on.
    pub fn record<L: Launch<Event = Event>>(sim: &mut Sim<L>) -> Self {
        let log = Self::default();
        sim.monitor(log.clone());
        // A new monitor is first shown the events since the previous wait ended.
        log.0.take();
        log
    }

    /// Checks that exactly these entries were logged since the previous call. A time of `*` matches any.
    #[track_caller]
    pub fn expect<L: Launch>(&self, sim: &mut Sim<L>, predicted: &str) -> Outcome {
        let predicted: Vec<&str> = predicted.lines().map(str::trim).filter(|line| !line.is_empty()).collect();
        let mut logged = self.0.take();
        for (line, prediction) in logged.iter_mut().zip(&predicted) {
            if prediction.starts_with('*') {
                line.replace_range(..line.find(' ').unwrap(), "*");
            }
        }
        // Leaving out the lines that agree puts the first difference at the start of the message.
        let agreed =
            logged.iter().zip(&predicted).take_while(|(line, prediction)| line == prediction).count();
        sim.check_eq("the log is as predicted", &logged[agreed..], &predicted[agreed..])
    }
}

impl Monitor<Event> for Log {
    fn observe(&mut self, seen: &Seen<'_, Event>, review: &mut Review<'_>) {
        self.0.borrow_mut().push(format!("{:?} {}", seen.time.elapsed(), describe(seen, review.view)));
    }
}

fn describe(seen: &Seen<'_, Event>, view: View<'_>) -> String {
    let node = |what: &str| format!("{} {what}", view.name(seen.node));
    let datagram = |datagram: &Datagram, fate: &str| {
        let Label { kind, request, part, parts } = datagram.label;
        let (from, to) = (view.name(datagram.from), datagram.to.map_or("?", |to| view.name(to)));
        let number = if parts > 0 { format!("{part}/{parts}") } else { format!("#{request}") };
        format!("{from} -> {to} {} {number} {fate}", kind.name())
    };
    match seen.what {
        Happening::Sent(sent, _) => datagram(sent, "sent"),
        Happening::Delivered(sent, _) => datagram(sent, "delivered"),
        Happening::Lost(sent, loss) => datagram(sent, &format!("lost: {loss:?}")),
        Happening::Duplicated(sent) => datagram(sent, "copied"),
        Happening::Delayed(sent, latency) => datagram(sent, &format!("takes {latency:?}")),
        Happening::Held(sent) => datagram(sent, "held"),
        Happening::Timer(_) => node("timer"),
        Happening::Synced => node("synced"),
        Happening::Commanded => node("command"),
        Happening::Event(event) => node(&format!("emits {event:?}")),
        Happening::Published(name, value) => node(&format!("publishes {name} = {}", value == [1])),
        Happening::Booted(_) => node("boots"),
        Happening::Crashed => node("crashes"),
        Happening::Wiped => node("is wiped"),
        Happening::Paused => node("pauses"),
        Happening::Stalled | Happening::StallEnded => unreachable!("these scenarios allow no preemption"),
        Happening::Resumed => node("resumes"),
        Happening::Partition { healed: false, .. } => "partition".into(),
        Happening::Partition { healed: true, .. } => "heal".into(),
        ref other => format!("{other:?}"),
    }
}

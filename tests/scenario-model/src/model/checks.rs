//! Waits, watches, monitors and alarms, and the end of a run.

use std::collections::BTreeMap;

use super::conditions::{Fact, Met, Noted, Start, Tracker};
use super::responses::Responses;
use super::time::Limit;
use super::windows::{COULD_NOT_FAIL, Guard};
use super::{Failure, Model, Outcome};
use crate::notes::Sight;
use crate::puppet::Event;
use crate::script::{Condition, Monitor, Name, Nanos, check_name};

#[derive(Default)]
pub struct Checks {
    /// The entries so far that monitors are shown.
    pub facts: Vec<Noted>,
    /// How many of them came before the previous wait ended.
    pub used_up: usize,
    /// The time of the event or the deadline at which that wait ended.
    pub wait_ended: Nanos,
    /// The position and the time at which a window reads the run, while it catches up with an old opener.
    pub past: Option<(usize, Nanos)>,
    /// How many of them the observers have been shown.
    shown: usize,
    /// In the order in which they were added. A wait that is under way is the last.
    pub observers: Vec<Observer>,
    /// The condition of each watch, and the time of its line.
    pub watched: BTreeMap<Name, (Condition, Nanos)>,
    /// The line of each watch that no later line has used.
    pub unused_watches: BTreeMap<Name, usize>,
    /// Whether the scenario has returned.
    pub has_returned: bool,
    /// Whether a failure ended it instead.
    pub was_ended: bool,
}

/// Something that is shown every fact, and may set alarms.
pub enum Observer {
    /// A watch, or a wait if it has no name.
    Watch(Option<Name>, Tracker),
    Met(Option<Name>, Met),
    Window(Box<Guard>),
    Monitor(Answers),
    Responses(Responses),
    /// A window that has closed, or an observer that is being shown a fact.
    Nobody,
}

/// The state of a [`Monitor`].
pub struct Answers {
    line: usize,
    rule: Monitor,
    /// The position of the first fact that it read.
    start: usize,
    /// How many facts there were when it last read them.
    position: usize,
    /// The questions whose alarms are pending, oldest first.
    questions: Vec<Question>,
}

struct Question {
    alarm: Nanos,
    answered: bool,
    /// Whether the run must last until its alarm.
    prolongs_run: bool,
}

impl Observer {
    /// How long it keeps the run going once the scenario has returned.
    fn needs_run_until(&self) -> Option<Nanos> {
        match self {
            Self::Window(guard) => guard.end(),
            Self::Responses(responses) => responses.needs_run_until(),
            Self::Monitor(answers) => {
                answers.questions.iter().filter(|one| one.prolongs_run).map(|one| one.alarm).max()
            }
            _ => None,
        }
    }

    fn alarm(&self) -> Option<Nanos> {
        match self {
            Self::Watch(_, tracker) => tracker.alarm(),
            Self::Window(guard) => guard.alarm(),
            Self::Monitor(answers) => answers.questions.first().map(|question| question.alarm),
            Self::Responses(responses) => responses.alarm(),
            Self::Met(..) | Self::Nobody => None,
        }
    }
}

impl Model<'_> {
    /// Shows the new facts to every observer, one at a time.
    pub(super) fn review(&mut self) -> Outcome {
        while self.checks.shown < self.checks.facts.len() {
            self.checks.shown += 1;
            (0..self.checks.observers.len()).try_for_each(|index| self.update(index, false))?;
        }
        Ok(())
    }

    pub(super) fn add_observer(&mut self, observer: Observer) -> Outcome {
        self.review()?;
        self.checks.observers.push(observer);
        self.update(self.checks.observers.len() - 1, false)
    }

    /// Lets one observer read up to the present and, if `alarm` is set, sounds its alarm.
    fn update(&mut self, index: usize, alarm: bool) -> Outcome {
        let end = self.checks.shown;
        self.checks.observers[index] =
            match std::mem::replace(&mut self.checks.observers[index], Observer::Nobody) {
                Observer::Watch(name, mut tracker) => {
                    if alarm {
                        tracker.sound_alarm(self.now);
                    }
                    match tracker.watch(self, end) {
                        Some(met) => Observer::Met(name, met),
                        None => Observer::Watch(name, tracker),
                    }
                }
                Observer::Window(guard) => {
                    if alarm && guard.has_edge_at(self.now) {
                        self.await_deadlines();
                    }
                    self.update_window(guard, end, alarm)?.map_or(Observer::Nobody, Observer::Window)
                }
                Observer::Monitor(answers) => Observer::Monitor(self.update_monitor(answers, end, alarm)?),
                Observer::Responses(responses) => {
                    Observer::Responses(self.update_responses(responses, end, alarm)?)
                }
                finished => finished,
            };
        Ok(())
    }

    /// Has the run wait for every response that is owed, and for the monitors' alarms.
    fn await_deadlines(&mut self) {
        for observer in &mut self.checks.observers {
            match observer {
                Observer::Responses(responses) => responses.prolong_run(),
                Observer::Monitor(answers) => {
                    answers.questions.iter_mut().for_each(|question| question.prolongs_run = true)
                }
                _ => {}
            }
        }
    }

    /// Lets time pass until nothing prolongs the run any more.
    fn run_on(&mut self) -> Outcome {
        let end = |checks: &Checks| checks.observers.iter().filter_map(Observer::needs_run_until).max();
        for round in 0..=16 {
            if round > 0 {
                self.await_deadlines();
            }
            while self.step(Limit::Before(end(&self.checks).unwrap_or(0).max(self.now)))? {}
        }
        Ok(())
    }

    pub(super) fn next_alarm(&self) -> Option<Nanos> {
        self.checks.observers.iter().filter_map(Observer::alarm).min()
    }

    /// Sounds the first alarm that is due, and says whether there was one.
    pub(super) fn sound_due_alarm(&mut self) -> Outcome<bool> {
        let alarms =
            self.checks.observers.iter().enumerate().filter_map(|(index, one)| Some((one.alarm()?, index)));
        let Some((_, index)) = alarms.min().filter(|(time, _)| *time <= self.now) else { return Ok(false) };
        self.review()?;
        self.update(index, true)?;
        // The alarm may have met a watch. Those that look at it notice in their turn among this instant's alarms.
        for later in index + 1..self.checks.observers.len() {
            if self.checks.observers[later].alarm().is_some_and(|time| time <= self.now) {
                break;
            }
            self.update(later, false)?;
        }
        Ok(true)
    }

    pub(super) fn run_for(&mut self, length: Nanos) -> Outcome {
        self.run_until(self.now + length)?;
        (self.checks.used_up, self.checks.wait_ended) = (self.checks.facts.len(), self.now);
        Ok(())
    }

    /// A wait that must end within its limit. The simulator names it as it likes unless `check` is given.
    pub(super) fn wait(
        &mut self,
        check: Option<String>,
        condition: &Condition,
        within: Nanos,
    ) -> Outcome<Sight> {
        let sight = self.wait_until(check.clone(), condition, self.now + within)?;
        sight.map_or_else(|| self.fail(Failure { line: self.line, check, cause: None }), Ok)
    }

    /// Gives `None` if the deadline passes first.
    pub(super) fn wait_until(
        &mut self,
        check: Option<String>,
        condition: &Condition,
        deadline: Nanos,
    ) -> Outcome<Option<Sight>> {
        if self.says_nothing(condition) && !self.leaves_nodes_out() {
            return self.fail(Failure { line: self.line, check, cause: Some(COULD_NOT_FAIL) });
        }
        self.add_observer(Observer::Watch(None, Tracker::new(self, condition, Start::Line)))?;
        loop {
            if let Some(Observer::Met(_, met)) =
                self.checks.observers.pop_if(|wait| matches!(wait, Observer::Met(..)))
            {
                self.checks.used_up = met.position;
                self.checks.wait_ended = self.checks.wait_ended.max(met.earliest);
                return self.log_held(check).map(|()| Some(met.sight));
            }
            if !self.step(Limit::Through(deadline))? {
                self.checks.observers.pop();
                (self.checks.used_up, self.checks.wait_ended) = (self.checks.facts.len(), self.now);
                return Ok(None);
            }
        }
    }

    pub(super) fn add_watch(&mut self, name: Name, condition: &Condition) -> Outcome {
        self.checks.unused_watches.insert(name, self.line);
        self.checks.watched.insert(name, (condition.clone(), self.now));
        self.add_observer(Observer::Watch(Some(name), Tracker::new(self, condition, Start::Line)))
    }

    pub(super) fn watch_result(&self, watch: Name) -> Option<&Met> {
        self.checks.observers.iter().find_map(|observer| match observer {
            Observer::Met(name, met) if *name == Some(watch) => Some(met),
            _ => None,
        })
    }

    pub(super) fn add_monitor(&mut self, rule: &Monitor) -> Outcome {
        let start = self.checks.used_up;
        let answers = Answers { line: self.line, rule: *rule, start, position: start, questions: Vec::new() };
        self.add_observer(Observer::Monitor(answers))
    }

    pub(super) fn shown_to_monitors(&self) -> Vec<usize> {
        let shown = |observer: &Observer| match observer {
            Observer::Monitor(answers) => Some(self.checks.facts.len() - answers.start),
            _ => None,
        };
        self.checks.observers.iter().filter_map(shown).collect()
    }

    fn update_monitor(&mut self, mut answers: Answers, end: usize, alarm: bool) -> Outcome<Answers> {
        for position in answers.position..end {
            let noted = self.checks.facts[position].clone();
            // An alarm of the past sounds before the first fact of its instant.
            let is_first = position > answers.start && self.checks.facts[position - 1].time < noted.time;
            while is_first && answers.questions.first().is_some_and(|question| question.alarm <= noted.time) {
                self.sound_monitor(&mut answers)?;
            }
            let Fact::Emitted(Event::Value(value)) = noted.fact else { continue };
            if value == answers.rule.answer {
                answers.questions.iter_mut().for_each(|question| question.answered = true);
                answers.questions.retain(|_| !answers.rule.cancels);
            }
            if value == answers.rule.question {
                let alarm = noted.time + answers.rule.patience;
                answers.questions.push(Question {
                    alarm,
                    answered: false,
                    prolongs_run: !self.checks.has_returned,
                });
            }
        }
        answers.position = end;
        if alarm {
            self.sound_monitor(&mut answers)?;
        }
        while answers.questions.first().is_some_and(|question| question.alarm < self.now) {
            self.sound_monitor(&mut answers)?;
        }
        Ok(answers)
    }

    fn sound_monitor(&mut self, answers: &mut Answers) -> Outcome {
        if answers.questions.remove(0).answered {
            return Ok(());
        }
        let check = Some(check_name(answers.rule.name));
        self.fail_and_go_on(Failure { line: answers.line, check, cause: Some("unanswered") })
    }

    /// The section "What a run can go on past" of `docs/internals/verdicts.md`.
    pub(super) fn outlast_scenario(&mut self) -> Outcome {
        if self.checks.observers.iter().all(|observer| observer.needs_run_until().is_none()) {
            return Ok(());
        }
        (self.checks.has_returned, self.checks.was_ended) = (true, true);
        self.finish_turn()?;
        self.run_on()
    }

    /// The section "The end of a run" of `docs/internals/checks.md`.
    pub(super) fn end_run(&mut self) -> Outcome {
        self.finish_turn()?;
        self.await_commands()?;
        self.checks.has_returned = true;
        self.run_on()?;
        self.close_remaining_windows()?;
        self.check_gates_caught()?;
        self.check_commands_given()
    }
}

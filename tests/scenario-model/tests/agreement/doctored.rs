//! Shows that the comparison can fail, by giving it true records with one thing changed.

use std::time::Duration;

use scenario_model::puppet::{Act, Address, Message};
use scenario_model::script::*;
use scenario_model::{Record, compare};
use seedbed_format::log::What;
use seedbed_format::{Conclusion, Strategy};

use crate::simulator::{Case, Simulator};

/// Two nodes on links with a fixed latency, and then `lines`.
fn script(lines: impl IntoIterator<Item = Line>) -> Script {
    let links = Links { least: 10 * MILLI, greatest: 10 * MILLI, keep_order: true, sync: MILLI };
    let node = Line::Start(Puppet { tokio: false, on_boot: Vec::new() });
    Script { lines: [Line::SetLinks(links), node.clone(), node].into_iter().chain(lines).collect() }
}

fn send_part(part: u8) -> Act {
    Act::Send(Address::of(1), Message { kind: 0, part, then: vec![Act::Emit(part)] })
}

/// The receiver of a reply restarts between its two parts. The rules leave nothing open here.
fn restart_between_parts() -> Script {
    script([
        Line::Gate { name: 0, treatment: Treatment::Hold, pattern: Pattern::default() },
        Line::Command(0, vec![send_part(1), send_part(2)]),
        Line::ReleaseOnly(0, Pattern { first: Some(1), ..Pattern::default() }),
        Line::Restart(1),
        Line::Release(0),
        Line::Wait { condition: Condition::Event(2, None), within: 0 },
        Line::Window(Box::new(Window {
            name: 1,
            rule: Rule::Never(Condition::Event(2, None)),
            witness: None,
            span: Span::During(MILLI),
        })),
    ])
}

/// The simulator's record of a script, which the model accepts as it is.
fn true_record(script: &Script) -> Record {
    let case =
        Case { script: script.clone(), strategy: Strategy::Dense, seed: 0, shrunk: false, goes_on: false };
    let record = Simulator::start().play(&case).unwrap().unwrap();
    compare(script, &record).unwrap();
    record
}

/// Asserts that the model finds the change, whichever entry `doctor` makes it at.
fn assert_noticed_at_every_entry(doctor: fn(&mut Record, usize)) {
    let script = restart_between_parts();
    let record = true_record(&script);
    assert_eq!(record.conclusion, Conclusion::Passed);
    for index in 0..record.log.len() - 1 {
        let mut doctored = record.clone();
        doctor(&mut doctored, index);
        assert!(compare(&script, &doctored).is_err(), "the change to {:?} went unnoticed", record.log[index]);
    }
}

#[test]
fn a_missing_entry_is_noticed() {
    assert_noticed_at_every_entry(|record, index| drop(record.log.remove(index)));
}

#[test]
fn a_repeated_entry_is_noticed() {
    assert_noticed_at_every_entry(|record, index| record.log.insert(index, record.log[index].clone()));
}

#[test]
fn two_swapped_entries_are_noticed() {
    assert_noticed_at_every_entry(|record, index| record.log.swap(index, index + 1));
}

#[test]
fn a_run_that_is_a_nanosecond_late_from_some_entry_on_is_noticed() {
    assert_noticed_at_every_entry(|record, index| {
        record.log[index..].iter_mut().for_each(|entry| entry.time = entry.time + Duration::from_nanos(1));
    });
}

#[test]
fn a_missed_wait_that_is_called_a_pass_is_noticed() {
    let script = script([Line::Wait { condition: Condition::Event(1, None), within: MILLI }]);
    let record = Record { conclusion: Conclusion::Passed, ..true_record(&script) };
    assert!(compare(&script, &record).unwrap_err().reason.contains("the conclusion is Passed"));
}

#[test]
fn a_drop_that_is_not_allowed_or_not_recorded_is_noticed() {
    let traffic =
        |allow| script([allow, Line::Command(0, vec![send_part(1); 100]), Line::RunFor(20 * MILLI)]);
    let lossy = traffic(Line::Allow(vec![Fault::Drop]));
    let mut record = true_record(&lossy);
    assert_eq!(compare(&traffic(Line::Calm), &record).unwrap_err().reason, "drops are not allowed now");

    let first_drop = record.log.iter().position(|entry| matches!(entry.what, What::Drop(..)));
    record.schedule.decisions.remove(0);
    assert_eq!(Some(compare(&lossy, &record).unwrap_err().position), first_drop);
}

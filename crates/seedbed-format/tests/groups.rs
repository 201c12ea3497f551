//! What a group's id depends on, and what it does not.

use std::time::Duration;

use seedbed_format::schedule::{Action, Arrival, Decision, Fate, Step, Trigger};
use seedbed_format::{
    Artifact, EventId, Failure, GroupId, NodeId, Schedule, Signature, StoredSchedule, Trace, VirtualTime,
};

/// A failure of a scenario's own check, as version 1 stored it.
fn stored() -> Artifact {
    Trace::decode(include_bytes!("samples/fail.seedbed")).unwrap().artifact().unwrap().clone()
}

/// The same failure in today's format, shrunk to these decisions.
fn shrunk_to(decisions: Vec<Decision>) -> Artifact {
    let mut artifact = stored();
    artifact.shrunk.rules = 1;
    artifact.shrunk.schedule =
        StoredSchedule::Whole(Schedule { decisions: decisions.into(), ..Schedule::default() });
    artifact
}

fn datagram(fate: Fate) -> Decision {
    Decision::Datagram { id: EventId(1), from: NodeId(0), to: NodeId(1), fate }
}

fn restart() -> Decision {
    let action = Action::Restart { node: NodeId(0), downtime: None, wiped: false, moved: false };
    Decision::Step(Step { id: EventId(2), when: Trigger::At(VirtualTime::ZERO), action })
}

fn signature(check: &str, cause: &str, circumstances: &[&str]) -> Signature {
    let circumstances = circumstances.iter().map(|&phrase| phrase.into()).collect();
    Signature { check: check.into(), cause: cause.into(), circumstances }
}

#[test]
fn an_id_stays_what_users_have_listed() {
    let signature =
        signature("reply-whole", "a complete reply lacks records", &["when the first part arrived"]);
    assert_eq!(signature.group().to_string(), "5eb89cc0ab");
}

#[test]
fn an_id_reads_back_and_nothing_else_does() {
    let id = stored().group();
    assert_eq!(format!(" {id} ").to_uppercase().parse(), Ok(id));
    assert_eq!("0000000001".parse::<GroupId>().unwrap().to_string(), "0000000001");
    for text in ["", "reply-whole", "123456789", "12345678901", "+123456789"] {
        assert!(text.parse::<GroupId>().unwrap_err().to_string().contains("ten hexadecimal digits"));
    }
}

#[test]
fn text_that_moves_between_fields_makes_another_group() {
    assert_ne!(signature("ab", "c", &[]).group(), signature("a", "bc", &[]).group());
    assert_ne!(signature("a", "b", &["c"]).group(), signature("a", "bc", &[]).group());
}

#[test]
fn lines_nodes_and_messages_make_no_difference() {
    let before = shrunk_to(vec![restart()]);
    let mut after = before.clone();
    let failure = &mut after.shrunk.failure;
    failure.location.as_mut().unwrap().line += 7;
    (failure.message, failure.nodes) = ("n7 failed at 2s".into(), vec![NodeId(7)]);
    assert_eq!(before.group(), after.group());
}

#[test]
fn a_scenarios_own_check_is_grouped_by_whether_it_needs_a_restart_or_a_duplicate() {
    let later = Arrival::After(Duration::from_secs(1));
    let group = |decisions| shrunk_to(decisions).group();
    let (lost, copied) = (datagram(Fate::Drop), datagram(Fate::Duplicate(later)));
    assert_eq!(group(vec![lost.clone()]), group(vec![datagram(Fate::Arrive(later))]));
    assert_ne!(group(vec![lost.clone()]), group(vec![copied.clone()]));
    assert_ne!(group(vec![restart()]), group(vec![copied.clone()]));
    assert_eq!(group(vec![restart()]), group(vec![copied, restart(), lost]));
}

#[test]
fn a_version_1_failure_is_grouped_by_check_and_cause_and_matches_any_circumstances() {
    let artifact = stored();
    let old = artifact.shrunk.failure.signature();
    assert_eq!(artifact.group(), signature(&old.check, &old.cause, &[]).group());
    let new =
        Failure { circumstances: vec!["when a datagram arrived".into()], ..artifact.shrunk.failure.clone() };
    assert!(artifact.shrunk.is_like(&new, 3));
    assert!(!artifact.shrunk.is_like(&Failure { cause: "another cause".into(), ..new }, 3));
}

#[test]
fn a_site_takes_the_place_of_what_the_optimiser_decides() {
    let panic = |detail: &str, site: &[&str]| {
        signature("no-panic", &format!("a node panicked in a.rs: index out of bounds [{detail}]"), site)
    };
    let details = ["in `decode`, at column 16, number 2 of 3", "in `decode`, at column 16", "at column 20"];
    let [one, other] = [["at site 0123abcd:12"], ["at site 4567abcd:12"]];
    for detail in details {
        assert_eq!(panic(detail, &one).group(), panic(details[0], &one).group());
        assert_ne!(panic(detail, &one).group(), panic(detail, &other).group());
        assert_eq!(panic(detail, &one).without_site(), panic(detail, &[]));
    }
    let wait = |name| signature(name, "the deadline passed", &one).group();
    assert_eq!(wait("wait for 1"), wait("wait for 1 (number 2 of its kind)"));
}

#[test]
fn a_panic_that_any_release_stored_is_recognised_in_a_present_build() {
    let unwrap = "a node panicked in a.rs: called `Option::unwrap()` on a `None` value";
    let mut stored = stored().shrunk;
    let base = Failure { check: "no-panic".into(), ..stored.failure.clone() };
    let panic = |detail: &str, site: &[&str]| Failure {
        cause: format!("{unwrap}{detail}"),
        circumstances: site.iter().map(|it| format!("at site {it}")).collect(),
        ..base.clone()
    };
    let (edited, other) = (panic(" [in `evict`]", &["b:0#1"]), panic(" [in `compact`]", &["c:0#1"]));
    for (rules, detail, site) in [
        (1, "", &[][..]),
        (2, " [in `evict`, at column 9]", &[]),
        (2, " [in `evict`, at column 9, number 1 of 2]", &["a:0"]),
        (3, " [in `evict`, at column 12]", &["a:0#1"]),
    ] {
        (stored.rules, stored.failure) = (rules, panic(detail, site));
        assert!(stored.is_like(&edited, 4), "{detail}");
        assert_eq!(stored.is_like(&other, 4), detail.is_empty(), "{detail}");
    }
    let until = seedbed_format::Until::Failure(stored.failure.signature());
    assert!(until.stops_at(&panic(" [in `evict`]", &["a:0#1"]).signature()));
    assert!(!until.stops_at(&edited.signature()));
}

use std::collections::BTreeSet;
use std::sync::mpsc::channel;

use fastrand::Rng;
use seedbed_format::deed::{Act, Deed, Input, Output, Sent, Value};
use seedbed_format::encoding::compact;
use seedbed_format::{Difference, Kind, NodeId, VirtualTime};

use super::instants::{Moments, Piece, WINDOW_BYTES};
use super::leaves::digest;
use super::parting::{Differing, Parting};
use super::salts::Inquiry;
use crate::error::Error;

/// A deed's time, its node, and what happened.
type Line = (u64, u32, Act);

const NO_END: [u64; 2] = [u64::MAX; 2];

fn send_bytes(time: u64, from: u32, to: u32, kind: &str, payload: u64) -> Line {
    let [source, destination] = [from, to].map(|node| ([10, 0, 0, node as u8], 9000).into());
    let (to, kind) = (Some(NodeId(to)), Kind::new(kind));
    let sent = Sent { to, source, destination, kind, parts: [0; 2], payload, length: 1 };
    (time, from, Act::Did(Output::Datagram(sent)))
}

fn send(time: u64, from: u32, to: u32, kind: &str) -> Line {
    send_bytes(time, from, to, kind, 0)
}

/// A datagram that was sent one unit of time before.
fn deliver_bytes(time: u64, from: u32, to: u32, kind: &str, payload: u64) -> Line {
    let (from, sent, kind) = (NodeId(from), VirtualTime(time - 1), Kind::new(kind));
    (time, to, Act::Given(Input::Datagram { from, sent, kind, part: 0, payload }))
}

fn deliver(time: u64, from: u32, to: u32, kind: &str) -> Line {
    deliver_bytes(time, from, to, kind, 0)
}

fn value(tree: &str) -> Value {
    Value { tree: tree.into(), bytes: digest(tree), text: None }
}

fn emit(time: u64, node: u32, tree: &str) -> Line {
    (time, node, Act::Did(Output::Event(value(tree))))
}

fn crash(time: u64) -> Line {
    (time, 0, Act::Death("Crash".into()))
}

/// How two logs are compared. Node 0 has drawn so much in the new one.
#[derive(Clone, Copy)]
struct Terms {
    ends: [u64; 2],
    room: usize,
    window: usize,
    draws: u64,
}

const USUAL: Terms = Terms { ends: NO_END, room: 1000, window: WINDOW_BYTES, draws: 0 };

fn compare(
    logs: [&[Line]; 2],
    terms: Terms,
    on_leaves: &mut dyn FnMut(Differing<'_>),
) -> Result<Parting, Error> {
    let pieces = [0, 1].map(|side| {
        let (sender, pieces) = channel();
        for ((time, node, act), index) in logs[side].iter().cloned().zip(0..) {
            let draws = if (side, node) == (1, 0) { terms.draws } else { 0 };
            let deed = Deed { index, time: VirtualTime(time), node: NodeId(node), draws, act };
            sender.send(Piece::Deeds(compact::encode(&deed))).unwrap();
        }
        sender.send(Piece::End(VirtualTime(terms.ends[side]))).unwrap();
        pieces
    });
    Parting::of(Moments::new(pieces, terms.window), terms.room, on_leaves)
}

fn parting(old: &[Line], new: &[Line]) -> Parting {
    compare([old, new], USUAL, &mut |_| {}).unwrap()
}

fn listed(parting: &Parting) -> Vec<String> {
    let sorted = BTreeSet::from_iter(parting.sightings.iter().map(|(it, at)| (at.time, it.to_string())));
    sorted.into_iter().map(|(_, text)| text).collect()
}

fn differences(old: &[Line], new: &[Line]) -> Vec<String> {
    listed(&parting(old, new))
}

/// Whether the old build's `salted` log excuses all in which the new one differs, if node 0 has so many more `draws` there.
fn is_excused([old, new, salted]: [&[Line]; 3], draws: u64) -> bool {
    let mut inquiry = Inquiry::default();
    let found = compare([old, new], Terms { draws, ..USUAL }, &mut |it| inquiry.ask(it)).unwrap();
    compare([old, salted], USUAL, &mut |it| inquiry.vouch(it)).unwrap();
    let drawn = inquiry.drawn();
    assert!(!found.sightings.is_empty());
    found.sightings.keys().flat_map(Difference::subjects).all(|subject| drawn.contains(subject))
}

#[test]
fn a_leaf_is_named_by_its_path_and_leans_one_way() {
    for (old, new, expected) in [
        (
            "Stored { peer: 1, seq: 2 }",
            "Stored { peer: 1, seq: 3 }",
            "more `event Stored: the number after seq`",
        ),
        ("Answered { req: 3 }", "Answered { req: 1 }", "less `event Answered: the number after req`"),
        ("Left(0)", "Left(18446744073709551615)", "more `event Left: the number`"),
        ("Expires(9007199254740992)", "Expires(9007199254740993)", "more `event Expires: the number`"),
        ("Ratio(0.5)", "Ratio(-inf)", "less `event Ratio: the number`"),
        ("Phi { phi: 8.0 }", "Phi { phi: 8e-9 }", "less `event Phi: the number after phi`"),
        ("Span(1, 2)", "Span(1, 3)", "more `event Span: the number in place 2`"),
        ("Span([1, 2])", "Span([2, 1])", "other `event Span: its order`"),
        ("Found([1, 2])", "Found([2])", "less `event Found: its items`"),
        ("Key((1, 2, 3, 4))", "Key((1, 9, 3, 0))", "other `event Key: the number`"),
        ("Has({1: 5, 2: 6})", "Has({1: 5, 2: 7})", "more `event Has: the number in place 1.2`"),
        ("Got { a: 1 }", "Got { a: 1, b: 2 }", "more `event Got: the field b`"),
        ("Is(\"a, b)\")", "Is(\"a, c)\")", "more `event Is: the text`"),
        ("Learnt(\"2001:db8::1\")", "Learnt(\"2001:db8:1::\")", "less `event Learnt: the text`"),
        ("Text(\"a\\\"<b\")", "Text(\"a\\\">b\")", "more `event Text: the text`"),
        ("At([::1]:80)", "At([::2]:80)", "more `event At: the text`"),
        ("-3", "4", "more `event: the number`"),
        (
            "Ended { a: 1, end: Closed }",
            "Ended { a: 1, end: TimedOut }",
            "more `event Ended: the variant after end = TimedOut`, less `event Ended: the variant after end = Closed`",
        ),
    ] {
        let found = parting(&[emit(1, 0, old)], &[emit(1, 0, new)]);
        assert_eq!(listed(&found), [format!("on a timer, {expected}")]);
        assert!(
            found.parted_at.is_empty() && found.sightings.keys().all(|it| it.subjects().len() == 1),
            "{old}"
        );
    }
}

#[test]
fn a_timer_that_fires_later_is_one_difference() {
    assert_eq!(
        differences(&[send(5, 0, 1, "Ping")], &[send(7, 0, 1, "Ping")]),
        ["on a timer, less `datagram Ping`"]
    );
}

#[test]
fn a_difference_ends_the_comparison_only_for_the_nodes_that_it_reaches() {
    let log = |extra: &[Line], heard: &str, far: &str| {
        let rest = [send(1, 0, 1, "Ping"), deliver(2, 0, 1, "Ping"), emit(2, 1, heard), emit(3, 2, far)];
        [extra, &rest].concat()
    };
    let (old, new) = (log(&[], "Glad", "Calm"), log(&[emit(1, 0, "Restless")], "Sad", "Cross"));
    assert_eq!(
        differences(&old, &new),
        ["on a timer, more `event Restless`", "on a timer, more `event Cross`, less `event Calm`"]
    );
    let (found, families) = (parting(&old, &new), parting(&old, &new).families());
    assert_eq!(
        (found.outputs, found.compared, families["event Glad"], families["event Calm"]),
        (7, 5, false, true)
    );
}

#[test]
fn another_payload_is_a_difference_that_hides_nothing_behind_it() {
    let log = |payload, heard| {
        [send_bytes(1, 0, 1, "Put", payload), deliver_bytes(2, 0, 1, "Put", payload), emit(2, 1, heard)]
    };
    assert_eq!(
        differences(&log(1, "Stored"), &log(2, "Refused")),
        [
            "on a timer, other `datagram Put: its payload`",
            "on a datagram Put, more `event Refused`, less `event Stored`"
        ]
    );
}

#[test]
fn datagrams_to_one_address_have_changed_places_unless_their_payloads_are_only_shifted() {
    let log = |payloads: [u64; 2]| payloads.map(|payload| send_bytes(1, 0, 1, "Find", payload));
    let swapped = parting(&log([1, 2]), &log([2, 1]));
    assert_eq!(listed(&swapped), ["on a timer, other `datagrams: their order to one address`"]);
    assert!(swapped.is_shuffled && swapped.parted_at.len() == 1);
    assert_eq!(differences(&log([1, 2]), &log([2, 4])), ["on a timer, other `datagram Find: its payload`"]);
    let kinds = |kinds: [&str; 2]| kinds.map(|kind| send(1, 0, 1, kind));
    assert_eq!(differences(&kinds(["Ping", "Find"]), &kinds(["Find", "Ping"])), listed(&swapped));
    assert!(!parting(&kinds(["Ping", "Find"]), &kinds(["Ping", "Talk"])).is_shuffled);
}

#[test]
fn a_turn_that_a_crash_cut_short_leans_no_way() {
    let log = |kind| [send(1, 0, 1, kind), crash(1)];
    assert_eq!(
        differences(&log("Ping"), &log("Find")),
        ["on a fault, other `datagram Find` and `datagram Ping`"]
    );
    assert_eq!(differences(&log("Ping"), &log("Ping")[1..]), ["on a fault, other `datagram Ping`"]);
}

#[test]
fn an_output_that_only_waits_for_another_leans_no_way() {
    let log = |first, second| [send(1, 0, 1, first), send(50, 0, 1, second)];
    assert_eq!(
        differences(&log("Ping", "Find"), &log("Find", "Ping")),
        ["on a timer, other `datagram Find` and `datagram Ping`"]
    );
    let leaning = ["on a timer, more `datagram Find`, less `datagram Ping`"];
    assert_eq!(differences(&log("Ping", "Talk"), &log("Find", "Talk")), leaning);
    assert_eq!(differences(&log("Ping", "Ping"), &log("Find", "Ping")), leaning);
}

#[test]
fn an_earlier_end_is_a_difference_unless_one_before_it_may_be_its_cause() {
    let (done, silent) = ([deliver(2, 1, 0, "Pong"), emit(2, 0, "Done")], [deliver(2, 1, 0, "Pong")]);
    let found =
        |logs: [&[Line]; 2], ends| listed(&compare(logs, Terms { ends, ..USUAL }, &mut |_| {}).unwrap());
    assert_eq!(found([&done, &silent], [2, 9]), ["on a datagram Pong, less `event Done`"]);
    assert_eq!(found([&done, &silent], [9, 2]), ["on a datagram Pong, less `event Done`"]);
    assert_eq!(found([&done, &[]], [9, 1]), ["on its end, less `the run: its length`"]);
    assert_eq!(found([&done, &done], [2, 9]), ["on its end, more `the run: its length`"]);
}

#[test]
fn a_number_is_compared_in_both_ways_and_among_outputs_that_have_changed_places() {
    let log = |first, second| [emit(1, 0, first), emit(2, 0, second)];
    assert_eq!(differences(&log("Has(5)", "Has(5)"), &log("Has(6)", "Has(4)")).len(), 2);
    let at_once = |first, second| [emit(1, 0, first), emit(1, 0, second)];
    assert_eq!(differences(&at_once("Has(1)", "Has(2)"), &at_once("Has(2)", "Has(1)")), [""; 0]);
    assert_eq!(differences(&at_once("Has(1, 1)", "Has(2, 2)"), &at_once("Has(2, 3)", "Has(1, 1)")).len(), 1);
}

#[test]
fn a_node_that_is_given_other_inputs_before_any_has_differed_is_a_difference() {
    let synced = Input::Other { noun: "the end of a sync".into(), text: String::new(), interrupts: false };
    let asked =
        [send(1, 0, 1, "Put"), deliver(2, 0, 1, "Put"), (3, 1, Act::Given(synced)), send(3, 1, 0, "Ack")];
    assert_eq!(differences(&asked, &asked[..2]), ["on other inputs, less `inputs: the end of a sync`"]);
    assert_eq!(differences(&asked, &asked[..1]), ["on other inputs, less `inputs: a datagram Put`"]);
    assert_eq!(differences(&asked, &[]), ["on a timer, less `datagram Put`"]);
}

#[test]
fn an_exit_is_an_output_and_hides_no_other() {
    let exit = [(1, 0, Act::Did(Output::Exit("status 1".into()))), crash(1)];
    let served = [emit(1, 0, "Served")];
    assert_eq!(differences(&served, &exit), ["on a timer, more `exit status`, less `event Served`"]);
    assert_eq!(differences(&[&served[..], &exit].concat(), &exit), ["on a timer, less `event Served`"]);
}

#[test]
fn a_difference_hides_no_other_of_its_instant() {
    let wrong_sum = "on a timer, less `event Total: the number`".to_owned();
    let (right, wrong) = (emit(1, 0, "Total(100)"), emit(1, 0, "Total(0)"));
    let (hello, data) = (send(1, 0, 1, "Hello"), send(1, 0, 1, "Data"));
    let old = [hello.clone(), data.clone(), right];
    assert!(differences(&old, &[hello.clone(), wrong.clone()]).contains(&wrong_sum));
    assert!(differences(&old, &[data, hello, wrong]).contains(&wrong_sum));
    let gauges = Vec::from_iter(('a'..='l').map(|name| emit(1, 0, &format!("Gauge_{name}"))));
    assert!(differences(&[emit(1, 0, "Term")], &gauges).concat().contains("less `event Term`"));
}

#[test]
fn a_value_that_is_drawn_does_not_vouch_for_its_neighbours() {
    for [old, salted, wrong] in [
        ["Stored(\"0x1f\", 3)", "Stored(\"0x2e\", 3)", "Stored(\"0x3d\", 4)"],
        ["\"Stored 0x1f 3\"", "\"Stored 0x2e 3\"", "\"Stored 0x3d 4\""],
        ["Stored([1, 2], 86400)", "Stored([7, 9], 86400)", "Stored([1, 2], 360)"],
        ["P { a: Some(1), b: Some(3) }", "P { a: Some(9), b: Some(3) }", "P { a: Some(1), b: Some(2) }"],
        ["Has({1: 100, 2: 200})", "Has({2: 200, 1: 100})", "Has({1: 0, 2: 0})"],
        ["Has({1: 100, 2: 200})", "Has({2: 200, 1: 100})", "Has({1: 200, 2: 100})"],
        ["Has({1: 100, 2: 200})", "Has({8: 200, 9: 100})", "Has({1: 0, 2: 0})"],
        ["Has([71, 3])", "Has([52, 3])", "Has([98, 4])"],
        ["Has([71, 3])", "Has([3, 52])", "Has([98, 4])"],
        ["Has([71, 3, 4])", "Has([52, 3, 4])", "Has([98, 4, 3])"],
        ["Has([71, 3])", "Has([52, 3])", "Has([98, 3, 3])"],
        ["Has([(71, 1), (72, 2)])", "Has([(51, 2), (52, 1)])", "Has([(91, 0), (92, 0)])"],
        ["Has({1: 71, 2: 3, 3: 4})", "Has({3: 4, 1: 52, 2: 3})", "Has({1: 98, 2: 4, 3: 3})"],
        ["Has(11, [[], [5]])", "Has(12, [[], [5]])", "Has(13, [[5], []])"],
    ] {
        let [old, salted, new] = [old, salted, wrong].map(|tree| [emit(1, 0, tree)]);
        assert!(!is_excused([&old, &new, &salted], 1), "{wrong}");
    }
    let [old, salted, new] = ["Has([71, 3])", "Has([52, 3])", "Has([98, 3])"].map(|tree| [emit(1, 0, tree)]);
    assert!(is_excused([&old, &new, &salted], 1));
}

#[test]
fn a_value_is_excused_only_behind_other_draws_and_where_a_salt_gets() {
    let log = |payload: u64, heard: u64, own: u64| {
        let [heard, own] = [heard, own].map(|number| format!("Has({number})"));
        [
            send_bytes(1, 0, 1, "Key", payload),
            deliver_bytes(2, 0, 1, "Key", payload),
            emit(2, 1, &heard),
            emit(2, 2, &own),
        ]
    };
    let (old, salted) = (log(1, 1, 1), log(2, 2, 2));
    assert!(is_excused([&old, &log(3, 3, 1), &salted], 1));
    assert!(!is_excused([&old, &log(3, 3, 1), &salted], 0), "both builds drew the same");
    assert!(!is_excused([&old, &log(1, 3, 1), &salted], 1), "its node has heard the same");
    assert!(!is_excused([&old, &log(3, 3, 3), &salted], 1), "its node has heard nothing");
    assert!(!is_excused([&old, &log(3, 3, 1), &salted[..1]], 1), "the salt has parted its node");
}

#[test]
fn a_crash_is_another_input_only_if_it_treats_a_file_of_both_builds_otherwise() {
    let log = |kept: &[&str], lost: &[&str]| {
        let [kept, lost] = [kept, lost].map(|names| names.iter().map(ToString::to_string).collect());
        [crash(1), (1, 0, Act::Kept(kept, lost))]
    };
    assert_eq!(differences(&log(&["vote"], &[]), &log(&["vote", "notes"], &["log"])), [""; 0]);
    assert_eq!(
        differences(&log(&["vote"], &[]), &log(&["notes"], &["vote"])),
        ["on other inputs, other `inputs: a fault`"]
    );
}

#[test]
fn the_value_that_a_node_is_left_with_is_compared() {
    let log = |values: [(&str, &str); 2]| {
        values.map(|(name, tree)| (1, 0, Act::Did(Output::Value(name.into(), value(tree)))))
    };
    let swapped = |one, other| differences(&log([one, other]), &log([other, one]));
    assert_eq!(
        swapped(("role", "Leader"), ("role", "Follower")),
        ["on a timer, other `value role: its last value`"]
    );
    assert_eq!(swapped(("peer a", "1"), ("peer b", "2")), [""; 0]);
}

#[test]
fn a_set_that_was_read_back_in_another_order_is_the_same() {
    let log = |tree| [(1, 0, Act::Did(Output::Event(Value { bytes: 1, ..value(tree) })))];
    assert_eq!(differences(&log("Has([1, 2], {3: 4, 5: 6})"), &log("Has([2, 1], {5: 6, 3: 4})")), [""; 0]);
}

/// A tree in serde's notation, or now and then a text that breaks it.
fn tree(rng: &mut Rng, depth: u32) -> String {
    let mut items = |lead: &dyn Fn(usize) -> String| {
        let count = rng.usize(..5);
        Vec::from_iter((0..count).map(|at| lead(at) + &tree(rng, depth.saturating_sub(1)))).join(", ")
    };
    let (list, map, fields) = match depth {
        0 => Default::default(),
        _ => (items(&|_| String::new()), items(&|at| format!("{at}: ")), items(&|at| format!("f{at}: "))),
    };
    match rng.u8(..if depth == 0 { 3 } else { 8 }) {
        0 => rng.u8(..3).to_string(),
        1 => ["None", "true", "\"a b\"", "\"a, ]\"", "'('", "\"a  b\""][rng.usize(..6)].into(),
        2 => ["0.0", "-0.0", "1.0", "é", "1: 2", "1)", "1 { "][rng.usize(..7)].into(),
        3 => format!("[{list}]"),
        4 => format!("({list})"),
        5 => format!("Some({list})"),
        6 => format!("{{{map}}}"),
        _ => format!("Part {{ {fields} }}"),
    }
}

/// The oracle compares the logs themselves. Each instant has one output, so its order is no excuse.
#[test]
fn generated_logs_that_differ_anywhere_are_never_green_however_small_the_caps() {
    let output = |rng: &mut Rng, time| match rng.u8(..4) {
        0 => send_bytes(time, rng.u32(..2), rng.u32(2..4), ["Ping", "Find"][rng.usize(..2)], rng.u64(..2)),
        _ => emit(time, rng.u32(..2), &format!("Got({})", tree(rng, 2))),
    };
    for seed in 0..3000 {
        let rng = &mut Rng::with_seed(seed);
        let old = Vec::from_iter((0..10).map(|time| output(rng, time)));
        let mut new = old.clone();
        for at in Vec::from_iter((0..rng.u8(..4)).map(|_| rng.usize(..old.len()))) {
            match &mut new[at].2 {
                Act::Did(Output::Event(event)) if rng.bool() => {
                    let (from, to) = [("1", "2"), ("[", "[[], "), (", ", ","), ("f1", "f0")][rng.usize(..4)];
                    *event = value(&event.tree.replacen(from, to, 1));
                }
                _ => new[at] = output(rng, at as u64),
            }
        }
        let all = parting(&old, &new);
        assert_eq!(all.sightings.is_empty(), old == new, "{seed}");
        let capped = compare([&old, &new], Terms { room: 4, ..USUAL }, &mut |_| {}).unwrap();
        assert_eq!(capped.is_full, all.sightings.len() > 4, "{seed}");
    }
}

#[test]
fn a_moment_that_does_not_fit_the_window_is_not_compared() {
    let terms = Terms { window: 4 * size_of::<Deed>(), ..USUAL };
    let log = |step: u64| Vec::from_iter((0..8).map(|count| emit(count * step, 0, "Tick")));
    assert!(compare([&log(1), &log(1)], terms, &mut |_| {}).is_ok());
    assert!(compare([&log(0), &log(0)], terms, &mut |_| {}).is_err());
}

#[test]
fn a_leaf_is_listed_for_each_occasion_and_in_the_order_of_its_instant() {
    let log = |tree| [emit(1, 0, tree), deliver(2, 1, 0, "Ask"), emit(2, 0, tree)];
    assert_eq!(differences(&log("Lease(30)"), &log("Lease(60)")).len(), 2);
    for (new, is_more) in [("Key([6, 4])", true), ("Key([4, 6])", false)] {
        let found = parting(&[emit(1, 0, "Key([5, 5])")], &[emit(1, 0, new)]).differences();
        assert_eq!(found[0].0.more["event Key: the number"], is_more);
    }
}

#[test]
fn each_word_of_a_name_is_in_its_subject_with_its_digits() {
    for (name, expected) in [
        ("ipv6_peers", "ipv6_peers: the number"),
        ("peers inbound", "peers: the number after inbound"),
        ("peer 17", "peer: the number"),
    ] {
        let log = |tree| [(1, 0, Act::Did(Output::Value(name.into(), value(tree))))];
        assert_eq!(differences(&log("4"), &log("5")), [format!("on a timer, more `value {expected}`")]);
    }
    assert_eq!(differences(&[], &[emit(1, 0, "Http500")]), ["on a timer, more `event Http500`"]);
}

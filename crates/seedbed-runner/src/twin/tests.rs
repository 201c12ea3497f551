use std::collections::HashSet;

use seedbed_format::log::{Datagram, Entry, What};
use seedbed_format::{EventId, Exit, Kind, Label, NodeId, VirtualTime};

use super::instants::Instants;
use super::parting::{Parting, compare};
use super::wording::Way;

/// An entry's time, its node, and what happened.
type Line = (u64, u32, What);

fn datagram(from: u32, to: u32, kind: &str, sent: u64) -> Datagram {
    let address = |node| ([10, 0, 0, node as u8], 9000).into();
    let (source, destination, label) = (address(from), address(to), Label::new(Kind::new(kind)));
    let (from, to) = (NodeId(from), Some(NodeId(to)));
    Datagram { from, to, source, destination, label, length: 1, sent: VirtualTime(sent), tcp: None }
}

fn send(time: u64, from: u32, to: u32, kind: &str) -> Line {
    (time, from, What::Send(datagram(from, to, kind, time), Vec::new()))
}

/// A datagram that was sent one unit of time before.
fn deliver(time: u64, from: u32, to: u32, kind: &str) -> Line {
    (time, to, What::Deliver(datagram(from, to, kind, time - 1)))
}

fn emit(time: u64, node: u32, text: &str) -> Line {
    (time, node, What::Event(text.into()))
}

fn parting(old: &[Line], new: &[Line]) -> Parting {
    parting_up_to(old, new, [VirtualTime::NEVER; 2])
}

fn parting_up_to(old: &[Line], new: &[Line], ends: [VirtualTime; 2]) -> Parting {
    let [old, new] = [old, new].map(|lines| {
        let mut instants = Instants::default();
        for ((time, node, what), index) in lines.iter().cloned().zip(0..) {
            let (time, node, id) = (VirtualTime(time), Some(NodeId(node)), EventId(index));
            let (cause, decided, routine) = (None, false, false);
            instants.push(Entry {
                index,
                time,
                id,
                cause,
                node,
                boot: 1,
                peer_boot: 1,
                decided,
                routine,
                what,
            });
        }
        instants.all
    });
    compare(&old, &new, ends, &HashSet::from(["n0", "n1", "n2"]))
}

/// The differences, once it has been seen that swapping the builds mirrors them. The odds rest on that.
fn differences(old: &[Line], new: &[Line]) -> Vec<String> {
    let [there, back] =
        [parting(old, new), parting(new, old)].map(|it| it.sightings.into_iter().map(|it| it.difference));
    let there = Vec::from_iter(there);
    assert_eq!(there, Vec::from_iter(back.map(|it| it.mirrored())));
    there.iter().map(ToString::to_string).collect()
}

#[test]
fn keys_and_nonces_are_details_and_the_ids_of_requests_no_difference() {
    assert_eq!(
        differences(&[emit(1, 0, "Sent req=17 to n1")], &[emit(1, 0, "Sent req=90210 to n1")]),
        [""; 0]
    );
    for (old, new) in [
        (
            "Encrypted with key abdf43, nonce 000000021234567812345678",
            "Encrypted with key 123456, nonce 020000001234567812345678",
        ),
        ("Encrypted with key abcdef", "Encrypted with key 0bcdef"),
        ("Chose 18446744073709551615", "Chose 922337203685477580"),
        ("Session \"ZrjbGzydwGoGuwL+a7/Qx9TTbe\"", "Session \"k3/PlmnoQrs+tuvWxyzabcdEfg\""),
        ("Session { key: \"ZrjbGzyd\" }", "Session { key: \"k3/Plm+o\" }"),
        ("Session(\"password\", n1)", "Session(\"QxwTTbe=\", n1)"),
        ("Dialled 12D3KooWQYhTNQdmr3ArTeUHRYzFg94B", "Dialled 12D3KooWAbcTNQdmr3ArTeUHRYzFg777"),
    ] {
        let Parting { details, parted_at, compared, .. } = parting(&[emit(1, 0, old)], &[emit(1, 0, new)]);
        assert!(details.iter().all(|(kind, way)| kind.contains(": the text") && *way == Way::Other), "{old}");
        assert_eq!((details.is_empty(), parted_at.len(), compared), (false, 0, 2), "{old}");
    }
}

#[test]
fn a_word_an_item_and_a_number_each_lean_one_way() {
    for (old, new, expected) in [
        (
            "Ended req=1: pong",
            "Ended req=1: unanswered",
            "on a timer, more `event Ended unanswered`, less `event Ended pong`",
        ),
        ("Found n1, n2", "Found n1", "on a timer, less `event Found: its items`"),
        ("Stored n1 seq 2", "Stored n1 seq 3", "on a timer, more `event Stored: the number after seq`"),
        ("Took(1.5s)", "Took(900ms)", "on a timer, less `event Took: the number`"),
        ("Left 0", "Left 18446744073709551615", "on a timer, more `event Left: the number`"),
        ("Ratio(0.5)", "Ratio(-inf)", "on a timer, less `event Ratio: the number`"),
        (
            "Moved { from: n1, to: n2 }",
            "Moved { from: n2, to: n1 }",
            "on a timer, other `event Moved from to`",
        ),
        ("Found { all: [n1, n2] }", "Found { all: [n2, n1] }", "on a timer, other `event Found: its order`"),
        ("Span([1, 2])", "Span([2, 1])", "on a timer, other `event Span: its order`"),
        ("Span(1, 2)", "Span(1, 3)", "on a timer, more `event Span: the number in place 2`"),
        ("Span([1, 4])", "Span([2, 3])", "on a timer, more `event Span: the number`"),
        ("Stored abdf43 7", "Stored abdf43 8", "on a timer, more `event Stored: the number in place 2`"),
        (
            "Peer { ok: true, out: false }",
            "Peer { ok: false, out: true }",
            "on a timer, more `event Peer ok false out true`, less `event Peer ok true out false`",
        ),
        (
            "Is(\"leader\")",
            "Is(\"TimedOut\")",
            "on a timer, more `event Is TimedOut`, less `event Is leader`",
        ),
        ("-3", "4", "on a timer, more `event: the number`"),
        ("Found n1", "Found n2", "on a timer, other `event Found`"),
    ] {
        assert_eq!(differences(&[emit(1, 0, old)], &[emit(1, 0, new)]), [expected]);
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
    let Parting { outputs, compared, families, .. } = parting(&old, &new);
    assert_eq!((outputs, compared, families["event Glad"], families["event Calm"]), (7, 5, false, true));
}

#[test]
fn requests_that_look_alike_and_swap_places_are_no_difference_at_their_receiver() {
    let log = |[first, second]: [&str; 2]| {
        let asked = [emit(1, 0, &format!("Asked {first}")), emit(1, 0, &format!("Asked {second}"))];
        let sent = [send(1, 0, 1, "Request"), send(1, 0, 1, "Request")];
        [&asked[..], &sent, &[deliver(2, 0, 1, "Request"), send(2, 1, 0, first)]].concat()
    };
    assert_eq!(
        differences(&log(["Ping", "Find"]), &log(["Find", "Ping"])),
        ["on a timer, other `datagrams: their order to one address`"]
    );
    assert!(parting(&log(["Ping", "Find"]), &log(["Find", "Ping"])).is_shuffled);
    assert!(!parting(&log(["Ping", "Find"]), &log(["Ping", "Talk"])).is_shuffled);
}

#[test]
fn requests_have_changed_places_if_all_their_ids_have_and_not_if_those_are_shifted() {
    let log = |ids: [u32; 2]| {
        ids.map(|request| {
            let mut sent = datagram(0, 1, "Find", 1);
            sent.label.request = request;
            (1, 0, What::Send(sent, Vec::new()))
        })
    };
    assert_eq!(differences(&log([1, 2]), &log([2, 1])).len(), 1);
    assert_eq!(differences(&log([1, 2]), &log([2, 4])), [""; 0]);
    let told = |ids: [u32; 3]| {
        Vec::from_iter(
            ids.iter().zip([7, 8, 7]).map(|(id, far)| emit(1, 0, &format!("Sent req={id} far {far}"))),
        )
    };
    assert_eq!(differences(&told([1, 2, 3]), &told([3, 4, 5])), [""; 0]);
}

#[test]
fn a_turn_that_a_crash_cut_short_leans_no_way() {
    let log = |kind| [send(1, 0, 1, kind), (1, 0, What::Crash)];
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
    assert_eq!(differences(&log("Ping", "Talk"), &log("Find", "Talk")).len(), 1);
    assert_eq!(differences(&log("Ping", "Ping"), &log("Find", "Ping")).len(), 1);
}

#[test]
fn what_a_log_has_at_its_last_instant_is_compared_and_what_it_lacks_is_not() {
    let (done, silent) = ([deliver(2, 1, 0, "Pong"), emit(2, 0, "Done")], [deliver(2, 1, 0, "Pong")]);
    let found = |old: &[Line], new: &[Line], ends: [u64; 2]| {
        parting_up_to(old, new, ends.map(VirtualTime)).sightings.len()
    };
    assert_eq!([found(&done, &silent, [2, 9]), found(&silent, &done, [9, 2])], [1, 1]);
    assert_eq!([found(&done, &silent, [9, 2]), found(&silent, &done, [2, 9])], [0, 0]);
    assert_eq!([found(&done, &[], [2, 9]), found(&done, &[], [9, 2])], [1, 0]);
}

#[test]
fn a_number_is_compared_in_both_ways_and_among_outputs_that_have_changed_places() {
    let log = |first, second| [emit(1, 0, first), emit(2, 0, second)];
    assert_eq!(differences(&log("Has 5", "Has 5"), &log("Has 6", "Has 4")).len(), 2);
    let at_once = |first, second| [emit(1, 0, first), emit(1, 0, second)];
    assert_eq!(differences(&at_once("Has 1", "Has 2"), &at_once("Has 2", "Has 1")), [""; 0]);
    assert_eq!(differences(&at_once("Has n1 1", "Has n2 2"), &at_once("Has n2 3", "Has n1 1")).len(), 1);
}

/// Each log is of one node, which has one output at each instant, so nothing may differ unseen.
#[test]
fn any_edit_of_a_generated_log_is_a_difference() {
    let mut rng = fastrand::Rng::with_seed(1);
    let output = |rng: &mut fastrand::Rng, time| {
        let ([one, other], word) = ([rng.u32(1..3), rng.u32(1..3)], ["Ping", "Find"][rng.usize(..2)]);
        match rng.u8(..4) {
            0 => send(time, 0, one, word),
            1 => emit(time, 0, &format!("{word}({one}, {other})")),
            2 => emit(time, 0, &format!("{word} [n{one}, n{other}]")),
            _ => emit(time, 0, &format!("Got {{ from: n{one}, kind: {word}, seq: {other} }}")),
        }
    };
    for _ in 0..3000 {
        let old = Vec::from_iter((0..20).map(|time| output(&mut rng, time)));
        let (mut new, at) = (old.clone(), rng.usize(..old.len()));
        new[at] = output(&mut rng, at as u64);
        assert_eq!(differences(&old, &new).is_empty(), old == new, "{:?} and {:?}", old[at], new[at]);
    }
}

#[test]
fn a_node_that_is_given_other_inputs_before_any_has_differed_is_a_difference() {
    let asked = [send(1, 0, 1, "Put"), deliver(2, 0, 1, "Put"), (3, 1, What::Synced), send(3, 1, 0, "Ack")];
    assert_eq!(differences(&asked, &asked[..2]), ["on other inputs, less `inputs: the end of a sync`"]);
    assert_eq!(differences(&asked, &asked[..1]), ["on other inputs, less `inputs: a datagram Put`"]);
    assert_eq!(differences(&asked, &[]), ["on a timer, less `datagram Put`"]);
}

#[test]
fn an_exit_is_an_output_and_hides_no_other() {
    let exit = [What::Exit(Exit::Status(1)), What::Crash, What::Killed(0)].map(|what| (1, 0, what));
    let served = [emit(1, 0, "Served")];
    let [died] = &differences(&served, &exit)[..] else { panic!("one difference") };
    assert!(died.starts_with("on a timer, more `exit") && died.ends_with("less `event Served`"), "{died}");
    assert_eq!(differences(&[&served[..], &exit].concat(), &exit), ["on a timer, less `event Served`"]);
}

#[test]
fn a_difference_hides_no_other_of_its_instant() {
    let wrong_sum = "on a timer, less `event Total: the number`".to_owned();
    let (right, wrong) = (emit(1, 0, "Total 100"), emit(1, 0, "Total 0"));
    let (hello, data) = (send(1, 0, 1, "Hello"), send(1, 0, 1, "Data"));
    let old = [hello.clone(), data.clone(), right];
    assert!(differences(&old, &[hello.clone(), wrong.clone()]).contains(&wrong_sum));
    assert!(differences(&old, &[data, hello, wrong]).contains(&wrong_sum));
    let gauges = Vec::from_iter(('a'..='l').map(|name| emit(1, 0, &format!("Gauge_{name}"))));
    assert!(differences(&[emit(1, 0, "Term")], &gauges).concat().contains("less `event Term`"));
}

#[test]
fn a_value_that_is_drawn_does_not_vouch_for_its_neighbours() {
    for [old, redrawn, wrong] in [
        ["Stored(\"0x1f\", 3)", "Stored(\"0x2e\", 3)", "Stored(\"0x1f\", 4)"],
        ["Stored 0x1f 3", "Stored 0x2e 3", "Stored 0x1f 4"],
        ["Stored([1, 2], 86400)", "Stored([7, 9], 86400)", "Stored([1, 2], 360)"],
        ["P { a: Some(1), b: Some(3) }", "P { a: Some(9), b: Some(3) }", "P { a: Some(1), b: Some(2) }"],
        ["Has {1: 100, 2: 200}", "Has {2: 200, 1: 100}", "Has {1: 0, 2: 0}"],
        ["Has {1: 100, 2: 200}", "Has {2: 200, 1: 100}", "Has {1: 200, 2: 100}"],
        ["Has {1: 100, 2: 200}", "Has {8: 200, 9: 100}", "Has {1: 0, 2: 0}"],
        ["Has [71, 3]", "Has [52, 3]", "Has [98, 4]"],
        ["Has [71, 3]", "Has [3, 52]", "Has [98, 4]"],
        ["Has [71, 3, 4]", "Has [52, 3, 4]", "Has [98, 4, 3]"],
        ["Has [71, 3]", "Has [52, 3]", "Has [98, 3, 3]"],
        ["Has {1: 71, 2: 3, 3: 4}", "Has {3: 4, 1: 52, 2: 3}", "Has {1: 98, 2: 4, 3: 3}"],
        ["Has([1, 2], [n1, n2])", "Has([2, 1], [n1, n2])", "Has([2, 1], [n2, n1])"],
    ] {
        let [drawn, found] = [redrawn, wrong].map(|new| parting(&[emit(1, 0, old)], &[emit(1, 0, new)]));
        let is_unexcused = |(kind, _): &(String, _)| {
            drawn.varied.get(kind).is_none_or(|drawn| !found.varied[kind].is_subset(drawn))
        };
        assert!(found.details.iter().any(is_unexcused), "{wrong}");
    }
}

#[test]
fn no_text_is_taken_for_a_key_by_its_spelling() {
    for (old, new, expected) in [
        ("Fetching { blocks: 10..20 }", "Fetching { blocks: 10..11 }", "less"),
        ("Keyed { cipher: Aes256 }", "Keyed { cipher: Aes128 }", "other"),
        ("Http200", "Http500", "other"),
        ("ConnectionClosedAfterAnIdleTimeout", "ConnectionClosedAfterAProtocolError", "other"),
        ("Phi { phi: 8.0 }", "Phi { phi: 8e-9 }", "less"),
        ("answered req=7: 16 records", "answered req=7: 0 records", "less"),
        ("Expires 1700000000000", "Expires 1700000000001", "other"),
    ] {
        let found = differences(&[emit(1, 0, old)], &[emit(1, 0, new)]);
        assert!(
            found.len() == 1 && found[0].starts_with(&format!("on a timer, {expected}")),
            "{old}: {found:?}"
        );
    }
}

#[test]
fn a_crash_is_another_input_only_if_it_treats_a_file_of_both_builds_otherwise() {
    let log = |kept: &[&str], lost: &[&str]| {
        let [kept, lost] = [kept, lost].map(|names| names.iter().map(ToString::to_string).collect());
        [(1, 0, What::Crash), (1, 0, What::Kept { kept, lost })]
    };
    assert_eq!(differences(&log(&["vote"], &[]), &log(&["vote", "notes"], &["log"])), [""; 0]);
    assert_eq!(
        differences(&log(&["vote"], &[]), &log(&["notes"], &["vote"])),
        ["on other inputs, other `inputs: a fault`"]
    );
}

#[test]
fn an_item_that_moves_to_another_list_and_a_sign_are_differences() {
    for (old, new) in [
        ("Owners {\"n1\": [1, 2], \"n2\": [3, 4]}", "Owners {\"n1\": [1, 2, 3, 4], \"n2\": []}"),
        ("Shards({1: [1, 2], 2: [3]})", "Shards({1: [1], 2: [2, 3]})"),
        ("Buckets([[], [5]])", "Buckets([[5], []])"),
        ("Buckets([[], [n1]])", "Buckets([[n1], []])"),
        (
            "Table([B { at: 4, peers: [] }, B { at: 5, peers: [3] }])",
            "Table([B { at: 4, peers: [3] }, B { at: 5, peers: [] }])",
        ),
        ("Addr([1::2]:80)", "Addr([::1:2]:80)"),
        ("Text(\"a<b\")", "Text(\"a>b\")"),
        ("Text(\"x+1\")", "Text(\"x*1\")"),
        ("Text(\"##--\")", "Text(\"#-#-\")"),
    ] {
        let found = differences(&[emit(1, 0, old)], &[emit(1, 0, new)]);
        assert!(found.len() == 1 && found[0].ends_with(": its shape`"), "{old}: {found:?}");
    }
    let [old, new] = ["Has 0xa1 [[], [5]]", "Has 0xb2 [[5], []]"].map(|text| [emit(1, 0, text)]);
    assert!(differences(&old, &new).concat().contains(": its shape"), "a key hides it");
}

#[test]
fn a_field_called_req_is_no_id_of_a_request() {
    assert_eq!(
        differences(&[emit(1, 0, "Quorum { req: 3 }")], &[emit(1, 0, "Quorum { req: 1 }")]),
        ["on a timer, less `event Quorum: the number after req`"]
    );
}

#[test]
fn the_value_that_a_node_is_left_with_is_compared() {
    let log = |values: [(&str, &str); 2]| {
        values.map(|(name, text)| (1, 0, What::Publish(name.into(), Default::default(), text.into())))
    };
    let swapped = |one, other| differences(&log([one, other]), &log([other, one]));
    assert_eq!(
        swapped(("role", "Leader"), ("role", "Follower")),
        ["on a timer, other `value role: its last value`"]
    );
    assert_eq!(
        swapped(("height", "1"), ("height", "2")),
        ["on a timer, other `value height: its last value`"]
    );
    assert_eq!(swapped(("peer a", "1"), ("peer b", "2")), [""; 0]);
}

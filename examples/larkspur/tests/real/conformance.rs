//! What other implementations expect of a node, after the cases of go-ethereum's `devp2p discv5 test`.
//!
//! Silence is shown by sending a ping afterwards: its pong must be the next packet.

use seedbed_discv5::id::Id;
use seedbed_discv5::message::{Body, Message};
use tempfile::TempDir;

use crate::caller::{Caller, PING};
use crate::running::Running;

fn start() -> (Running, TempDir) {
    let dir = tempfile::tempdir().unwrap();
    (Running::start(dir.path(), 1, &[]), dir)
}

/// The records of each part of the answer.
fn find_node(caller: &mut Caller, distances: &[u16]) -> Vec<Vec<Vec<u8>>> {
    caller.send(&Message {
        request_id: b"find",
        body: Body::FindNode(distances.iter().copied().map(u64::from).collect()),
    });
    let mut parts = Vec::new();
    loop {
        let Body::Nodes { total, records } = caller.receive().body else { panic!("expected NODES") };
        parts.push(records.into_iter().map(<[u8]>::to_vec).collect());
        if parts.len() as u64 == total {
            return parts;
        }
    }
}

#[test]
fn a_pong_echoes_the_request_id_and_the_observed_address() {
    let (node, _dir) = start();
    let mut caller = Caller::connected(2, &node);
    caller.send(&Message { request_id: &[0, 0, 1], ..PING });
    let body = Body::Pong { seq: node.record.seq, observed: caller.addr() };
    assert_eq!(caller.receive(), Message { request_id: &[0, 0, 1], body });
}

#[test]
fn a_nine_byte_request_id_is_met_with_silence() {
    let (node, _dir) = start();
    let mut caller = Caller::connected(2, &node);
    caller.send(&Message { request_id: &[1; 9], ..PING });
    caller.send(&PING);
    assert_eq!(caller.receive().request_id, PING.request_id);
}

#[test]
fn a_session_does_not_follow_its_peer_to_another_address() {
    let (node, _dir) = start();
    let mut caller = Caller::connected(2, &node);
    caller.move_away();
    let challenge = caller.provoke_challenge();
    caller.answer(&challenge, &PING);
    let pong = Body::Pong { seq: node.record.seq, observed: caller.addr() };
    assert_eq!(caller.receive().body, pong);
}

#[test]
fn an_unknown_protocol_gets_an_empty_response() {
    let (node, _dir) = start();
    let mut caller = Caller::connected(2, &node);
    caller.send(&Message { request_id: &[], body: Body::TalkRequest { protocol: b"other", request: b"?" } });
    assert_eq!(caller.receive(), Message { request_id: &[], body: Body::TalkResponse(&[]) });
}

#[test]
fn distance_zero_is_the_nodes_own_record_and_nonsense_is_one_empty_part() {
    let (node, _dir) = start();
    let mut caller = Caller::connected(2, &node);
    assert_eq!(find_node(&mut caller, &[0, 0]), [[node.record.bytes.clone()]]);
    assert_eq!(find_node(&mut caller, &[257, 9999]), [[[0u8; 0]; 0]]);
}

#[test]
fn newcomers_are_handed_on_over_several_parts() {
    let (node, _dir) = start();
    let mut newcomers: Vec<_> = (2..8).map(|number| Caller::connected(number, &node)).collect();
    let distance = |caller: &Caller| caller.record.id.log_distance(&Id(node.record.id.0));
    let distances: Vec<_> = newcomers.iter().map(distance).collect();
    let parts = find_node(&mut newcomers[0], &distances);
    assert_eq!(parts.iter().map(Vec::len).collect::<Vec<_>>(), [4, 2]);
    assert!(newcomers.iter().all(|newcomer| parts.concat().contains(&newcomer.record.bytes.to_vec())));
}

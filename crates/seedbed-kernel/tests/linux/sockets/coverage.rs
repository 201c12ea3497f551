//! Whatever the model accepts on a socket must have a step that compares it with Linux.
//!
//! The model is asked for every call, option, control message, `ioctl` and routing request in turn. So there is no list
//! here that a new one could be left out of.

use std::cell::RefCell;
use std::collections::BTreeSet;

use libc::*;
use seedbed_kernel::{Answer, Errno, Memory, Sysno};

use super::interfaces::request;
use super::messages::control_message;
use super::{OPTIONS, SUBJECTS};
use crate::differential::rehearse;
use crate::machine::{Devices, Machine, OWN, address, call};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Use {
    Call(&'static str),
    SetOption { level: i32, name: i32 },
    GetOption { level: i32, name: i32 },
    ControlMessage { level: i32, kind: i32 },
    Ioctl(u64),
    RoutingRequest { kind: u16, is_list: bool },
}

thread_local! {
    /// What this thread has asked of the model.
    static USED: RefCell<BTreeSet<Use>> = const { RefCell::new(BTreeSet::new()) };
}

fn note(used: Use) {
    USED.with_borrow_mut(|all| all.insert(used));
}

pub fn note_call(number: Sysno, [_, second, third, ..]: [usize; 6]) {
    let (level, name) = (second as i32, third as i32);
    note(Use::Call(number.name()));
    match number {
        Sysno::setsockopt => note(Use::SetOption { level, name }),
        Sysno::getsockopt => note(Use::GetOption { level, name }),
        Sysno::ioctl => note(Use::Ioctl(second as u64)),
        _ => {}
    }
}

pub fn note_control_message(level: i32, kind: i32) {
    note(Use::ControlMessage { level, kind });
}

pub fn note_routing_request(kind: u16, is_list: bool) {
    note(Use::RoutingRequest { kind, is_list });
}

/// Memory in which every address is valid and holds zeros.
struct Zeros;

impl Memory for Zeros {
    fn read(&self, _: u64, to: &mut [u8]) -> Result<(), Errno> {
        to.fill(0);
        Ok(())
    }

    fn write(&mut self, _: u64, _: &[u8]) -> Result<(), Errno> {
        Ok(())
    }
}

/// The calls that make sockets, and those that fail on a descriptor of another kind.
fn accepted_calls() -> impl Iterator<Item = Use> {
    let wants_a_socket = |number: &Sysno| {
        let mut node = Machine::model(0);
        let answer = node.kernel().call(*number, [0, 8, 1, 0, 0, 0], &mut Zeros, &mut Devices::default());
        answer == Answer::Done((-ENOTSOCK).into())
    };
    Sysno::iter()
        .filter(wants_a_socket)
        .chain([Sysno::socket, Sysno::socketpair])
        .map(|it| Use::Call(it.name()))
}

/// Whether a call was neither refused, nor answered as if Linux had no such thing.
fn is_accepted(node: &mut Machine, number: Sysno, arguments: &[usize]) -> bool {
    let absent = [ENOPROTOOPT, EOPNOTSUPP].map(|errno| Answer::Done((-errno).into()));
    let answer = node.answer(number, arguments);
    !matches!(answer, Answer::Refused(_)) && !absent.contains(&answer)
}

/// A new node, so that many calls do not look like a busy wait, and a socket on it.
fn new_socket((domain, kind): (i32, i32)) -> (Machine, usize) {
    let mut node = Machine::model(0);
    let socket = call!(node, socket, domain, kind | SOCK_NONBLOCK).unwrap();
    (node, socket)
}

fn accepted_at(kind: (i32, i32), level: i32) -> Vec<Use> {
    let ((mut node, socket), mut accepted) = (new_socket(kind), Vec::new());
    for name in 0..256 {
        let (mut value, mut length) = ([0u8; 64], 64u32);
        let start = [socket, level as usize, name as usize, &raw mut value as usize];
        if is_accepted(&mut node, Sysno::setsockopt, &[&start[..], &[64]].concat()) {
            accepted.push(Use::SetOption { level, name });
        }
        if is_accepted(&mut node, Sysno::getsockopt, &[&start[..], &[&raw mut length as usize]].concat()) {
            accepted.push(Use::GetOption { level, name });
        }
    }
    accepted
}

/// A datagram ignores the messages of the other version of IP, so each is tried on one of its own.
fn accepted_control_messages(level: i32) -> Vec<Use> {
    let (domain, to) = if level == SOL_IPV6 { (AF_INET6, "[::1]:9") } else { (AF_INET, OWN) };
    let (mut node, socket) = new_socket((domain, SOCK_DGRAM));
    node.with_name(Sysno::connect, socket, address(to)).unwrap();
    let is_taken = |&kind: &i32| {
        let mut control = control_message(level, kind, &[0; 4]);
        // SAFETY: zeros are a message with nothing in it.
        let mut header: msghdr = unsafe { std::mem::zeroed() };
        (header.msg_control, header.msg_controllen) = (control.as_mut_ptr().cast(), control.len());
        is_accepted(&mut node, Sysno::sendmsg, &[socket, &raw const header as usize])
    };
    (0..256).filter(is_taken).map(|kind| Use::ControlMessage { level, kind }).collect()
}

fn accepted() -> BTreeSet<Use> {
    let mut all = BTreeSet::from_iter(accepted_calls());
    for level in 0..300 {
        all.extend(OPTIONS.0.kinds.iter().flat_map(|&kind| accepted_at(kind, level)));
        all.extend(accepted_control_messages(level));
    }
    let (mut node, socket) = new_socket((AF_INET, SOCK_DGRAM));
    let is_taken = |&request: &u64| {
        is_accepted(&mut node, Sysno::ioctl, &[socket, request as usize, [0u8; 64].as_mut_ptr() as usize])
    };
    all.extend((0x8900..0x8a00).chain([FIONREAD, TIOCOUTQ]).filter(is_taken).map(Use::Ioctl));
    let (mut node, socket) = new_socket((AF_NETLINK, SOCK_RAW));
    // Any request but to get something fails alike, for want of privileges.
    for (kind, is_list) in (RTM_GETLINK..256).step_by(4).flat_map(|kind| [(kind, false), (kind, true)]) {
        let bytes = request(kind, NLM_F_REQUEST | if is_list { NLM_F_DUMP } else { 0 }, &[0; 16]);
        if is_accepted(&mut node, Sysno::write, &[socket, bytes.as_ptr() as usize, bytes.len()]) {
            all.insert(Use::RoutingRequest { kind, is_list });
        }
    }
    all
}

#[test]
fn everything_that_the_model_accepts_has_a_step() {
    SUBJECTS.iter().for_each(|(choices, steps)| rehearse(10, choices, steps));
    let (stepped, accepted) = (USED.take(), accepted());
    let known = [
        Use::Call("recvmmsg"),
        Use::SetOption { level: SOL_TCP, name: TCP_NODELAY },
        Use::GetOption { level: SOL_NETLINK, name: NETLINK_CAP_ACK },
        Use::ControlMessage { level: SOL_IPV6, kind: IPV6_PKTINFO },
        Use::Ioctl(SIOCGIFMTU),
        Use::RoutingRequest { kind: RTM_GETADDR, is_list: true },
    ];
    assert!(known.iter().all(|it| accepted.contains(it)), "the search is blind to some kind: {accepted:?}");
    let unguarded = Vec::from_iter(accepted.difference(&stepped));
    assert!(unguarded.is_empty(), "no step compares these with Linux: {unguarded:?}");
}

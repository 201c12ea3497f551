//! What a node's process can ask of the simulator.

use crate::disk::Files;
use crate::halts::Halts;
use crate::points::PointCounts;
use crate::streams::SharedStack;
use seedbed_format::bottleneck::Bottleneck;
use seedbed_format::schedule::{SendError, Slowness, Stall};
use seedbed_format::{Exit, Label, VirtualTime};
use seedbed_node::Driver;
use serde::{Deserialize, Serialize};
use std::net::SocketAddr;
use std::time::Duration;

/// The [`Driver`] that a [`Process`](crate::process::Process) gets for one input. Only plain data passes through it.
/// It is a node's connection to the simulator, and has nothing to do with a UDP port.
pub trait Port: Driver {
    /// Sends from any port of one of the node's addresses, which may be mapped.
    fn send_from(
        &mut self,
        source: SocketAddr,
        destination: SocketAddr,
        payload: &[u8],
        label: Label,
        options: crate::effects::SendOptions,
    );

    /// Reports that the answer to a call depends on the node's calendar.
    #[doc(hidden)]
    fn rely_on_calendar(&self);

    /// Reports that it depends on any other of its clocks.
    #[doc(hidden)]
    fn rely_on_clock(&self);

    /// The error with which a send fails that the node makes now, if it does.
    fn send_error(&self) -> Option<SendError> {
        self.conditions().send_error
    }

    /// The length of the prefix that the node's address shares with its subnet.
    fn prefix(&self) -> u8;

    /// The node's addresses of IPv6, if it has that family.
    fn ipv6(&self) -> Option<crate::place::Ipv6Addresses>;

    /// When the node's machine last started, unless it has had power since before the run.
    fn power_on(&self) -> Option<PowerOn>;

    /// Reports traffic that was meant for another machine, and cannot leave this one.
    fn report_stray(&mut self, to: SocketAddr);

    /// Reports that Linux might have answered a call otherwise, which leaves the run inconclusive. The words follow the node's name.
    #[doc(hidden)]
    fn report_doubt(&mut self, why: &str);

    /// Reports that a socket was bound or connected to an address that a node has only at [`Loopback`](crate::place::Place::Loopback).
    fn report_misplaced(&mut self, address: SocketAddr);

    /// The TCP of the node's machine, for the model of Linux.
    #[doc(hidden)]
    fn stack(&mut self) -> SharedStack;

    /// Reports that a call has staged one more thing there.
    #[doc(hidden)]
    fn report_staged(&mut self);

    /// Reports that the node has looked up a name that nothing defines.
    fn report_unknown_name(&mut self, name: &str);

    /// Counts the `reached!` or the `fault_point!` with this index, and says whether that `fault` is on.
    #[doc(hidden)]
    fn pass_code_point(&mut self, index: u32, fault: Option<seedbed_node::FaultPoint>) -> bool;

    /// The node's circumstances during this turn.
    fn conditions(&self) -> Conditions;

    /// Says why nothing in the node receives the datagram that it was given, so that the log shows it as lost.
    /// The process must do nothing else in this turn.
    fn refuse_datagram(&mut self, loss: seedbed_format::log::Loss);

    /// Whether the scenario lets the process end.
    fn may_exit(&self) -> bool;

    /// Lets it end in this turn, since its adapter says that it may.
    #[doc(hidden)]
    fn allow_exit(&mut self);

    /// Ends the process, which must then do nothing more. Returns false, and does nothing, if it may not end.
    fn exit(&mut self, exit: Exit) -> bool;

    /// Reports that the node's `main` has returned, although it may not exit.
    #[doc(hidden)]
    fn report_return(&mut self);

    /// The node's files, for the model of Linux. Changes are stamped with `calendar`, the time since 1970.
    #[doc(hidden)]
    fn files(&mut self, calendar: Duration) -> Files<'_>;

    /// The stalls that are planned for this turn. It is `None` unless the node is to count its points.
    #[doc(hidden)]
    fn planned_stalls(&mut self) -> Option<&[Stall]>;

    /// Reports that a planned stall has taken effect on a thread. `Host::locate` reads `backtrace`.
    #[doc(hidden)]
    fn report_stall(&mut self, stall: Stall, thread: u32, name: &str, backtrace: &[u8]);

    /// Reports that a thread is stalled for the time that its work takes on a slow processor.
    #[doc(hidden)]
    fn report_work(&mut self, time: Duration, thread: u32, name: &str);

    /// Reports the points of the whole turn.
    #[doc(hidden)]
    fn report_points(&mut self, points: PointCounts);

    /// Reports the ports that the node's UDP sockets now have, from the first socket to the last.
    #[doc(hidden)]
    fn report_udp_ports(&mut self, ports: &[u16]);

    /// Reports that the node has only now read a datagram that arrived at this time.
    #[doc(hidden)]
    fn report_late_read(&mut self, arrived_at: VirtualTime);

    /// Says that a UDP socket has queued so much for a narrow uplink that it is not writable until this time.
    fn report_full_socket(&mut self, until: VirtualTime);

    /// Replaces a named value, which is durable at once. The name must never have been written in the usual way.
    #[doc(hidden)]
    fn write_durably(&mut self, name: &str, value: &[u8]);

    /// Reports that the node is not idle as the turn ends, and for how long it has been busy since it last was.
    #[doc(hidden)]
    fn report_busy_time(&mut self, time: Duration);

    /// Reports that the node has [halted](Halts), so that its turn is not over.
    #[doc(hidden)]
    fn report_halt(&mut self);

    /// Tells of the line that an executable has begun on one of its streams, and has not ended.
    #[doc(hidden)]
    fn report_unfinished_line(&mut self, stream: u8, step: crate::effects::LineStep<&[u8]>);

    /// Asks for a turn at each later step of the node's calendar.
    #[doc(hidden)]
    fn hear_calendar_steps(&mut self);

    /// Asks, in a boot's first turn, for a turn at the end of each pause. If no input has waited, it is given
    /// [`Input::Streams`](crate::process::Input::Streams).
    #[doc(hidden)]
    fn hear_resumptions(&mut self);
}

/// What a node must know about a turn besides its input.
#[derive(Clone, Copy, Debug, Default, Hash, Serialize, Deserialize)]
pub struct Conditions {
    /// The error with which its sends fail, if they do.
    pub send_error: Option<SendError>,
    /// Its uplink, if that is narrow.
    pub uplink: Option<Uplink>,
    /// What it is told to do wrong, if it is a bad peer.
    pub misconduct: Option<seedbed_node::Misconduct>,
    /// The `fault_point!` that are true, if any is.
    pub fault_points: Option<crate::fault_points::FaultPoints>,
    /// Where its machine forwards DNS queries, if there is a name server.
    pub name_server: Option<std::net::IpAddr>,
    /// Whether it has just resumed, and datagrams that arrived during its pause are still to come.
    pub has_backlog: bool,
    /// Present in its first turn after a pause, with the time at which that ended.
    pub resumption: Option<(Resumption, VirtualTime)>,
    /// The bound on its memory.
    pub memory_bound: usize,
    /// Where it is to halt.
    pub halts: Halts,
    /// Whether it has halted, and now carries on with that turn. The input then means nothing.
    pub carries_on: bool,
    /// Whether its addresses may be others than those of its boot.
    pub has_roamed: bool,
    /// For how long its machine has been suspended since it last started.
    pub slept: Duration,
    /// For how long the datagram that it is given has waited for it to resume.
    pub waited: Duration,
    /// For how long this boot has been paused or asleep.
    pub halted: Duration,
    /// The MTU of its interface, unless it is the usual one.
    pub mtu: Option<u16>,
    /// What its work costs, if its processor is slow.
    pub slowness: Option<Slowness>,
}

/// A narrow uplink, as a turn finds it.
#[derive(Clone, Copy, Debug, Hash, Serialize, Deserialize)]
pub struct Uplink {
    /// Its rate and its queue.
    pub bottleneck: Bottleneck,
    /// When its queue will be empty.
    pub free_at: VirtualTime,
}

/// What a pause does to an `epoll_wait` that has both timed out and got events meanwhile. Linux can do either.
#[derive(Clone, Copy, Debug, PartialEq, Hash, Serialize, Deserialize)]
pub enum Resumption {
    /// The wait reports the events, as if the pause had begun just before it. A runtime finds them and its timers together.
    EventsFirst,
    /// The wait is interrupted, like any other. A runtime fires its timers before it looks again.
    TimersFirst,
    /// The whole machine has slept, so no signal is sent, and no wait for one is cut short.
    AfterSleep,
}

/// The start of a machine after a loss of power.
#[derive(Clone, Copy, Debug, Hash, Serialize, Deserialize)]
pub struct PowerOn {
    /// The number of the node's first boot on it.
    pub boot: u32,
    /// The time of that boot.
    pub time: VirtualTime,
}

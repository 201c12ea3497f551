//! The simulated driver. It notes what a node does as [`Effects`], which the world applies after the turn.

use std::fmt::{Display, Write};
use std::net::SocketAddr;
use std::time::Duration;

use seedbed_format::schedule::{SendError, Stall};
use seedbed_format::{EventId, Exit, Label, NodeId, VirtualTime};
use seedbed_node::{Clock, Disk, Entropy, Observer, TimerId, Transport, ValueType};

use crate::dice::mix;
use crate::disk::{Files, SyncScope};
use crate::effects::{Effect, Effects, Reliance, Send, StallReport};
use crate::points::PointCounts;
use crate::port::{Conditions, Port};
use crate::streams::{SharedStack, Stack};
use crate::turn::Boot;

/// The port of one turn.
pub(crate) struct TurnPort<'a> {
    pub now: VirtualTime,
    /// How far the node's own clock is behind that. Without a kernel it has only one, which stops while its machine sleeps.
    pub lag: Duration,
    pub conditions: Conditions,
    pub boot: Boot,
    /// The input's id. Random bytes are a hash of it and the boot's id, so one turn's draws never change another's.
    pub event: EventId,
    /// How many random words this turn has drawn.
    pub drawn: u64,
    /// How many timers this boot has set.
    pub timers: &'a mut u64,
    pub may_exit: bool,
    pub stalls: Option<&'a [Stall]>,
    pub effects: &'a mut Effects,
    pub disk: &'a mut crate::disk::Disk,
    pub node: NodeId,
    pub stack: &'a mut Option<SharedStack>,
}

impl Port for TurnPort<'_> {
    fn send_from(
        &mut self,
        source: SocketAddr,
        destination: SocketAddr,
        payload: &[u8],
        label: Label,
        options: crate::effects::SendOptions,
    ) {
        let payload = self.effects.bytes.store(payload);
        self.effects.list.push(Effect::Send(Send { source, destination, label, payload, options }));
    }

    fn prefix(&self) -> u8 {
        self.boot.prefix
    }

    fn ipv6(&self) -> Option<crate::place::Ipv6Addresses> {
        self.boot.ipv6
    }

    fn power_on(&self) -> Option<crate::port::PowerOn> {
        self.boot.power_on
    }

    fn report_udp_ports(&mut self, ports: &[u16]) {
        self.effects.udp_ports = Some(ports.into());
    }

    fn report_stray(&mut self, to: SocketAddr) {
        self.effects.list.push(Effect::Stray(to));
    }

    fn report_doubt(&mut self, why: &str) {
        self.effects.list.push(Effect::Doubt(self.effects.bytes.store(why.as_bytes())));
    }

    fn report_misplaced(&mut self, address: SocketAddr) {
        self.effects.list.push(Effect::Misplaced(address));
    }

    fn stack(&mut self) -> SharedStack {
        self.stack.get_or_insert_with(|| Stack::shared(self.node)).clone()
    }

    fn report_staged(&mut self) {
        self.effects.list.push(Effect::Staged);
    }

    fn report_unknown_name(&mut self, name: &str) {
        self.effects.list.push(Effect::UnknownName(self.effects.bytes.store(name.as_bytes())));
    }

    fn pass_code_point(&mut self, index: u32, fault: Option<seedbed_node::FaultPoint>) -> bool {
        /// A loop that passes no more points than this takes no more room for each round.
        const RECENT: usize = 64;
        fault.inspect(|_| self.effects.note_reliance(Reliance::FaultPoint));
        let is_on = fault.zip(self.conditions.fault_points).is_some_and(|(point, on)| on.contains(point));
        let recent = self.effects.list.iter_mut().rev().take(RECENT).map_while(|effect| match effect {
            Effect::CodePoint { index, times, .. } => Some((*index, times)),
            _ => None,
        });
        match recent.into_iter().find(|(other, _)| *other == index) {
            Some((_, times)) => *times = times.saturating_add(1),
            None => self.effects.list.push(Effect::CodePoint { index, is_on, times: 1 }),
        }
        is_on
    }

    fn conditions(&self) -> Conditions {
        self.conditions
    }

    fn rely_on_calendar(&self) {
        self.effects.note_reliance(Reliance::Calendar);
        self.rely_on_clock();
    }

    fn rely_on_clock(&self) {
        self.effects.note_reliance(Reliance::Clock);
    }

    fn send_error(&self) -> Option<SendError> {
        self.effects.note_reliance(Reliance::SendError);
        self.conditions.send_error
    }

    fn refuse_datagram(&mut self, loss: seedbed_format::log::Loss) {
        self.effects.refusal = Some(loss);
    }

    fn may_exit(&self) -> bool {
        self.may_exit
    }

    fn allow_exit(&mut self) {
        self.may_exit = true;
    }

    fn exit(&mut self, exit: Exit) -> bool {
        self.effects.list.extend(self.may_exit.then_some(Effect::Exit(exit)));
        self.may_exit
    }

    fn report_return(&mut self) {
        self.effects.list.push(Effect::Return);
    }

    fn files(&mut self, calendar: Duration) -> Files<'_> {
        self.effects.note_reliance(Reliance::DiskContents);
        self.disk.files(self.effects, self.now, calendar)
    }

    fn planned_stalls(&mut self) -> Option<&[Stall]> {
        self.stalls
    }

    fn report_stall(&mut self, stall: Stall, thread: u32, name: &str, backtrace: &[u8]) {
        let [name, backtrace] = [name.as_bytes(), backtrace].map(|bytes| self.effects.bytes.store(bytes));
        self.effects.list.push(Effect::Stall(StallReport {
            event: self.event,
            stall,
            thread,
            name,
            backtrace,
        }));
    }

    fn report_work(&mut self, time: Duration, thread: u32, name: &str) {
        let name = self.effects.bytes.store(name.as_bytes());
        self.effects.list.push(Effect::Work { time, thread, name });
    }

    fn report_points(&mut self, points: PointCounts) {
        self.effects.points = points;
    }

    fn report_late_read(&mut self, arrived_at: VirtualTime) {
        let since = self.effects.unread_since.get_or_insert(arrived_at);
        *since = arrived_at.min(*since);
    }

    fn report_full_socket(&mut self, until: VirtualTime) {
        self.effects.full_until = self.effects.full_until.max(Some(until));
    }

    fn write_durably(&mut self, name: &str, value: &[u8]) {
        self.disk.write_durably(name, value);
    }

    fn report_busy_time(&mut self, time: std::time::Duration) {
        self.effects.busy_time = time;
    }

    fn report_halt(&mut self) {
        self.effects.is_halted = true;
    }

    fn report_unfinished_line(&mut self, stream: u8, step: crate::effects::LineStep<&[u8]>) {
        let step = step.map(|bytes| self.effects.bytes.store(bytes));
        self.effects.list.push(Effect::UnfinishedLine { stream, step });
    }

    fn hear_calendar_steps(&mut self) {
        self.effects.hears_calendar_steps = true;
    }

    fn hear_resumptions(&mut self) {
        self.effects.hears_resumptions = true;
    }
}

impl Transport for TurnPort<'_> {
    fn address(&self) -> SocketAddr {
        self.boot.address
    }

    fn send(&mut self, to: SocketAddr, payload: &[u8], label: Label) {
        if self.send_error().is_none() {
            self.send_from(self.boot.address, to, payload, label, Default::default());
        }
    }

    fn misconduct(&self) -> Option<seedbed_node::Misconduct> {
        self.conditions.misconduct
    }
}

impl Clock for TurnPort<'_> {
    fn now(&self) -> VirtualTime {
        if self.lag.is_zero() { self.now } else { self.now - self.lag }
    }

    fn set_timer(&mut self, deadline: VirtualTime, token: u64, peer: Option<SocketAddr>) -> TimerId {
        *self.timers += 1;
        let (number, deadline) =
            (*self.timers, if self.lag.is_zero() { deadline } else { deadline + self.lag });
        self.effects.list.push(Effect::SetTimer { number, deadline, token, peer });
        TimerId(number)
    }

    fn cancel_timer(&mut self, timer: TimerId) {
        self.effects.list.push(Effect::CancelTimer(timer.0));
    }
}

impl Entropy for TurnPort<'_> {
    fn fill_random(&mut self, bytes: &mut [u8]) {
        for chunk in bytes.chunks_mut(8) {
            let bits = mix(mix(self.boot.id.0, self.drawn), self.event.0);
            chunk.copy_from_slice(&bits.to_le_bytes()[..chunk.len()]);
            self.drawn += 1;
        }
    }
}

impl Disk for TurnPort<'_> {
    fn read(&mut self, name: &str) -> Option<&[u8]> {
        self.disk.value(name)
    }

    fn write(&mut self, name: &str, value: &[u8]) {
        self.disk.write_value(name, value, self.effects);
    }

    fn sync(&mut self, token: u64) {
        self.effects.list.push(Effect::Sync { token, scope: SyncScope::Disk, can_fail: false });
    }
}

impl Observer for TurnPort<'_> {
    fn emit(&mut self, event: &[u8]) {
        let Effects { list, bytes, .. } = self.effects;
        list.push(Effect::Emit(bytes.store(event)));
    }

    fn publish(&mut self, name: &str, value: &[u8]) {
        self.publish_typed(name, value, ValueType::UNKNOWN, &"");
    }

    fn publish_typed(
        &mut self,
        name: &str,
        value: &[u8],
        value_type: ValueType<'static>,
        text: &dyn Display,
    ) {
        self.publish_checked(name, value, value_type, text, true);
    }

    fn publish_checked(
        &mut self,
        name: &str,
        value: &[u8],
        value_type: ValueType<'static>,
        text: &dyn Display,
        is_intact: bool,
    ) {
        let Effects { list, bytes, .. } = self.effects;
        let mut described = postcard::to_stdvec(&(value_type, is_intact)).expect("it is plain data");
        // A value that cannot be shown in full keeps the part that could be.
        let mut shown = String::new();
        _ = write!(shown, "{text}");
        described.extend(shown.bytes());
        let value_type = bytes.store(&described);
        list.push(Effect::Publish {
            name: bytes.store(name.as_bytes()),
            value: bytes.store(value),
            value_type,
        });
    }
}

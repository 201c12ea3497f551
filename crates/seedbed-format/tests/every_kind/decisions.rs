//! Every kind of decision in version 2. They are stored by position, so moving a variant would change their meaning.

use std::time::Duration;

use seedbed_format::schedule::{
    Action, Arrival, Damage, Decision, DiskFault, Fate, Forgery, Impairment, KeptWrite, Nat, NatKind, Point,
    Prompt, Redeployment, SendError, Stall, Step, Trigger,
};
use seedbed_format::{EventId, NodeId, Schedule, VirtualTime};

const ADA: NodeId = NodeId(0);
const BOB: NodeId = NodeId(2);
const EVENT: EventId = EventId(0x0123_4567_89ab_cdef);
const OTHER: EventId = EventId(77);
const TIME: Duration = Duration::new(3, 500);

pub const DISK_FAULTS: [DiskFault; 2] = [DiskFault::Full, DiskFault::FailingSyncs];
pub const FORGERIES: [Forgery; 3] =
    [Forgery::Damaged(Damage::Extend(9)), Forgery::From(ADA), Forgery::To(BOB)];

pub fn impairments() -> impl Iterator<Item = Impairment> {
    let nats = [NatKind::FullCone, NatKind::RestrictedCone, NatKind::PortRestrictedCone, NatKind::Symmetric];
    let errors = [SendError::NoRoute, SendError::NoBuffers, SendError::Forbidden];
    [Impairment::Skew(-5), Impairment::Mtu(1280)]
        .into_iter()
        .chain(nats.map(|kind| Impairment::Nat(Nat { kind, timeout: TIME })))
        .chain(errors.map(Impairment::FailedSends))
}

pub fn stalls() -> [Stall; 6] {
    [Point::Call, Point::Return, Point::ClockRead, Point::Allocation, Point::Emit, Point::Block]
        .map(|point| Stall { point, nth: 4, duration: TIME })
}

fn fates() -> impl Iterator<Item = Fate> {
    let arrivals = [
        Arrival::After(TIME),
        Arrival::Behind { event: Some(OTHER), limit: TIME },
        Arrival::Behind { event: None, limit: TIME },
        Arrival::AtTimer { timer: OTHER, offset: -1 },
    ];
    let damages = [Damage::Truncate(3), Damage::Flip { at: 8, bits: 0x40 }, Damage::Extend(2)];
    [Fate::Drop]
        .into_iter()
        .chain(arrivals.map(Fate::Arrive))
        .chain(arrivals.map(Fate::Duplicate))
        .chain(damages.map(Fate::Damage))
        .chain(FORGERIES.map(|forgery| Fate::Forge(forgery, TIME)))
}

fn actions() -> impl Iterator<Item = Action> {
    let redeployments = [Redeployment::SwapAddresses(BOB), Redeployment::MapAddress, Redeployment::Upgrade];
    [
        Action::Prompt(Prompt { node: ADA, peer: Some(BOB), request: vec![1, 2] }),
        Action::Restart { node: ADA, downtime: Some(TIME), wiped: true, moved: false },
        Action::Restart { node: BOB, downtime: None, wiped: false, moved: true },
        Action::Pause { node: ADA, duration: TIME },
        Action::Partition { from: vec![ADA], to: vec![BOB], one_way: true, duration: TIME },
        Action::Rebind(ADA),
    ]
    .into_iter()
    .chain(DISK_FAULTS.map(|fault| Action::Disk { node: ADA, fault, duration: TIME }))
    .chain(impairments().map(|impairment| Action::Impair { node: ADA, impairment, duration: Some(TIME) }))
    .chain(redeployments.map(|how| Action::Redeploy { node: ADA, downtime: TIME, how }))
}

pub fn schedule() -> Schedule {
    let triggers = [
        Trigger::At(VirtualTime(9)),
        Trigger::After { event: OTHER, delay: TIME },
        Trigger::InPlaceOf { event: OTHER, at: VirtualTime(10) },
    ];
    let steps = actions().zip(triggers.into_iter().cycle());
    let decisions = fates()
        .map(|fate| Decision::Datagram { id: EVENT, from: ADA, to: BOB, fate })
        .chain(steps.map(|(action, when)| Decision::Step(Step { id: EVENT, when, action })))
        .chain(stalls().map(|stall| Decision::Stall { node: ADA, event: EVENT, stall }))
        .chain([
            Decision::Kept { node: ADA, writes: vec![KeptWrite { id: EVENT, length: 512 }] },
            Decision::Order { oldest: EVENT, first: vec![OTHER] },
            Decision::Killed { node: ADA, restart: EVENT },
            Decision::Choice { id: EVENT, option: 3 },
            Decision::First(EVENT),
            Decision::Moment { node: ADA, id: EVENT, delay: TIME },
        ]);
    Schedule { latency: Some(TIME), absent: vec![NodeId(1)], decisions: decisions.collect() }
}

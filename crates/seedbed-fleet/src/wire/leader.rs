//! Following the leader through failovers and partial cuts.
//!
//! A [`LeaderLink`] keeps a connection to every coordinator. Each tells its [`LeaderStatus`], and the one that
//! wins an election says so on the connections that it already has. A failover therefore needs no
//! handshake and no guess at how long a busy leader may stay silent. A leader that steps down closes its connections.
//!
//! A leader can keep its majority and still be out of a worker's or client's reach. So while the link hears no
//! leader, it asks the followers in turn to forward a session. It moves to that session only if the leader is still
//! unheard when the session is ready, and moves back once a direct connection works again, unless that keeps
//! [stalling](super::detour).

use std::collections::BTreeMap;
use std::time::Duration;

use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::{Instant, Interval, MissedTickBehavior, interval, sleep};

use super::detour::Detour;
use super::endpoint::Endpoint;
use super::frame::{BEAT_INTERVAL, QUIET_AFTER};
use super::role::{CoordinatorId, Service};
use super::route::{Notice, Obstacle, Route, RouteWatcher, Session};

/// Messages read ahead of the caller. Beyond this the leader is held back by TCP.
const READ_AHEAD: usize = 16;

/// How long a command waits for a slow election. That takes several syncs in a row, and each may take 5 s.
pub(crate) const SLOW_ELECTION_WAIT: Duration = Duration::from_secs(120);

/// What happened on a [`LeaderLink`].
#[derive(Debug)]
pub enum LeaderEvent<In> {
    /// A session began, with or through this coordinator. The leader knows nothing of earlier sessions, and what was
    /// sent in them may or may not have arrived.
    Connected(CoordinatorId),
    /// A message in the current session.
    Message(In),
    /// The session ended and there is no other yet.
    Lost,
}

/// A session with whichever coordinator leads, receiving `In` and sending `Out`. It retries for ever.
pub struct LeaderLink<In, Out> {
    endpoint: Endpoint,
    service: Service,
    notify: mpsc::Sender<(Route, Notice<In, Out>)>,
    notices: mpsc::Receiver<(Route, Notice<In, Out>)>,
    session: Option<(Route, Session<Out>)>,
    /// Whether that session has delivered a message.
    has_delivered: bool,
    /// When the last session ended, or the link was made.
    lost_at: Instant,
    detour: Detour,
    coordinators: BTreeMap<CoordinatorId, Contact>,
    forwarding_due: Interval,
    tasks: JoinSet<()>,
}

/// What a link knows of one coordinator.
struct Contact {
    obstacle: Obstacle,
    /// Whether it has been asked to forward a session, and that connection has not ended.
    is_forwarding: bool,
    asked_to_forward_at: Option<Instant>,
}

impl<In: DeserializeOwned + Send + 'static, Out: Serialize + Send + Sync + 'static> LeaderLink<In, Out> {
    /// Starts connecting. Must be called inside a tokio runtime.
    pub fn new(endpoint: &Endpoint, service: Service) -> Self {
        let (notify, notices) = mpsc::channel(READ_AHEAD);
        let mut forwarding_due = interval(BEAT_INTERVAL);
        forwarding_due.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let mut link = LeaderLink {
            endpoint: endpoint.clone(),
            service,
            notify,
            notices,
            session: None,
            has_delivered: false,
            lost_at: Instant::now(),
            detour: Detour::default(),
            coordinators: BTreeMap::new(),
            forwarding_due,
            tasks: JoinSet::new(),
        };
        for id in endpoint.coordinators() {
            let contact = Contact {
                obstacle: Obstacle::Other("no answer yet".to_owned()),
                is_forwarding: false,
                asked_to_forward_at: None,
            };
            link.coordinators.insert(id, contact);
            link.tasks.spawn(link.watcher(Route::Direct(id)).connect_for_ever());
        }
        link
    }

    /// The next event. Dropping the future loses nothing.
    pub async fn next(&mut self) -> LeaderEvent<In> {
        loop {
            tokio::select! {
                Some((route, notice)) = self.notices.recv() => {
                    if let Some(event) = self.handle_notice(route, notice) {
                        return event;
                    }
                }
                _ = self.forwarding_due.tick() => self.ask_a_follower_if_cut_off(),
            }
        }
    }

    /// Queues a message in the current session. Without one the message is dropped.
    pub fn send(&self, message: Out) {
        if let Some((_, session)) = &self.session {
            // A closed outbox is reported by `next`, as `Lost`.
            let _ = session.outbox.send(message);
        }
    }

    /// Whether there is a session.
    pub fn is_connected(&self) -> bool {
        self.session.is_some()
    }

    /// Whether a majority of the coordinators refuse this process, so that waiting for a leader is of no use.
    pub fn is_refused(&self) -> bool {
        let refuses =
            |contact: &&Contact| matches!(&contact.obstacle, Obstacle::Failed(error) if error.is_refusal());
        self.coordinators.values().filter(refuses).count() > self.coordinators.len() / 2
    }

    /// Whether a majority answer, and slow disks explain why none of them leads yet.
    pub fn awaits_slow_election(&self) -> bool {
        let obstacles = || self.coordinators.values().map(|contact| &contact.obstacle);
        obstacles()
            .any(|it| matches!(it, Obstacle::ElectingSlowly | Obstacle::Follows { has_slow_disks: true, .. }))
            && obstacles().filter(|it| !matches!(it, Obstacle::Failed(_))).count()
                > self.coordinators.len() / 2
    }

    /// The last thing heard of each coordinator, a line each, to explain a wait.
    pub fn obstacles(&self) -> String {
        let line = |(&id, Contact { obstacle, .. }): (&CoordinatorId, &Contact)| {
            format!("  coordinator {id} at {}: {obstacle}", self.endpoint.address_of(id).unwrap_or_default())
        };
        self.coordinators.iter().map(line).collect::<Vec<_>>().join("\n")
    }

    fn handle_notice(&mut self, route: Route, notice: Notice<In, Out>) -> Option<LeaderEvent<In>> {
        let is_current = self.session.as_ref().is_some_and(|(current, _)| *current == route);
        match notice {
            Notice::Leading(session) if self.prefers(route, &session) => {
                self.note_obstacle(route, Obstacle::Other("leads, but has not answered".to_owned()));
                self.move_to(route, session);
                Some(LeaderEvent::Connected(route.coordinator()))
            }
            // Dropping the session hangs up on it.
            Notice::Leading(_) => None,
            Notice::Message(message) => {
                self.has_delivered |= is_current;
                is_current.then_some(LeaderEvent::Message(message))
            }
            Notice::Waiting(obstacle) => {
                self.note_obstacle(route, obstacle);
                None
            }
            Notice::Ended(obstacle) => {
                self.note_obstacle(route, obstacle);
                if let Route::Forwarded(id) = route {
                    self.coordinators.entry(id).and_modify(|contact| contact.is_forwarding = false);
                }
                self.session.take_if(|_| is_current)?;
                self.lost_at = Instant::now();
                Some(LeaderEvent::Lost)
            }
        }
    }

    /// Whether a newly offered session is better than the current one.
    fn prefers(&self, route: Route, offered: &Session<Out>) -> bool {
        // Without a session any term is accepted, because a cluster restored from backups starts at an old one.
        let Some((_, current)) = &self.session else { return true };
        // A client's move begins its reply again. On a direct link that keeps stalling, none would ever arrive.
        let may_move_back = (self.has_delivered || self.service != Service::Sweeps) && self.detour.may_end();
        let is_better_route = (matches!(route, Route::Direct(_)) && may_move_back) || self.is_cut_off();
        offered.term > current.term || (offered.term == current.term && is_better_route)
    }

    fn move_to(&mut self, route: Route, session: Session<Out>) {
        let term = session.term;
        self.has_delivered = false;
        if let Some((left, previous)) = self.session.replace((route, session))
            && previous.term == term
        {
            match (left, route) {
                (Route::Direct(_), Route::Forwarded(_)) => self.detour.begin(),
                (Route::Forwarded(_), Route::Direct(_)) => self.detour.end(),
                _ => {}
            }
            // If the leader saw the old session end before the new one began, it would give a worker's jobs away.
            self.tasks.spawn(async move {
                sleep(QUIET_AFTER).await;
                drop(previous);
            });
        }
    }

    fn note_obstacle(&mut self, route: Route, obstacle: Obstacle) {
        if let Route::Direct(id) = route {
            self.coordinators.entry(id).and_modify(|contact| contact.obstacle = obstacle);
        }
    }

    fn is_cut_off(&self) -> bool {
        let silence = self.session.as_ref().map(|(_, session)| session.silence.duration());
        silence.unwrap_or(self.lost_at.elapsed()) > QUIET_AFTER
    }

    fn ask_a_follower_if_cut_off(&mut self) {
        while self.tasks.try_join_next().is_some() {}
        if !self.is_cut_off() {
            return;
        }
        // Ties are broken at random, which spreads a fleet over the followers.
        let follower = (self.coordinators.iter_mut())
            .filter(|(_, contact)| {
                matches!(contact.obstacle, Obstacle::Follows { .. }) && !contact.is_forwarding
            })
            .min_by_key(|(_, contact)| (contact.asked_to_forward_at, fastrand::u8(..)));
        let Some((&id, contact)) = follower else { return };
        contact.is_forwarding = true;
        contact.asked_to_forward_at = Some(Instant::now());
        let mut watcher = self.watcher(Route::Forwarded(id));
        self.tasks.spawn(async move { watcher.connect_once().await });
    }

    fn watcher(&self, route: Route) -> RouteWatcher<In, Out> {
        RouteWatcher::new(self.endpoint.clone(), self.service, route, self.notify.clone())
    }
}

//! The state of the model, and what must be true of it.

use crate::messages::Message;
use crate::options::Options;

pub const VOTERS_MAX: usize = 5;
/// A coordinator, from 0.
pub type Id = u8;
/// A machine. The one at a coordinator's address has that coordinator's id, and replaced ones follow the last.
pub type Slot = u8;
/// A set of coordinators.
pub type Set = u8;
/// Any ballot may belong to any coordinator, which allows every order that terms and ids can give.
pub type Ballot = u8;
/// A ballot in the high four bits, and in the low four a serial that stands for the contents.
pub type Entry = u8;
/// An incarnation's number, times [`PLACES`], plus the place of its machine.
pub type Rank = u8;
pub const PLACES: u8 = 4;
pub type Known = [Rank; VOTERS_MAX];
pub type Violation = &'static str;

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct Log(pub [Entry; 8]);

impl Log {
    pub fn len(self) -> u8 {
        self.0.iter().take_while(|&&entry| entry != 0).count() as u8
    }

    /// What Raft compares.
    pub fn last(self) -> (Ballot, u8) {
        (self.len().checked_sub(1).map_or(0, |index| self.0[usize::from(index)] >> 4), self.len())
    }

    pub fn prefix(mut self, length: u8) -> Log {
        self.0[length.into()..].fill(0);
        self
    }

    pub fn holds(self, other: Log) -> bool {
        self.prefix(other.len()) == other
    }

    /// For how many entries Raft takes the two to agree. It sees only their ballots.
    pub fn shared(self, other: Log) -> u8 {
        self.0
            .iter()
            .zip(other.0)
            .take_while(|&(&ours, theirs)| ours != 0 && ours >> 4 == theirs >> 4)
            .count() as u8
    }

    /// Stores `other` from the first entry that this lacks.
    pub fn merge(&mut self, other: Log) {
        let shared = usize::from(self.shared(other));
        if shared < other.len().into() {
            self.0[shared..].copy_from_slice(&other.0[shared..]);
        }
    }
}

/// What a disk holds. A mark says the same of what has been promised.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct Disk {
    pub vote: Ballot,
    pub log: Log,
    /// The highest incarnation of each coordinator that it knows, its own included.
    pub known: Known,
    /// With `--asking`, the rank with which it last ran.
    pub ran_as: Rank,
    /// With `--evidence state`, how many entries its synced state has.
    pub synced: u8,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub enum Role {
    #[default]
    Absent,
    /// It has learnt of a later incarnation of itself, and has removed its mark.
    Fenced,
    Asking,
    Rejoining,
    Resuming,
    Follower,
    Candidate,
    Leader,
}

/// A machine, with its disk and its process. A process that takes no steps stands for one that is down or paused.
#[derive(Clone, Copy, Default, PartialEq, Hash)]
pub struct Machine {
    pub owner: Id,
    pub disk: Disk,
    pub role: Role,
    /// Kept only while it resumes. Between the steps of a running process, the mark equals the disk.
    pub mark: Disk,
    /// Those who have voted for it, answered the first round of its survey, or been its witnesses.
    pub counted: Set,
    /// Those of them that were running.
    pub running: Set,
    /// Those who have answered the second round.
    pub second: Set,
    /// How many entries each has acknowledged to this leader.
    pub acks: [u8; VOTERS_MAX],
    /// The highest last entry that its survey has met.
    pub floor: (Ballot, u8),
    /// The retirement for which its peer has vouched in each round so far.
    pub vouched: Entry,
    /// For the checks only: how many saved entries it must hold before it runs.
    pub owed: u8,
    /// For the checks only: its process has crashed, and nothing else has befallen it.
    pub has_only_crashed: bool,
    /// For the bounds only: it was replaced while its process lived on.
    pub lives_on: bool,
    pub place: u8,
    /// For the checks only: it took a rank although it had heard of its successor.
    pub was_told: bool,
    /// For the checks only: it was replaced, has its address back, and has not run since.
    pub has_returned: bool,
    /// Its file leads to the replaced machines.
    pub is_stale: bool,
    /// While it asks: the highest rank of its coordinator that it has heard of, and how wrong its clock is.
    pub heard: Rank,
    pub skew: u8,
    /// The ranks that were known to the peers from which it rejoined.
    pub met: Known,
    /// For each peer that has answered it as running, the peers that this one had met.
    pub acquaintances: [Set; VOTERS_MAX],
    /// The log that is furthest ahead of those that it has surveyed, and the longest of which it has evidence.
    pub ahead: Log,
    pub sure: Log,
    /// How many entries this leader has committed, and how many end with its latest marker.
    pub committed: u8,
    pub marker: u8,
    /// How many entries were saved when its read began, and who has answered since.
    pub read: Option<(u8, Set)>,
}

impl Machine {
    pub fn runs(&self) -> bool {
        matches!(self.role, Role::Follower | Role::Candidate | Role::Leader)
    }

    pub fn incarnation(&self) -> u8 {
        self.disk.known[usize::from(self.owner)]
    }

    /// Forgets all that belonged to its former role.
    pub fn take_role(&mut self, role: Role) {
        *self = Machine {
            owner: self.owner,
            disk: self.disk,
            role,
            lives_on: self.lives_on,
            place: self.place,
            was_told: self.was_told,
            has_returned: self.has_returned,
            is_stale: self.is_stale,
            met: if matches!(role, Role::Follower | Role::Candidate | Role::Leader) {
                self.met
            } else {
                [0; _]
            },
            ..Machine::default()
        };
    }
}

/// What an entry says of who votes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Kind {
    #[default]
    Verdict,
    /// No client waits for it.
    Marker,
    Retire(Id),
    Recall(Id),
    Promote,
}

#[derive(Clone, Copy, Default, PartialEq, Hash)]
pub struct World {
    pub machines: [Machine; VOTERS_MAX + 3],
    pub held: [Option<Message>; 2],
    pub first_disk: Disk,
    pub backup: Option<(Id, Disk)>,
    pub ballot_owners: [Option<Id>; 8],
    /// With `--no-forks`, a bit for each ballot that was used, and was then above the vote at every address.
    pub forgotten: u8,
    /// By serial.
    pub kinds: [Kind; 8],
    /// By serial, how many entries its leader had committed when it was proposed.
    pub claims: [u8; 8],
    pub entries: u8,
    pub restarts: u8,
    /// The highest number that each coordinator has had.
    pub latest: [u8; VOTERS_MAX],
    /// What clients have been told is saved, and the ballot in which its end was.
    pub saved: Log,
    pub saved_in: Ballot,
    /// For how many saved entries each coordinator's acknowledgement was counted.
    pub relied_on: [u8; VOTERS_MAX],
}

impl World {
    /// Coordinator 0 leads the others.
    pub fn new(o: &Options) -> World {
        let mut world = World::default();
        world.first_disk.vote = 1;
        world.ballot_owners[1] = Some(0);
        if o.asking {
            world.latest[..o.voters.into()].fill(1);
            world.first_disk.known[..o.voters.into()].fill(PLACES);
            world.first_disk.ran_as = PLACES;
        }
        let mut disks = [world.first_disk; VOTERS_MAX];
        if o.retired {
            (world.kinds[0], world.saved.0[0], world.saved_in) = (Kind::Retire(o.voters - 1), 1 << 4, 1);
            disks[..usize::from(o.voters - 1)].iter_mut().for_each(|disk| disk.log = world.saved);
        }
        for (owner, disk) in (0..o.voters).zip(disks) {
            let role = if owner == 0 { Role::Leader } else { Role::Follower };
            *world.at(owner) = Machine { owner, disk, role, met: disk.known, ..Machine::default() };
        }
        if o.forgotten_rank {
            // The others have restarted since, so it has met only their earlier incarnations.
            let (mut old, rank) = (Machine { lives_on: true, place: 1, ..*world.machine(1) }, 3 * PLACES + 1);
            (old.disk.known[1], old.met[1], old.disk.ran_as) = (rank, rank, rank);
            for id in 0..o.voters {
                let own = world.at(id);
                own.disk.known[..o.voters.into()].fill(2 * PLACES);
                (own.met, own.disk.ran_as) = (own.disk.known, 2 * PLACES);
                world.latest[usize::from(id)] = if id == 1 { 3 } else { 2 };
            }
            *world.at(o.voters) = old;
        }
        if o.left_behind {
            let mut old = Machine { lives_on: true, place: 1, role: Role::Fenced, ..*world.machine(1) };
            (old.disk.known[1], old.disk.ran_as, world.latest[1]) = (PLACES + 1, PLACES + 1, 2);
            world.for_each_known(|known| known[1] += PLACES * u8::from(known[1] != 0));
            world.at(1).disk.ran_as = 2 * PLACES;
            *world.at(o.voters) = old;
        }
        if o.lost_ballot {
            let lost = Disk { vote: 2, log: Log([2 << 4 | 7, 0, 0, 0, 0, 0, 0, 0]), ..world.first_disk };
            (world.backup, world.ballot_owners[2], world.kinds[7]) = (Some((1, lost)), Some(1), Kind::Marker);
            world.saved_in = 1;
        }
        world
    }

    /// The machine that `from` reaches at the address of `id`.
    pub fn at_address(&self, from: Slot, id: Id, o: &Options) -> Slot {
        let is_stale = o.stale_files > 0 && (from >= o.voters || self.machine(from).is_stale);
        self.slots().find(|&it| is_stale && it >= o.voters && self.machine(it).owner == id).unwrap_or(id)
    }

    /// Whether one of two running processes, each given by its owner, its rank and what it met, knew of the other.
    pub fn are_acquainted(one: (Id, Rank, Known), other: (Id, Rank, Known)) -> bool {
        one.2[usize::from(other.0)] == other.1 || other.2[usize::from(one.0)] == one.1
    }

    /// The entries that a disk knows to be committed.
    pub fn evidence(&self, disk: Disk) -> Log {
        let claims = disk.log.0.into_iter().map(|entry| self.claims[usize::from(entry & 15)]);
        disk.log.prefix(claims.fold(disk.synced, u8::max))
    }

    pub fn machine(&self, slot: Slot) -> &Machine {
        &self.machines[usize::from(slot)]
    }

    pub fn at(&mut self, slot: Slot) -> &mut Machine {
        &mut self.machines[usize::from(slot)]
    }

    pub fn slots(&self) -> impl Iterator<Item = Slot> + use<> {
        0..self.machines.iter().take_while(|machine| machine.role != Role::Absent).count() as u8
    }

    /// A log's latest entry that is no verdict, its kind, and how many entries it ends.
    pub fn roster(&self, log: Log) -> (Entry, Kind, u8) {
        let entries = (1..=log.len()).rev().map(|end| (log.0[usize::from(end - 1)], end));
        let mut rosters = entries.map(|(entry, end)| (entry, self.kinds[usize::from(entry & 15)], end));
        rosters.find(|&(_, kind, _)| !matches!(kind, Kind::Verdict | Kind::Marker)).unwrap_or((
            0,
            Kind::Promote,
            0,
        ))
    }

    pub fn is_voter(&self, log: Log, id: Id) -> bool {
        !matches!(self.roster(log).1, Kind::Retire(out) | Kind::Recall(out) if out == id)
    }

    /// Whether every disk that held a saved entry is bad at once, which no rule survives, or there may be a fork.
    /// Nothing is explored beyond that.
    pub fn is_beyond_the_promise(&self, o: &Options) -> bool {
        let disks = || (0..o.voters).map(|id| self.machine(id).disk);
        let ballots = |disk: Disk| disk.log.0.map(|entry| entry >> 4).into_iter().chain([disk.vote]);
        // An address that leads every peer to a replaced machine has been changed back, unless a disk knows better.
        // And while some file leads to its successor, a machine that has returned is not yet the coordinator again.
        let is_forsaken = |id: Id| {
            let peers = || members(o.everyone() & !(1 << id));
            let (own, index) = (self.machine(id), usize::from(id));
            let recalls = |peer| self.machine(peer).disk.known[index] % PLACES == own.place;
            let is_remembered = |old: Slot| {
                let left = self.machine(old).disk.ran_as;
                let is_later = |peer| self.machine(peer).disk.known[index] > left && recalls(peer);
                left != 0
                    && left % PLACES == self.machine(old).place
                    && (peers().any(is_later) || self.machine(old).was_told)
            };
            own.has_returned
                || peers()
                    .map(|peer| self.at_address(peer, id, o))
                    .all(|there| there != id && !is_remembered(there))
        };
        (0..o.voters).all(|id| !self.machine(id).disk.log.holds(self.saved) || is_forsaken(id))
            || self.forgotten != 0
                && disks().flat_map(ballots).any(|ballot| self.forgotten >> ballot & 1 == 1)
    }

    /// Whether a leader with this disk would overwrite a saved entry, or deny it to a client.
    pub fn would_lose(&self, leader: Disk) -> bool {
        !leader.log.holds(self.saved)
            && (leader.vote > self.saved_in || leader.vote == self.saved_in && !self.saved.holds(leader.log))
    }

    /// A replaced leader may lack anything, as long as nobody follows it.
    pub fn check_leaders(&self, o: &Options) -> Result<(), Violation> {
        let is_latest = |it: &&Machine| it.incarnation() / PLACES == self.latest[usize::from(it.owner)];
        let mut current = self.machines[..o.voters.into()].iter().filter(is_latest);
        match !o.lost_ballot && current.any(|it| it.role == Role::Leader && self.would_lose(it.disk)) {
            true => Err("a later leader lacks a saved entry"),
            false => Ok(()),
        }
    }
}

pub fn members(set: Set) -> impl Iterator<Item = Id> {
    (0..VOTERS_MAX as Id).filter(move |id| set >> id & 1 == 1)
}

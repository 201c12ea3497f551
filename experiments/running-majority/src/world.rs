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
    pub known: [u8; VOTERS_MAX],
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub enum Role {
    #[default]
    Absent,
    /// It has learnt of a later incarnation of itself, and has removed its mark.
    Fenced,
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
            ..Machine::default()
        };
    }
}

/// What an entry says of who votes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Kind {
    #[default]
    Verdict,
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
    pub entries: u8,
    pub restarts: u8,
    /// The highest incarnation that each coordinator has had.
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
        let mut disks = [world.first_disk; VOTERS_MAX];
        if o.retired {
            (world.kinds[0], world.saved.0[0], world.saved_in) = (Kind::Retire(o.voters - 1), 1 << 4, 1);
            disks[..usize::from(o.voters - 1)].iter_mut().for_each(|disk| disk.log = world.saved);
        }
        for (owner, disk) in (0..o.voters).zip(disks) {
            let role = if owner == 0 { Role::Leader } else { Role::Follower };
            *world.at(owner) = Machine { owner, disk, role, ..Machine::default() };
        }
        world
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
        rosters.find(|&(_, kind, _)| kind != Kind::Verdict).unwrap_or((0, Kind::Promote, 0))
    }

    pub fn is_voter(&self, log: Log, id: Id) -> bool {
        !matches!(self.roster(log).1, Kind::Retire(out) | Kind::Recall(out) if out == id)
    }

    /// Whether every disk that held a saved entry is bad at once, which no rule survives, or there may be a fork.
    /// Nothing is explored beyond that.
    pub fn is_beyond_the_promise(&self, o: &Options) -> bool {
        let disks = || (0..o.voters).map(|id| self.machine(id).disk);
        let ballots = |disk: Disk| disk.log.0.map(|entry| entry >> 4).into_iter().chain([disk.vote]);
        disks().all(|disk| !disk.log.holds(self.saved))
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
        let is_latest = |it: &&Machine| it.incarnation() == self.latest[usize::from(it.owner)];
        let mut current = self.machines[..o.voters.into()].iter().filter(is_latest);
        match current.any(|it| it.role == Role::Leader && self.would_lose(it.disk)) {
            true => Err("a later leader lacks a saved entry"),
            false => Ok(()),
        }
    }
}

pub fn members(set: Set) -> impl Iterator<Item = Id> {
    (0..VOTERS_MAX as Id).filter(move |id| set >> id & 1 == 1)
}

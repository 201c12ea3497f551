//! The rules that are tried, and the bounds of a search.

use clap::{Parser, ValueEnum};

/// Without `--running`, `--mark` and `--retirement`, every start surveys every peer.
#[derive(Clone, Parser)]
pub struct Options {
    /// Three or five
    #[arg(long, default_value_t = 3)]
    pub voters: u8,
    /// A coordinator may rejoin from running peers that are a majority without it
    #[arg(long)]
    pub running: bool,
    /// A process whose disk covers the mark in its machine's memory may resume
    #[arg(long)]
    pub mark: bool,
    /// Of three, a leader may retire a coordinator, which the others may then skip
    #[arg(long)]
    pub retirement: bool,
    /// Begin with the last coordinator retired
    #[arg(long, requires = "retirement")]
    pub retired: bool,
    /// A process takes a rank only once enough peers reach it at its address, and never on a disk that was left behind
    #[arg(long)]
    pub asking: bool,
    /// Two running processes count each other only if one knew of the other when it rejoined
    #[arg(long)]
    pub acquaintance: bool,
    /// Disks keep evidence of what was saved, and a coordinator stalls if the history that it would follow lacks that
    #[arg(long, value_enum)]
    pub evidence: Option<Evidence>,
    /// Parts of the rules to leave out
    #[arg(long, value_delimiter = ',')]
    pub without: Vec<Part>,

    /// Ballots after the first leader's
    #[arg(long, default_value_t = 1)]
    pub ballots: u8,
    #[arg(long, default_value_t = 1)]
    pub entries: u8,
    /// Crashes, reboots and replacements, each on any disk
    #[arg(long, default_value_t = 2)]
    pub restarts: u8,
    /// Messages that may be held at once, and delivered any number of times. At most 2
    #[arg(long, default_value_t = 0)]
    pub late: u8,
    /// Lose no reply unless it is held, which leaves far fewer states
    #[arg(long)]
    pub lossless: bool,
    /// Replaced machines that keep their disks, marks and perhaps processes. At most 3
    #[arg(long, default_value_t = 0)]
    pub replaced: u8,
    /// What an address may be changed back to
    #[arg(long, value_enum, default_value_t = Returns::Stopped)]
    pub returns: Returns,
    /// Besides an empty disk and the first one, a disk may be restored from a copy made at any time
    #[arg(long)]
    pub backups: bool,
    /// A new incarnation's number may have any place above the one on its disk
    #[arg(long)]
    pub wrong_clocks: bool,
    /// Processes, besides the replaced ones, that may start with a file that leads to the replaced machines
    #[arg(long, default_value_t = 0)]
    pub stale_files: usize,
    /// Begin with a replaced process of coordinator 1 that runs, outranks its successor, and is known to nobody
    #[arg(long)]
    pub forgotten_rank: bool,
    /// Begin with a replaced machine of coordinator 1, which may boot
    #[arg(long, requires = "asking")]
    pub left_behind: bool,
    /// Begin with a copy of coordinator 1's disk that has an entry of a later ballot, which everyone has forgotten
    #[arg(long, requires = "evidence")]
    pub lost_ballot: bool,
    /// A leader may answer a read once a majority has answered it
    #[arg(long)]
    pub reads: bool,
    /// Stop where a ballot that every address had forgotten comes back, on a disk or in a campaign. The ledger stalls on
    /// such a fork, by a check that the model leaves out
    #[arg(long)]
    pub no_forks: bool,
    /// What must be served from every state
    #[arg(long, value_delimiter = ',')]
    pub progress: Vec<Demand>,

    /// Take this many random walks, in place of visiting every state
    #[arg(long, default_value_t = 0)]
    pub walks: u64,
    /// Give up after this many millions of states
    #[arg(long, default_value_t = 100)]
    pub millions: usize,
}

/// What shows, after a power cut, that a disk's entries were saved.
#[derive(Clone, Copy, PartialEq, ValueEnum)]
pub enum Evidence {
    /// A leader syncs its state at the first entry that it saves in a ballot
    State,
    /// Each entry says how many were committed. A leader first commits a marker, and again whenever a rank has risen
    Log,
}

#[derive(Clone, Copy, PartialEq, ValueEnum)]
pub enum Returns {
    Nothing,
    /// A replaced machine whose process was stopped
    Stopped,
    /// Also one whose process has lived on
    Living,
}

#[derive(Clone, Copy, PartialEq, ValueEnum)]
pub enum Part {
    /// Messages pass on the incarnations that their sender knows
    Gossip,
    /// A message from an earlier incarnation is refused
    Fencing,
    /// Votes and acknowledgements of an earlier incarnation stop counting
    DroppingVotes,
    /// So do its answers to a survey
    DroppingAnswers,
    /// The last of the running peers that a rejoin needs
    ThirdPeer,
    /// Only peers that run count towards that majority
    OnlyRunning,
    /// A rejoin takes the highest vote
    RestoringVote,
    /// A rejoin copies up to the highest last entry
    Copying,
    /// A read begins again when a rank rises
    DroppingReads,
    /// A survey is answered only if its sender is at its address, even if its rank is known
    CheckingSurveys,
    /// A disk that was left behind by a move takes no rank
    Places,
    /// The answers on which a rejoin relies name the same ranks
    Agreement,
    /// The peers that run count each other
    AcquaintedPeers,
    /// A resumption needs witnesses. Leaving this out gives the mark as it was first proposed
    Witnesses,
    /// One of them runs
    RunningWitness,
    /// They make a majority with the asker. Otherwise one is enough
    MajorityOfWitnesses,
    /// They check that the asker is at its address
    WitnessAddress,
    /// They are not retired
    VotingWitness,
    /// The mark has the vote
    MarkedVote,
    /// The mark has the last entry
    MarkedEntry,
    /// The mark has the peers' incarnations
    MarkedIncarnations,
    /// The mark is written before the reply
    MarkBeforeReply,
    /// The mark is in memory, and so is never restored with a disk
    MarkInMemory,
    /// A disk may be ahead of the mark
    DiskAhead,
    /// The mark is lowered before entries are removed
    Lowering,
}

/// A set of coordinators that must serve, with all of its members running, although no other answers.
#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
pub enum Demand {
    /// All of them, in any state
    Everyone,
    /// A majority that runs
    Running,
    /// The same, and any others in any state
    Joiners,
    /// A majority of which at least one runs, and the others' processes have only crashed
    Crashed,
    /// The same, even if none runs
    AllCrashed,
}

impl Options {
    pub fn has(&self, part: Part) -> bool {
        !self.without.contains(&part)
    }

    pub fn majority(&self) -> u32 {
        u32::from(self.voters / 2 + 1)
    }

    pub fn everyone(&self) -> u8 {
        (1 << self.voters) - 1
    }
}

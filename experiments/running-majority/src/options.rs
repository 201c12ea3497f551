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

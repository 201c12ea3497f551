//! The odds behind `guided`, in thousandths. `experiments/strategy-tuning` searches for them.

// The share of datagrams that each disturbance happens to, in an episode that is not gentle.
pub const DROP: u64 = 64;
pub const AT_TIMER: u64 = 100;
pub const HOLD: u64 = 110;
pub const LATE: u64 = 290;
pub const ACROSS_RESTART: u64 = 20;
pub const HOLD_COPY: u64 = 160;
pub const LATE_COPY: u64 = 410;
pub const EXTREME_LATENCY: u64 = 120;
pub const CROSSING_REQUEST: u64 = 120;
pub const PROMPT_AT_TIMER: u64 = 26;
pub const CUT: u64 = 6;
pub const PAUSE: u64 = 12;
pub const RESTART: u64 = 20;

/// Episodes that lose at most one datagram.
pub const GENTLE: u64 = 120;
/// Other episodes that stop after a few faults.
pub const SPARSE: u64 = 80;
/// Disturbances that an episode leaves out.
pub const OMITTED: u64 = 120;
/// Disturbances that it makes four times as frequent.
pub const BOOSTED: u64 = 110;
/// Episodes with no small limit on faults that also disturb the group's traffic with outsiders.
pub const DISTURB_OUTSIDE_TRAFFIC: u64 = 750;
/// Such episodes that drop all of that traffic instead. This avoids the cost of handshakes with outsiders after each
/// restart.
pub const DROP_OUTSIDE_TRAFFIC: u64 = 300;
/// Episodes with one lateness throughout.
pub const FIXED_LATENESS: u64 = 130;
/// Episodes that aim at only some kinds of packet.
pub const SOME_KINDS: u64 = 120;
/// Groups formed round a pair that has just talked.
pub const RECENT_PEER: u64 = 430;
/// Groups of more than two.
pub const LARGE_GROUP: u64 = 320;
/// An episode's typical length, as a share of the longest fault.
pub const LENGTH: u64 = 1200;
/// The typical rest after an episode, as a share of the longest fault.
pub const REST: u64 = 250;
/// The least lateness, as a share of the longest fault.
pub const LATENESS_MIN: u64 = 40;
/// The share of an episode's prompts that is planned at its start.
pub const PLANNED_PROMPTS: u64 = 350;
/// Planned prompts that begin a new burst.
pub const NEW_BURST: u64 = 390;
/// Planned prompts that name no peer, such as a record update.
pub const NO_PEER: u64 = 94;
/// The chance that each end prompts the other after a restart.
pub const REJOIN: u64 = 800;
/// The chance that a restarted node is prompted to do something of its own.
pub const REJOIN_NO_PEER: u64 = 800;
/// Restarts that may take longer than a datagram does.
pub const LONG_DOWNTIME: u64 = 150;
/// Timers, syncs and unsynced writes that may be followed by a restart or a prompt.
pub const AT_TIMER_OR_WRITE: u64 = 720;
/// The mean number of prompts in an episode. This one is a count.
pub const PROMPTS: u64 = 33;
/// The most restarts in an episode. This one is a count.
pub const RESTARTS_MAX: u64 = 4;

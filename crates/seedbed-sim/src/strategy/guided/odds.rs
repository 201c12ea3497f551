//! The odds behind `guided`, in thousandths. `experiments/strategy-tuning` searches for them.

// The datagrams of a rough bout on which each trick is played.
pub const DROP: u64 = 50;
pub const AT_TIMER: u64 = 80;
pub const HOLD: u64 = 100;
pub const LATE: u64 = 200;
pub const ACROSS_RESTART: u64 = 20;
pub const HOLD_COPY: u64 = 100;
pub const LATE_COPY: u64 = 200;
pub const JOSTLE: u64 = 100;
pub const CROSS: u64 = 100;
pub const PROMPT_AT_TIMER: u64 = 20;
pub const CUT: u64 = 5;
pub const PAUSE: u64 = 10;
pub const RESTART: u64 = 40;

/// Bouts that lose at most one datagram.
pub const GENTLE: u64 = 150;
/// Other bouts that stop after a few faults.
pub const SPARSE: u64 = 100;
/// Tricks that a bout leaves out.
pub const OMITTED: u64 = 250;
/// Rough bouts that also disturb the cast's traffic with outsiders.
pub const WIDE: u64 = 300;
/// Rough bouts that lose all of that traffic, which saves the handshakes that follow each restart.
pub const SHUNNING: u64 = 200;
/// Bouts with one lateness throughout.
pub const STEADY: u64 = 200;
/// Bouts that aim at only some kinds of packet.
pub const CHOOSY: u64 = 150;
/// Casts formed round a pair that has just talked.
pub const ACQUAINTED: u64 = 500;
/// Casts of more than two.
pub const CROWDED: u64 = 350;
/// A bout's typical length, as a share of the longest fault.
pub const LENGTH: u64 = 1500;
/// The typical rest after it, likewise.
pub const REST: u64 = 400;
/// The least lateness, likewise.
pub const LATENESS_MIN: u64 = 30;
/// The share of a bout's prompts that is planned at its start.
pub const OPENING: u64 = 500;
/// Those of them that begin a new volley.
pub const NEW_VOLLEY: u64 = 400;
/// Those of them that name no peer, such as a record update.
pub const SOLO: u64 = 60;
/// The chance that each end prompts the other after a restart.
pub const REJOIN: u64 = 600;
/// Restarts that may take longer than a datagram does.
pub const LONG_DOWNTIME: u64 = 200;
/// Timers and unsynced moments that get a restart or a prompt.
pub const MOMENT: u64 = 300;
/// The mean number of prompts in a bout. This one is a count.
pub const PROMPTS: u64 = 25;
/// The most restarts in a bout. This one is a count.
pub const RESTARTS_MAX: u64 = 5;

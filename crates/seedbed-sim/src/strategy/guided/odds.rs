//! The odds behind `guided`, in thousandths. `experiments/strategy-tuning` searches for them.

// The datagrams of a rough bout on which each trick is played.
pub const DROP: u64 = 64;
pub const AT_TIMER: u64 = 100;
pub const HOLD: u64 = 110;
pub const LATE: u64 = 290;
pub const ACROSS_RESTART: u64 = 20;
pub const HOLD_COPY: u64 = 160;
pub const LATE_COPY: u64 = 410;
pub const JOSTLE: u64 = 120;
pub const CROSS: u64 = 120;
pub const PROMPT_AT_TIMER: u64 = 26;
pub const CUT: u64 = 6;
pub const PAUSE: u64 = 12;
pub const RESTART: u64 = 20;

/// Bouts that lose at most one datagram.
pub const GENTLE: u64 = 120;
/// Other bouts that stop after a few faults.
pub const SPARSE: u64 = 80;
/// Tricks that a bout leaves out.
pub const OMITTED: u64 = 120;
/// Tricks that it plays four times as often.
pub const FAVOURED: u64 = 110;
/// Rough bouts that also disturb the cast's traffic with outsiders.
pub const WIDE: u64 = 750;
/// Rough bouts that lose all of that traffic, which saves the handshakes that follow each restart.
pub const SHUNNING: u64 = 300;
/// Bouts with one lateness throughout.
pub const STEADY: u64 = 130;
/// Bouts that aim at only some kinds of packet.
pub const CHOOSY: u64 = 120;
/// Casts formed round a pair that has just talked.
pub const ACQUAINTED: u64 = 430;
/// Casts of more than two.
pub const CROWDED: u64 = 320;
/// A bout's typical length, as a share of the longest fault.
pub const LENGTH: u64 = 1200;
/// The typical rest after it, likewise.
pub const REST: u64 = 250;
/// The least lateness, likewise.
pub const LATENESS_MIN: u64 = 40;
/// The share of a bout's prompts that is planned at its start.
pub const OPENING: u64 = 350;
/// Those of them that begin a new volley.
pub const NEW_VOLLEY: u64 = 390;
/// Those of them that name no peer, such as a record update.
pub const SOLO: u64 = 94;
/// The chance that each end prompts the other after a restart.
pub const REJOIN: u64 = 800;
/// The chance that a restarted node is prompted to do something of its own, likewise.
pub const REJOIN_SOLO: u64 = 800;
/// Restarts that may take longer than a datagram does.
pub const LONG_DOWNTIME: u64 = 150;
/// Timers and unsynced moments that get a restart or a prompt.
pub const MOMENT: u64 = 720;
/// The mean number of prompts in a bout. This one is a count.
pub const PROMPTS: u64 = 33;
/// The most restarts in a bout. This one is a count.
pub const RESTARTS_MAX: u64 = 4;

//! A set of kinds of fault.

use bitflags::{Flag, Flags};
use seedbed_format::schedule::{Impairment, Redeployment};
use std::fmt;

/// The kinds of fault that a strategy may use.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Faults(u64);

/// Defines each fault as a constant, with what a report calls its count, and lists them all. The `bitflags!` macro cannot be used, because
/// [`Faults::all`] must leave some out.
macro_rules! faults {
    ($($(#[$doc:meta])* const $name:ident = $bit:expr, $counted:literal;)*) => {
        impl Faults {
            $($(#[$doc])* pub const $name: Self = Self($bit);)*

            /// Each fault, with the name under which a report counts it.
            pub(crate) const COUNTED: &[(Self, &str)] = &[$((Self::$name, $counted)),*];
        }

        impl Flags for Faults {
            type Bits = u64;
            const FLAGS: &'static [Flag<Self>] = &[$(Flag::new(stringify!($name), Self::$name)),*];

            fn bits(&self) -> u64 {
                self.0
            }

            fn from_bits_retain(bits: u64) -> Self {
                Self(bits)
            }
        }
    };
}

faults! {
    /// Lose datagrams, singly or in bursts.
    const DROP = 1, "datagrams dropped";
    /// Deliver datagrams twice.
    const DUPLICATE = 1 << 1, "datagrams duplicated";
    /// Let datagrams overtake each other. Without `DELAY`, none takes longer than the base latency may.
    const REORDER = 1 << 2, "runs with reordered datagrams";
    /// Let datagrams take longer than the base latency.
    const DELAY = 1 << 3, "datagrams delayed";
    /// Stop nodes for a while.
    const PAUSE = 1 << 4, "pauses";
    /// Cut links, in one or both directions.
    const PARTITION = 1 << 5, "partitions";
    /// Crash nodes and boot them again.
    const RESTART = 1 << 6, "crashes";
    /// Let a restart empty the disk. It brings `RESTART` with it.
    const WIPE = 1 << 7, "disks wiped";
    /// Let a restart change the address. It brings `RESTART` with it.
    const MOVE = 1 << 8, "moves";
    /// Ask nodes for extra requests, through the scenario's [`Prompter`](crate::Prompter).
    const PROMPT = 1 << 9, "prompts";
    // This finds races between a node's threads. `all` omits it, since a node with one thread gains nothing. Allow it
    // for one with several. See `journal/threads.md`.
    /// Take the processor from a thread, perhaps for some virtual time.
    const PREEMPT = 1 << 10, "stalls";
    // This and the next three reach a node's handling of errors. `all` omits them, since correct code may simply give
    // up at those. Allow each that the node claims to survive. The gain was not measured. See
    // `journal/a-file-system.md`.
    /// Let a restart end only the process, so that its writes stay visible and unsynced. It brings `RESTART` with it.
    const KILL = 1 << 11, "kills and exits";
    /// Fill a node's disk for a while, so that a write to a file fails with `ENOSPC` if it needs more space.
    const FULL_DISK = 1 << 12, "disks filled";
    /// Make the syncs of a node's files fail with `EIO` for a while.
    const FAILED_SYNC = 1 << 13, "spells of failed syncs";
    /// Make a node's sends fail.
    const FAILED_SEND = 1 << 14, "spells of failed sends";
    // This and the faults below add hostile peers, wrong calendars and awkward networks. `all` omits them, since few
    // protocols promise to survive them all, and some excuse a node from stock checks. Allow each that yours does. See
    // `journal/hazards.md` and `journal/false-alarms.md`.
    /// Truncate, extend or corrupt datagrams, or copies of them.
    const DAMAGE = 1 << 15, "datagrams damaged";
    /// Deliver a copy of a datagram from another node's address.
    const SPOOF = 1 << 16, "datagrams spoofed";
    /// Deliver a copy of a datagram to another node.
    const MISDELIVER = 1 << 17, "datagrams misdelivered";
    /// Step a node's calendar forward or back, and later right again.
    const SKEW = 1 << 18, "calendars skewed";
    /// Lower the MTU of a node's path, to no less than 1,280 bytes.
    const MTU = 1 << 19, "MTUs lowered";
    /// Put a node behind a NAT.
    const NAT = 1 << 20, "nodes put behind a NAT";
    /// Make a node's NAT forget its mappings.
    const REBIND = 1 << 21, "NATs rebound";
    /// Restart two nodes at each other's addresses.
    const SWAP_ADDRESSES = 1 << 22, "addresses swapped";
    /// Restart a node with IPv4-mapped IPv6 addresses.
    const MAP_ADDRESS = 1 << 23, "addresses mapped";
    /// Restart a node as a version that the scenario has [offered](crate::Sim::offer_upgrade).
    const UPGRADE = 1 << 24, "upgrades";
    /// Deliver the bytes of one write to a TCP connection in two parts.
    const SPLIT = 1 << 25, "writes split";
    // These reach a node's handling of broken connections and of back-pressure. `all` omits them, since correct code may
    // give up a request at a reset, or rely on Linux's usual buffers. Allow each that the node claims to survive. See
    // `journal/tcp.md`.
    /// Reset TCP connections.
    const RESET = 1 << 26, "connections reset";
    /// Give TCP connections the smallest buffers that Linux allows.
    const SMALL_BUFFERS = 1 << 27, "connections with small buffers";
    // This reaches a node's defences. `all` omits it, since it needs a bad peer that speaks the protocol. Allow it if the
    // scenario has one. See `journal/bad-peers.md`.
    /// Tell a node that is [not ours](crate::Sim::mark_not_ours) to [misbehave](seedbed_node::Misconduct). Unlike any other
    /// fault this can last for good, since our nodes must work among peers that stay bad.
    const MISBEHAVE = 1 << 28, "spells of misconduct";
    // This reaches a node's behaviour under load. `all` omits it, since correct code may miss its deadlines on a link
    // that is too narrow for its work. Allow it if the node must recover from that. See `journal/narrow-links.md`.
    /// Give one direction of a node's link a rate and a bounded queue.
    const NARROW_LINK = 1 << 29, "links narrowed";
    // This reaches a node's handling of a change of network. `all` omits it, since a server need not survive that. Allow it
    // for a node that runs on laptops or phones. See `journal/roaming-and-sleep.md`.
    /// Give a node another address while its process runs on.
    const ROAM = 1 << 30, "roams";
    // The same holds for this. Its bugs need a sleep that outlasts the node's timers, so raise the longest fault too.
    /// Put a node's machine to sleep. Its monotonic clock stands still, and nothing reaches it.
    const SUSPEND = 1 << 31, "suspensions";
    // This reaches a node's behaviour under load, as `NARROW_LINK` does, and `all` omits it for the same reason. See
    // `journal/slow-processors.md`.
    /// Make a node's work take virtual time.
    const SLOW_PROCESSOR = 1 << 32, "processors slowed";
    // This reaches a node's handling of `EMSGSIZE`. `all` omits it, since a correct node need not survive the loss of long datagrams.
    // Allow it for QUIC and the like. See `journal/narrow-links.md`.
    /// Lower the MTU of a node's own interface, to no less than 1,280 bytes.
    const INTERFACE_MTU = 1 << 33, "interface MTUs lowered";
    // This reaches the paths that a node's authors have marked as rare. `all` omits it, since the node may fail requests
    // there. Allow it if your code has any. See `journal/code-points.md`.
    /// Make one of the build's [`fault_point!`](seedbed_node::fault_point) true in a node, for a while.
    const FAULT_POINT = 1 << 34, "fault points switched on";
}

impl Faults {
    /// The faults that TCP hides from a node.
    pub(crate) const HIDDEN_BY_TCP: Self =
        Self::DUPLICATE.union(Self::DAMAGE).union(Self::SPOOF).union(Self::MISDELIVER).union(Self::MTU);

    /// The faults that leave work behind when they end.
    pub(crate) const WITH_BACKLOG: Self = Self::NARROW_LINK.union(Self::SLOW_PROCESSOR);

    /// No fault.
    pub const fn empty() -> Self {
        Self(0)
    }

    /// The ten faults from [`DROP`](Self::DROP) to [`PROMPT`](Self::PROMPT), and [`SPLIT`](Self::SPLIT). The others must be
    /// named, since a node that survives these need not survive those.
    pub const fn all() -> Self {
        Self((Self::PROMPT.0 << 1) - 1).union(Self::SPLIT)
    }

    /// Every fault that has a name, including those that [`all`](Self::all) leaves out.
    pub fn every() -> Self {
        <Self as Flags>::all()
    }

    /// These faults, with a mark that is no fault and that no list of names has.
    #[doc(hidden)]
    #[must_use]
    pub const fn marked(self) -> Self {
        Self(self.0 | 1 << 63)
    }

    /// The fault whose constant has this name, such as `"DROP"`.
    pub fn from_name(name: &str) -> Option<Self> {
        <Self as Flags>::from_name(name)
    }

    /// Each of these faults, with the name of its constant.
    pub fn iter_names(&self) -> impl Iterator<Item = (&'static str, Self)> + use<> {
        Flags::iter_names(self)
    }

    /// Each of these faults.
    pub fn iter(&self) -> impl Iterator<Item = Self> + use<> {
        self.iter_names().map(|(_, fault)| fault)
    }

    /// One bit for each fault.
    pub const fn bits(&self) -> u64 {
        self.0
    }

    /// The faults that have these bits. Other bits are ignored.
    pub fn from_bits_truncate(bits: u64) -> Self {
        <Self as Flags>::from_bits_truncate(bits)
    }

    /// Whether there are none.
    pub const fn is_empty(&self) -> bool {
        self.0 == 0
    }

    /// Whether these are exactly the faults of [`all`](Self::all).
    pub const fn is_all(&self) -> bool {
        self.0 == Self::all().0
    }

    /// Whether each of `other` is among these.
    pub const fn contains(&self, other: Self) -> bool {
        self.0 & other.0 == other.0
    }

    /// Whether any of `other` is among these.
    pub const fn intersects(&self, other: Self) -> bool {
        self.0 & other.0 != 0
    }

    /// The same as `self | other`.
    #[must_use]
    pub const fn union(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }

    /// The same as `self & other`.
    #[must_use]
    pub const fn intersection(self, other: Self) -> Self {
        Self(self.0 & other.0)
    }

    /// The same as `self - other`.
    #[must_use]
    pub const fn difference(self, other: Self) -> Self {
        Self(self.0 & !other.0)
    }

    /// Adds `other` to these.
    pub fn insert(&mut self, other: Self) {
        *self |= other;
    }

    /// Takes `other` from these.
    pub fn remove(&mut self, other: Self) {
        *self -= other;
    }

    /// Adds `other` to these if `is_wanted`, and otherwise takes it from them.
    pub fn set(&mut self, other: Self, is_wanted: bool) {
        Flags::set(self, other, is_wanted);
    }

    pub(crate) fn of_impairment(impairment: Impairment) -> Self {
        match impairment {
            Impairment::Skew(_) => Self::SKEW,
            Impairment::FailedSends(_) => Self::FAILED_SEND,
            Impairment::Mtu(_) => Self::MTU,
            Impairment::Nat(_) => Self::NAT,
            Impairment::Misconduct(_) => Self::MISBEHAVE,
            Impairment::Uplink(_) | Impairment::Downlink(_) => Self::NARROW_LINK,
            Impairment::SlowProcessor(_) => Self::SLOW_PROCESSOR,
            Impairment::InterfaceMtu(_) => Self::INTERFACE_MTU,
            Impairment::FaultPoint(_) => Self::FAULT_POINT,
        }
    }

    pub(crate) fn of_redeployment(how: Redeployment) -> Self {
        match how {
            Redeployment::SwapAddresses(_) => Self::SWAP_ADDRESSES,
            Redeployment::MapAddress => Self::MAP_ADDRESS,
            Redeployment::Upgrade => Self::UPGRADE,
        }
    }

    /// These faults, and those that they cannot happen without.
    pub(crate) fn with_prerequisites(self) -> Self {
        if self.intersects(Self::WIPE | Self::MOVE | Self::KILL) { self | Self::RESTART } else { self }
    }
}

/// Implements an operator and its assigning form with one of the methods above.
macro_rules! operator {
    ($plain:ident::$apply:ident, $assigning:ident::$assign:ident, $method:ident) => {
        impl std::ops::$plain for Faults {
            type Output = Self;

            fn $apply(self, other: Self) -> Self {
                self.$method(other)
            }
        }

        impl std::ops::$assigning for Faults {
            fn $assign(&mut self, other: Self) {
                *self = self.$method(other);
            }
        }
    };
}

operator!(BitOr::bitor, BitOrAssign::bitor_assign, union);
operator!(BitAnd::bitand, BitAndAssign::bitand_assign, intersection);
operator!(Sub::sub, SubAssign::sub_assign, difference);

impl std::ops::Not for Faults {
    type Output = Self;

    /// The rest of [`all`](Self::all).
    fn not(self) -> Self {
        Self::all() - self
    }
}

impl FromIterator<Self> for Faults {
    fn from_iter<I: IntoIterator<Item = Self>>(faults: I) -> Self {
        faults.into_iter().fold(Self::empty(), Self::union)
    }
}

impl Extend<Self> for Faults {
    fn extend<I: IntoIterator<Item = Self>>(&mut self, faults: I) {
        *self |= Self::from_iter(faults);
    }
}

impl fmt::Debug for Faults {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let names: Vec<_> = self.iter_names().map(|(name, _)| name).collect();
        write!(f, "Faults({})", names.join(" | "))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn all_is_eleven_faults_and_the_others_are_found_by_name() {
        assert_eq!(Faults::all().iter().count(), 11);
        for name in ["PREEMPT", "KILL", "FULL_DISK", "FAILED_SYNC", "FAILED_SEND"] {
            let fault = Faults::from_name(name).unwrap();
            assert!(Faults::every().contains(fault) && !(Faults::all() | !Faults::DROP).intersects(fault));
        }
    }
}

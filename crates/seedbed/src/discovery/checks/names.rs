//! The names of the stock checks, and sets of them.

use std::fmt;
use std::str::FromStr;

macro_rules! checks {
    ($($(#[$doc:meta])* $name:literal => $check:ident,)*) => {
        /// A stock check.
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        #[non_exhaustive]
        pub enum Check {
            $($(#[$doc])* $check,)*
        }

        impl Check {
            /// Every stock check. Of several that fail at once, the first is reported first.
            pub const ALL: [Check; [$($name),*].len()] = [$(Check::$check),*];

            /// The name in reports and in the `checks` parameter.
            pub fn name(self) -> &'static str {
                [$($name),*][self as usize]
            }
        }
    };
}

checks! {
    /// Unless its node goes down, each request and lookup ends exactly once, by its deadline in unpaused time.
    "request-ends-once" => RequestEndsOnce,
    /// A request succeeds if neither node nor their link was disturbed during it or shortly before.
    "undisturbed-request-succeeds" => UndisturbedRequestSucceeds,
    /// In the calm tail, live nodes reach each other again.
    "recovers" => Recovers,
    /// A reply goes only to the request that caused it.
    "reply-matches-request" => ReplyMatchesRequest,
    /// A reply reported complete holds every record of one answer.
    "reply-whole" => ReplyWhole,
    /// A correct answer to an unexpired, unanswered challenge from the same boot is accepted.
    "valid-handshake-accepted" => ValidHandshakeAccepted,
    /// No key and nonce encrypt different bytes.
    "nonce-unique" => NonceUnique,
    /// No sequence number falls, or is reused for other content.
    "record-monotonic" => RecordMonotonic,
    /// No datagram exceeds 1,280 bytes.
    "datagram-fits" => DatagramFits,
    /// A lookup returns the closest live nodes among those that its table and its replies named.
    "lookup-finds-closest" => LookupFindsClosest,
    /// Unless it crashes first, every boot publishes a record in time.
    "boot-publishes" => BootPublishes,
    /// Unless its node crashes first, every command is carried out in time.
    "command-takes-effect" => CommandTakesEffect,
    /// An answer holds what was asked for, as the node's table and its own record have it.
    "answer-true" => AnswerTrue,
    /// A node acts on each request and each whole reply that reaches it, and waits for the reply.
    "delivery-handled" => DeliveryHandled,
    /// A challenge is good for one handshake and for a limited time, and a working session is kept.
    "sessions-sound" => SessionsSound,
    /// A lookup asks the right things of the right nodes, keeps moving, stops, and returns only what it found.
    "lookup-sound" => LookupSound,
    /// In the calm tail, lookups return the promised share of the nodes that really are closest.
    "lookup-recall" => LookupRecall,
    /// A table takes in the peers and newer records that its node meets, and loses only peers that failed.
    "table-kept" => TableKept,
    /// A node joins, refreshes its table and checks on its peers by itself, as often as it promises.
    "upkeep-runs" => UpkeepRuns,
    /// A node's record gives its real address and its last update.
    "record-true" => RecordTrue,
    /// In the calm tail, a node's own traffic, its timers and its memory stay within the profile's costs.
    "settles" => Settles,
    /// A node keeps the limits, bans and filters that its profile declares.
    "defences-kept" => DefencesKept,
}

/// The simulator's own checks, which may be named in a list and cannot be switched off.
const ALWAYS_ON: [&str; 3] = ["no-panic", "no-escape", "no-runaway"];

/// Some of the stock checks. It is written `all`, or as names joined by commas.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CheckSet(u32);

impl CheckSet {
    /// Every stock check.
    pub const ALL: CheckSet = CheckSet((1 << Check::ALL.len()) - 1);

    /// Just this check.
    pub fn only(check: Check) -> CheckSet {
        CheckSet(1 << check as u32)
    }

    /// The same checks, except for this one.
    #[must_use]
    pub const fn without(self, check: Check) -> CheckSet {
        CheckSet(self.0 & !(1 << check as u32))
    }

    /// Whether `check` is in the set.
    pub fn contains(self, check: Check) -> bool {
        self.0 & CheckSet::only(check).0 != 0
    }

    /// The checks in the set.
    pub fn iter(self) -> impl Iterator<Item = Check> {
        Check::ALL.into_iter().filter(move |&check| self.contains(check))
    }
}

impl FromStr for CheckSet {
    type Err = String;

    fn from_str(list: &str) -> Result<CheckSet, String> {
        let members = |name: &str| match Check::ALL.into_iter().find(|check| check.name() == name) {
            Some(check) => Ok(CheckSet::only(check).0),
            None if name == "all" => Ok(CheckSet::ALL.0),
            None if ALWAYS_ON.contains(&name) => Ok(0),
            None => {
                let known = Check::ALL.map(Check::name).join(", ");
                Err(format!("there is no check `{name}`; choose `all`, or from {known}"))
            }
        };
        list.split(',').try_fold(0, |set, name| Ok(set | members(name.trim())?)).map(CheckSet)
    }
}

impl fmt::Display for CheckSet {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match *self {
            CheckSet::ALL => f.pad("all"),
            _ => f.pad(&self.iter().map(Check::name).chain(ALWAYS_ON).collect::<Vec<_>>().join(",")),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_list_of_checks_keeps_only_those_named() {
        let set: CheckSet = "reply-whole, no-panic,recovers".parse().unwrap();
        assert_eq!(set.iter().collect::<Vec<_>>(), [Check::Recovers, Check::ReplyWhole]);
        assert_eq!(set.to_string().parse(), Ok(set));
        assert_eq!("all".parse(), Ok(CheckSet::ALL));
    }

    #[test]
    fn a_misspelt_or_empty_list_is_refused() {
        assert!("reply-hole".parse::<CheckSet>().unwrap_err().contains("no check `reply-hole`"));
        assert!("".parse::<CheckSet>().is_err());
    }
}

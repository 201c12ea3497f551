//! Which disturbances excuse each rule.
//!
//! A check names its rule, the node, the peer if it has one, and the time from which it judges. Everything else is
//! here: which kinds count, whose, how far back, and for which profiles. See [`History::is_excused`].
//!
//! [`History::is_excused`]: super::history::History::is_excused

mod excuse;
#[cfg(test)]
mod tests;

use super::history::disturbances::OfNode::*;
use super::history::disturbances::OfPair;
use super::history::disturbances::OfPair::*;
use super::rules::Rule;
use excuse::Reach::*;
use excuse::{Excuse, either, node, pair, peer};
use seedbed_node::discovery::Profile;

/// Groups of excuses, of which any one is enough.
#[derive(Clone, Copy)]
pub(super) struct Excuses(&'static [&'static [Excuse]]);

impl From<Rule> for Excuses {
    #[inline(always)]
    fn from(rule: Rule) -> Excuses {
        use Rule::*;
        match rule {
            // These need whole requests to get through.
            UndisturbedRequestSucceeds
            | CalmRequestSucceeds
            | Rejoins
            | RefreshesRecords
            | AnswerHasLivePeers
            | LookupRecall
            | RelayedRecordAdopted
            | PingersRecordFetched
            | LivePeerKept
            | VotesCounted
            | FetchesOnlyNewer => Excuses(&[DISTURBED_PAIR]),
            // A forgery counts as one loss, and draws a challenge even from a node that survives that.
            SessionKept => Excuses(&[DISTURBED_PAIR, FORGERY]),
            ReplyMatchesRequest => Excuses(&[FORGERY]),

            RequestIsSent => Excuses(&[FAILED_SENDS]),
            RequestAnswered | ReplyAccepted => Excuses(&[FAILED_SENDS, OVER_LIMIT]),
            HandshakeAccepted => Excuses(&[BLIND_TAP, OVER_LIMIT]),
            // It is unknown when a stalled node reads a datagram, and whom one whose sends fail is waiting for.
            RateLimitKept | BanKept => Excuses(&[UNSEEN_WAITING]),
            LookupFindsSomeone | LookupKeepsMoving | SavesPeers => Excuses(&[BLIND_TAP]),
            // After a stall, it is unknown what the node is handling and when it began to wait.
            WaitsForReply => Excuses(&[STALL, BLIND_TAP]),
            PartialReplyKept => Excuses(&[STALL]),
            FalseHandshakeRefused => Excuses(&[STALL, BATCH]),
            LookupFindsClosest => Excuses(&[HIDDEN_REQUESTS]),
            SessionPeerStored => Excuses(&[PEER_AWAY]),
            RefreshesTable | ChecksPeers => Excuses(&[KEPT_FROM_UPKEEP]),

            // No disturbance excuses these. A deadline stops while its node is paused, and a crash ends it.
            RequestEnds
            | LookupEnds
            | ReplyWhole
            | NonceUnique
            | OwnRecordRises
            | StoredRecordRises
            | DatagramFits
            | BootPublishes
            | RequestStarts
            | LookupStarts
            | UpdateIsPublished
            | LearntRecordIsStored
            | AnswerAsAsked
            | AnswerHasOwnRecord
            | AnswerFromTable
            | AnswerWithholdsDead
            | PongTrue
            | StaleHandshakeRefused
            | LookupAsksWell
            | LookupResultSound
            | DeadPeerEvicted
            | BucketBounded
            | FilterKept
            | AddressVerified
            | SubnetLimitKept
            | IncomingLimitKept
            | LookupsWary
            | Joins
            | RecordHasAddress
            | RecordHasPayload
            | TrafficSettles
            | TimersSettle
            | MemorySettles => Excuses(&[]),
        }
    }
}

/// What excuses only one clause of a rule, or puts in doubt something that several rules infer.
impl Excuses {
    /// The node does not count as live.
    pub const AWAY: Excuses = Excuses(&[&[node(&[Down, Paused, Overworked], After)]]);
    /// It may act on several datagrams at once, or in another order than they arrived in.
    pub const OUT_OF_ORDER: Excuses = Excuses(&[STALL, BATCH]);
    /// Its table may have held a record that its adapter never saw.
    pub const UNSEEN_RECORD: Excuses = Excuses(&[STALL]);
    /// It may have been slow to act on a datagram, or to send what it had reported.
    pub const HELD_UP: Excuses = Excuses(&[&[node(&[Paused, Busy], Since)]]);
    /// It may have been stopped in the middle of acting on a datagram.
    pub const INTERRUPTED: Excuses = Excuses(&[&[node(&[Paused], Since)]]);
    /// A timer may overtake the datagram that it is getting. Only a stalled node gets one while it counts as paused.
    pub const TIMER_MAY_OVERTAKE: Excuses = Excuses(&[PAUSED_NOW]);
    /// The lifetime of the challenge that it is sending may have begun earlier. One that it failed to send may be sent again.
    pub const LATE_CHALLENGE: Excuses =
        Excuses(&[PAUSED_NOW, &[node(&[Busy], Lasting), node(&[Muted], ChallengeLifetime)]]);
    /// It may have made a session and dropped it again, unseen by its tap.
    pub const UNSEEN_SESSION: Excuses = Excuses(&[&[node(&[Stalled, Batched], Since).only_if(is_tapped)]]);
    /// What it has accepted may be a forged copy of the last handshake, or one that arrived during a stall or in a batch.
    pub const OTHER_HANDSHAKE: Excuses = Excuses(&[STALL, BATCH, &[pair(&[Forged], Since)]]);
    /// It may have sent only some parts of an answer so far, and its tap reports an answer at the last.
    pub const UNFINISHED_ANSWER: Excuses = Excuses(&[&[node(&[Stalled, Muted], Since).only_if(is_tapped)]]);
    /// It may have stopped waiting for a reply, unseen by its tap.
    pub const UNSEEN_GIVING_UP: Excuses = Excuses(&[BLIND_TAP]);
    /// It may have stopped waiting for the peer, or not yet have begun, though its requests and challenges seem open.
    pub const UNSEEN_END_OF_WAITING: Excuses = Excuses(&[UNSEEN_WAITING, FORGERY]);
    /// One of the two may have dropped a datagram of the other's, as over a limit or banned.
    pub const LIMITED: Excuses = Excuses(&[&[pair(&[Limited], Since)]]);
    /// Its limits may drop what it is reading.
    pub const DROPPING: Excuses = Excuses(&[OVER_LIMIT]);
    /// They may drop any datagram of a batch or a stall.
    pub const DROPPING_ANY: Excuses = Excuses(&[&[node(&[LimitingBatch], Since)]]);
    /// A forged datagram has seemed to come from the peer. This only chooses the words of a report.
    pub const FORGED: Excuses = Excuses(&[FORGERY]);
    /// Its tap can read a reply whose session its cache has dropped.
    pub const DROPPED_SESSION: Excuses = Excuses(&[&[node(&[Crowded], OwnSettling)]]);
    /// Its cache may have dropped their session, or the peer may have another for another address of it.
    pub const OTHER_SESSION: Excuses = Excuses(&[&[node(&[Crowded], OwnSettling), pair(&[Rebound], Since)]]);
    /// Peers may know it by another address.
    pub const MOVED: Excuses = Excuses(&[&[node(&[Moved], Since)]]);
    /// A datagram between them was lost, which can leave them with different keys even if their requests succeed.
    pub const LOSS: Excuses = Excuses(&[&[pair(&[Lost], PairSettling)]]);
    /// A check on the peer may have failed unseen, after which a node may stop checking on it.
    pub const UNSEEN_FAILED_CHECK: Excuses = Excuses(&[DISTURBED_PAIR, &[peer(&[Moved], Since)]]);
    /// A request may have failed that its tap did not see leave, or took to have succeeded.
    pub const UNCOUNTED_FAILURE: Excuses = Excuses(&[&[
        node(&[Paused, Overworked, Muted, Crowded, Roamed], OwnSettling),
        peer(&[Moved, NotOurs], Since),
        pair(&[Forged, Limited, Rebound], PairSettling),
    ]]);
    /// Something has happened on the link, even if it excuses nothing. This only chooses the words of a report.
    pub const FAULT_ON_LINK: Excuses =
        Excuses(&[&[pair(LINK_FAULTS, LongestSettling), pair(&[Lost], LongestSettling)]]);
}

const LINK_FAULTS: &[OfPair] =
    &[LostTwice, Copied, Slow, Unreceived, Overtaken, Rebound, SenderCrashed, Limited];

/// Anything that can make a request between two correct nodes fail. An earlier restart counts only as `SenderCrashed` or
/// `Unreceived`, since on a quiet link it leaves just a lost session.
const DISTURBED_PAIR: &[Excuse] = &[
    either(&[Down, NotOurs], After),
    either(&[Paused, Overworked, Muted, Crowded, Roamed], PairSettling),
    pair(LINK_FAULTS, PairSettling),
    pair(&[Lost], PairSettling).only_if(|profile| !profile.survives_one_loss),
    pair(&[Held, Delayed], Lasting),
];

const FORGERY: &[Excuse] = &[pair(&[Forged], LongestSettling)];
const FAILED_SENDS: &[Excuse] = &[node(&[Muted], OwnSettling)];
const OVER_LIMIT: &[Excuse] = &[node(&[Limiting], Since)];
const UNSEEN_WAITING: &[Excuse] = &[node(&[Stalled, Batched, Muted], OwnSettling)];
const STALL: &[Excuse] = &[node(&[Stalled], Since)];
const BATCH: &[Excuse] = &[node(&[Batched], Since)];
const PAUSED_NOW: &[Excuse] = &[node(&[Paused], Lasting)];
const PEER_AWAY: &[Excuse] = &[peer(&[Down, Paused, Overworked, NotOurs], After)];
const KEPT_FROM_UPKEEP: &[Excuse] = &[node(&[Down, Paused, Overworked], Since)];

/// A tap sees only what is sent.
const BLIND_TAP: &[Excuse] = &[node(&[Muted], OwnSettling).only_if(is_tapped)];

/// A tap does not see timeouts. After a stall or in a batch, one may end a request before it is sent, or after its reply was read.
const HIDDEN_REQUESTS: &[Excuse] = &[
    node(&[Stalled, Batched], Since).only_if(|profile| !profile.reports.lookup_requests),
    node(&[Muted], OwnSettling).only_if(|profile| !profile.reports.lookup_requests && is_tapped(profile)),
];

fn is_tapped(profile: &Profile) -> bool {
    profile.reports.wire
}

//! The rules that the stock checks are made of, and when a run of the stock scenario is expected to exercise each.
//!
//! A rule is counted apart from the other rules of its check, so one that never had anything to judge cannot hide
//! behind one that did.

use super::checks::Check;
use super::parameters::Network;
use seedbed_node::discovery::Profile;

macro_rules! rules {
    ($($rule:ident: $check:ident, $text:literal;)*) => {
        /// One thing that a stock check requires.
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub(super) enum Rule {
            $(#[doc = $text] $rule,)*
        }

        impl Rule {
            pub const ALL: [Rule; [$($text),*].len()] = [$(Rule::$rule),*];

            pub fn check(self) -> Check {
                [$(Check::$check),*][self as usize]
            }

            /// What it requires, in a few words.
            pub fn text(self) -> &'static str {
                [$($text),*][self as usize]
            }
        }
    };
}

rules! {
    RequestEnds: RequestEndsOnce, "a request ends in time";
    LookupEnds: RequestEndsOnce, "a lookup ends in time";
    CalmRequestSucceeds: Recovers, "a request in the calm tail succeeds";
    LookupFindsSomeone: Recovers, "a lookup in the calm tail finds someone";
    Rejoins: Recovers, "a node with an empty table rejoins";
    RefreshesRecords: Recovers, "a ping leads to the peer's newer record";
    UndisturbedRequestSucceeds: UndisturbedRequestSucceeds, "an undisturbed request succeeds";
    ReplyMatchesRequest: ReplyMatchesRequest, "a reply belongs to its request";
    ReplyWhole: ReplyWhole, "a complete reply has every record";
    HandshakeAccepted: ValidHandshakeAccepted, "a valid handshake is accepted";
    NonceUnique: NonceUnique, "a nonce is not used twice";
    OwnRecordRises: RecordMonotonic, "a node's own sequence number rises";
    StoredRecordRises: RecordMonotonic, "a stored sequence number rises";
    DatagramFits: DatagramFits, "a datagram fits";
    LookupFindsClosest: LookupFindsClosest, "a lookup returns the closest nodes named to it";
    BootPublishes: BootPublishes, "a boot publishes a record";
    RequestStarts: CommandTakesEffect, "a commanded request starts";
    LookupStarts: CommandTakesEffect, "a commanded lookup starts";
    UpdateIsPublished: CommandTakesEffect, "an updated record is published";
    LearntRecordIsStored: CommandTakesEffect, "a record given to learn is stored";
}

impl Rule {
    /// Whether a node with this profile claims to keep the rule, and the scenario has the activity that tests it.
    pub fn is_claimed(self, profile: &Profile, network: &Network) -> bool {
        let reports = profile.reports;
        let requests = !network.request_interval.is_zero();
        let lookups = !network.lookup_interval.is_zero();
        let updates = !network.update_interval.is_zero();
        let calm = network.calm > 0;
        let joins = network.bootnodes > 0;
        let lookups_ask = lookups && joins && reports.shows_lookup_requests();
        let any_requests = requests || lookups_ask;
        // A tap does not show what a node made of a reply.
        let reported_requests = requests || (lookups_ask && reports.lookup_requests);

        let claimed = match self {
            Rule::BootPublishes => true,
            Rule::RequestEnds => reported_requests,
            Rule::RequestStarts => requests,
            Rule::LookupEnds | Rule::LookupStarts => lookups,
            Rule::UpdateIsPublished | Rule::OwnRecordRises => updates,
            Rule::LearntRecordIsStored => reports.table,
            Rule::DatagramFits => requests || joins,
            Rule::NonceUnique => any_requests && reports.encryptions,
            Rule::HandshakeAccepted => any_requests && reports.handshakes,
            Rule::ReplyMatchesRequest | Rule::ReplyWhole => reported_requests && reports.answers,
            Rule::StoredRecordRises => updates && any_requests && reports.table,
            Rule::UndisturbedRequestSucceeds => any_requests,
            Rule::CalmRequestSucceeds => calm && any_requests,
            Rule::LookupFindsSomeone => calm && lookups_ask && reports.table,
            // A reply can name somebody only if there is a third node.
            Rule::LookupFindsClosest => calm && lookups_ask && network.nodes > 2,
            Rule::Rejoins => joins && profile.rejoins_within.is_some(),
            Rule::RefreshesRecords => calm && updates && profile.refreshes_records,
        };
        claimed && network.checks.contains(self.check())
    }
}

//! Conditions on the requests and lookups that a script starts.

use seedbed_node::discovery::{Event, LookupId, Origin, RecordTags, Reply, RequestId, Ticket};
use seedbed_sim::{Condition, Happening, Interest, NodeId, Seen, View, Watch};

/// A request that a script has made. Its conditions hold from the moment that it ends, however late they are asked.
#[derive(Clone)]
pub struct PendingRequest(pub(super) Watch<Event, Reply>);

impl PendingRequest {
    /// A condition: the request has ended, in any way. It gives the reply.
    pub fn finished(&self) -> impl Condition<Event, Output = Reply> + use<> {
        self.0.clone()
    }

    /// A condition: the request has ended with a complete reply. It gives the records.
    pub fn ok(&self) -> impl Condition<Event, Output = RecordTags> + use<> {
        Success { request: self.0.clone(), failure: None }
    }
}

struct Success {
    request: Watch<Event, Reply>,
    failure: Option<Reply>,
}

impl Condition<Event> for Success {
    type Output = RecordTags;

    fn check(&mut self, seen: Option<&Seen<'_, Event>>, view: View<'_>) -> Option<RecordTags> {
        match self.request.check(seen, view)? {
            Reply::Complete(records) => return Some(records),
            failure => self.failure = Some(failure),
        }
        None
    }

    fn interests(&self) -> Vec<Interest> {
        self.request.interests()
    }

    fn describe(&self) -> String {
        format!("{} with a complete reply", self.request.describe())
    }

    fn nearest_miss(&self, view: View<'_>) -> String {
        self.failure
            .as_ref()
            .map_or_else(|| self.request.nearest_miss(view), |reply| format!("it ended as {reply:?}"))
    }
}

/// Follows a ticket to the id that a node gives it, which means nothing in the node's later boots.
pub(super) struct Ticketed<Id> {
    description: String,
    node: NodeId,
    ticket: Ticket,
    begun: Option<(u32, Id)>,
}

impl<Id> Ticketed<Id> {
    pub fn new(description: String, node: NodeId, ticket: Ticket) -> Self {
        Ticketed { description, node, ticket, begun: None }
    }

    fn event<'a>(&self, seen: Option<&Seen<'a, Event>>) -> Option<(u32, &'a Event)> {
        let &Seen { node, boot, what: Happening::Event(event), .. } = seen? else { return None };
        (node == self.node).then_some((boot, event))
    }

    fn progress(&self, view: View<'_>) -> String {
        match self.begun {
            None => "it never began".into(),
            Some((boot, _)) if view.should_be_up(self.node) && view.boots(self.node) == boot => {
                "it is still open".into()
            }
            Some(_) => "its node crashed".into(),
        }
    }
}

impl Condition<Event> for Ticketed<RequestId> {
    type Output = Reply;

    fn check(&mut self, seen: Option<&Seen<'_, Event>>, _: View<'_>) -> Option<Reply> {
        match self.event(seen)? {
            (boot, &Event::RequestStarted { request, origin, .. })
                if origin == Origin::Command(self.ticket) =>
            {
                self.begun = Some((boot, request));
                None
            }
            (boot, Event::RequestEnded { request, reply }) if self.begun == Some((boot, *request)) => {
                Some(reply.clone())
            }
            _ => None,
        }
    }

    fn interests(&self) -> Vec<Interest> {
        vec![Interest::EVENTS.at(self.node)]
    }

    fn describe(&self) -> String {
        self.description.clone()
    }

    fn nearest_miss(&self, view: View<'_>) -> String {
        self.progress(view)
    }
}

impl Condition<Event> for Ticketed<LookupId> {
    type Output = RecordTags;

    fn check(&mut self, seen: Option<&Seen<'_, Event>>, _: View<'_>) -> Option<RecordTags> {
        match self.event(seen)? {
            (boot, &Event::LookupStarted { lookup, ticket, .. }) if ticket == Some(self.ticket) => {
                self.begun = Some((boot, lookup));
                None
            }
            (boot, Event::LookupEnded { lookup, found }) if self.begun == Some((boot, *lookup)) => {
                Some(found.clone())
            }
            _ => None,
        }
    }

    fn interests(&self) -> Vec<Interest> {
        vec![Interest::EVENTS.at(self.node)]
    }

    fn describe(&self) -> String {
        self.description.clone()
    }

    fn nearest_miss(&self, view: View<'_>) -> String {
        self.progress(view)
    }
}

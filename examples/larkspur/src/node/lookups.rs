//! Drives each [`Lookup`]: seeds it from the table, makes its requests and reports its end.

use std::time::Duration;

use seedbed_node::discovery::{Event, LookupId, Origin, Query, Ticket};
use seedbed_node::secs;

use super::requests::{REQUEST_DEADLINE, Request};
use super::{Context, Larkspur};
use crate::id::Id;
use crate::known::Known;
use crate::lookup::{LOOKUP_SIZE, Lookup};

pub const LOOKUP_DEADLINE: Duration = secs(20);
/// The first lookup of a boot, with which the node joins the network.
const BOOTSTRAP: LookupId = LookupId(1);

impl Larkspur {
    pub(super) fn start_lookup(&mut self, cx: &mut Context, target: Id, ticket: Option<Ticket>) {
        self.lookups_started = self.lookups_started.wrapping_add(1);
        let id = LookupId(self.lookups_started);
        cx.emit(&Event::LookupStarted { lookup: id, ticket, target: target.tag() });
        let mut lookup = Lookup::new(id, target, cx.now() + (LOOKUP_DEADLINE - REQUEST_DEADLINE));
        // Silent entries are asked too: after a partition they are the only way back.
        self.table.closest(&target, LOOKUP_SIZE).for_each(|record| lookup.offer(record));
        if self.table.live().nth(LOOKUP_SIZE - 1).is_none() {
            self.entry_points(cx).iter().for_each(|record| lookup.offer(record));
        }
        self.lookups.push(lookup);
        self.advance(cx, self.lookups.len() - 1);
    }

    /// The position of the lookup that made `request`, if one did and still runs.
    pub(super) fn lookup_of(&self, request: &Request) -> Option<usize> {
        self.lookups.iter().position(|lookup| request.origin == Origin::Lookup(lookup.id))
    }

    /// Gives a lookup the records that `asked` answered with, or its failure to answer.
    pub(super) fn inform_lookup(&mut self, index: usize, asked: &Known, reply: Option<&[&Known]>) {
        let lookup = &mut self.lookups[index];
        lookup.settle(asked, reply.is_some());
        for record in reply.unwrap_or_default().iter().filter(|record| record.id != self.id) {
            lookup.offer(record);
        }
    }

    pub(super) fn advance(&mut self, cx: &mut Context, index: usize) {
        while let Some(record) = self.lookups[index].next_to_ask(cx.now()) {
            let lookup = &self.lookups[index];
            let query = Query::FindNodes(lookup.distances(&record.id));
            let addr = record.addr.expect("a lookup takes only records that give an address");
            self.start_request(cx, record, addr, query, Origin::Lookup(lookup.id));
        }
        if self.lookups[index].is_idle() {
            let lookup = self.lookups.remove(index);
            cx.emit(&Event::LookupEnded { lookup: lookup.id, found: lookup.found().collect() });
            if lookup.id == BOOTSTRAP {
                cx.emit(&Event::Bootstrapped);
                self.save_peers(cx);
            }
        }
    }
}

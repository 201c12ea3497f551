//! The names that the scenario defines for its nodes to look up.

use crate::world::{Meaning, NameServer};
use crate::{Launch, Sim};
use seedbed_format::NodeId;

impl<L: Launch> Sim<L> {
    /// Makes a name stand for a node's addresses, wherever it is when the name is looked up. A name can stand for several
    /// nodes. This starts the [name server](Self::name_server).
    pub fn add_name(&mut self, name: &str, node: NodeId) {
        note!(self, "add_name({name}, {node:?})");
        if node == self.next_node() && self.world.names.server.is_none() {
            self.reject(
                "the name server would get that node's id; call `sim.name_server()` before `sim.next_node()`",
            );
        }
        self.define(name, Meaning::Node(node));
    }

    /// Gives a name a further TXT record. This starts the [name server](Self::name_server).
    pub fn add_text(&mut self, name: &str, text: &str) {
        note!(self, "add_text({name})");
        self.define(name, Meaning::Text(text.into()));
    }

    /// Makes a name unknown again. A node's resolver may have cached an answer, for up to 60 s.
    pub fn remove_name(&mut self, name: &str) {
        note!(self, "remove_name({name})");
        self.act(|world| world.names.remove(name));
    }

    /// The node that answers every machine's DNS queries. The first call starts it, and it gets the next id.
    ///
    /// It can be paused, crashed, cut off or given slow links like any node, by the scenario or by a strategy. No strategy
    /// moves it, prompts it or puts it behind a NAT, and [`View::nodes`](crate::View::nodes) leaves it out.
    pub fn name_server(&mut self) -> NodeId {
        if let Some(server) = self.world.names.server {
            return server;
        }
        note!(self, "name_server()");
        let usual = self.world.routes.make_way_for_name_server();
        self.world.names.server = Some(self.next_node());
        let server = self.add_node("names".into(), false, Some(NameServer::program(())));
        self.world.routes.restore(usual);
        self.boot_now(server)
    }

    fn define(&mut self, name: &str, meaning: Meaning) {
        if self.world.names.server.is_none() && self.world.routes.has_chosen(self.next_node()) {
            self.reject("the name server would get the address that was set for the next node; call `sim.name_server()` first");
        }
        self.name_server();
        let mut is_valid = true;
        self.act(|world| is_valid = world.names.add(name, meaning));
        if !is_valid {
            self.reject(format!("`{name:.300}` is not a name that DNS allows"));
        }
    }
}

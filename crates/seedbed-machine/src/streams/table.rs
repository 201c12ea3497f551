//! One machine's connections, by id and by their ends.

use super::connection::{Connection, Phase};
use super::segment::{ConnectionId, Ends};
use rustc_hash::FxHashMap;

#[derive(Clone, Default)]
pub(super) struct Connections {
    /// Each with its serial number. They lie side by side, so that one can be prefetched by its id.
    slots: Vec<Option<(u32, Connection)>>,
    free: Vec<u32>,
    /// Those that have not been closed.
    by_ends: FxHashMap<Ends, ConnectionId>,
}

impl Connections {
    pub fn insert(&mut self, serial: u32, connection: Connection) -> ConnectionId {
        let slot = self.free.pop().unwrap_or_else(|| {
            self.slots.push(None);
            self.slots.len() as u32 - 1
        });
        let id = ConnectionId { serial, slot };
        self.by_ends.insert(connection.ends, id);
        self.slots[slot as usize] = Some((serial, Connection { hints: [Some(id), None], ..connection }));
        id
    }

    pub fn get(&self, id: ConnectionId) -> Option<&Connection> {
        let (serial, connection) = self.slots.get(id.slot as usize)?.as_ref()?;
        (*serial == id.serial).then_some(connection)
    }

    pub fn get_mut(&mut self, id: ConnectionId) -> Option<&mut Connection> {
        let (serial, connection) = self.slots.get_mut(id.slot as usize)?.as_mut()?;
        (*serial == id.serial).then_some(connection)
    }

    pub fn prefetch(&self, id: ConnectionId) {
        self.slots.get(id.slot as usize).inspect(|slot| crate::prefetch::prefetch(*slot));
    }

    /// The connection between these ends, unless that is closed. It is probably `hint`.
    pub fn between(&self, ends: Ends, hint: Option<ConnectionId>) -> Option<ConnectionId> {
        let is_it = |&id: &_| self.get(id).is_some_and(|it| it.ends == ends && it.phase != Phase::Closed);
        hint.filter(is_it).or_else(|| self.by_ends.get(&ends).copied())
    }

    /// Frees the ends of a connection that has just been closed.
    pub fn free_ends(&mut self, id: ConnectionId) {
        let ends = self[id].ends;
        self.by_ends.remove(&ends);
    }

    pub fn remove(&mut self, id: ConnectionId) {
        self.slots[id.slot as usize] = None;
        self.free.push(id.slot);
    }

    pub fn iter(&self) -> impl Iterator<Item = (ConnectionId, &Connection)> {
        let used = (0..).zip(&self.slots).filter_map(|(slot, entry)| Some((slot, entry.as_ref()?)));
        used.map(|(slot, (serial, connection))| (ConnectionId { serial: *serial, slot }, connection))
    }

    /// Oldest first.
    pub fn ids_where(&self, is_wanted: impl Fn(&Connection) -> bool) -> Vec<ConnectionId> {
        let mut ids = Vec::from_iter(self.iter().filter(|(_, it)| is_wanted(it)).map(|(id, _)| id));
        ids.sort_unstable();
        ids
    }
}

impl std::ops::Index<ConnectionId> for Connections {
    type Output = Connection;

    fn index(&self, id: ConnectionId) -> &Connection {
        self.get(id).expect("a connection is kept while a socket or a listener has it")
    }
}

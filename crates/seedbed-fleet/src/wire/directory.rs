//! What a process knows of its cluster that can change while it runs: addresses, and revoked keys.

use std::collections::{BTreeMap, BTreeSet};

use super::key_id::KeyId;
use super::membership::Membership;
use super::revocation::Revocation;
use super::role::{CoordinatorId, Role};

pub(super) struct Directory {
    /// Where this process calls each coordinator, in order of their ids.
    pub(super) addresses: Vec<String>,
    pub(super) revoked: BTreeSet<KeyId>,
    pub(super) revoked_coordinators: BTreeMap<KeyId, Revocation>,
    /// The coordinators that have said which of those they know.
    pub(super) greeted_by: BTreeSet<CoordinatorId>,
    /// The addresses in this process's own file, when it was last read.
    own_list: Vec<String>,
    /// The addresses that were left on a coordinator's word. It may only have changed its own route, to one that this
    /// process cannot use.
    earlier: BTreeSet<(CoordinatorId, String)>,
    /// The addresses that each coordinator last said that it uses.
    lists_heard: BTreeMap<CoordinatorId, Vec<String>>,
}

impl Directory {
    pub(super) fn new(membership: &Membership) -> Directory {
        Directory {
            addresses: membership.coordinators.clone(),
            revoked: membership.revoked.clone(),
            revoked_coordinators: by_key(membership.revoked_coordinators.clone()).collect(),
            greeted_by: BTreeSet::new(),
            own_list: membership.coordinators.clone(),
            earlier: BTreeSet::new(),
            lists_heard: BTreeMap::new(),
        }
    }

    /// Takes the edits that were made to this process's own file. A revoked key stays revoked.
    pub(super) fn reload(&mut self, membership: &Membership) {
        self.revoked.extend(&membership.revoked);
        self.revoked_coordinators.extend(by_key(membership.revoked_coordinators.clone()));
        let before = std::mem::replace(&mut self.own_list, membership.coordinators.clone());
        for ((address, old), new) in self.addresses.iter_mut().zip(before).zip(&self.own_list) {
            if old != *new {
                move_address(address, new);
            }
        }
    }

    /// Takes the addresses that coordinator `from` uses. When it changes one that this process used too, so does this
    /// process. Any other difference is left alone, because NAT or a proxy may be the reason for it.
    pub(super) fn hear(&mut self, from: CoordinatorId, list: Vec<String>) {
        let before = self.lists_heard.insert(from, list.clone()).unwrap_or_default();
        for (((id, address), old), new) in (1..).zip(&mut self.addresses).zip(before).zip(&list) {
            if *address == old && old != *new {
                move_address(address, new);
                self.earlier.insert((id, old));
            }
        }
    }

    /// Where else coordinator `id` may still be.
    pub(super) fn earlier_addresses(&self, id: CoordinatorId) -> Vec<String> {
        let others =
            self.earlier.iter().filter(|(of, it)| *of == id && *it != self.addresses[id as usize - 1]);
        others.map(|(_, address)| address.clone()).collect()
    }

    pub(super) fn refuses(&self, role: Role, key: KeyId) -> bool {
        match role {
            Role::Coordinator(_) => self.revoked_coordinators.contains_key(&key),
            Role::Worker | Role::Submitter => self.revoked.contains(&key),
        }
    }

    /// Returns whether any of the keys is new.
    pub(super) fn hear_revoked(&mut self, keys: &[KeyId]) -> bool {
        let before = self.revoked.len();
        self.revoked.extend(keys);
        self.revoked.len() > before
    }
}

pub(super) fn by_key(
    revocations: impl IntoIterator<Item = Revocation>,
) -> impl Iterator<Item = (KeyId, Revocation)> {
    revocations.into_iter().map(|it| (it.key, it))
}

fn move_address(address: &mut String, new: &str) {
    if address != new {
        tracing::info!("the coordinator at {address} has moved to {new}");
        new.clone_into(address);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn list(addresses: [&str; 3]) -> Vec<String> {
        addresses.map(String::from).to_vec()
    }

    #[test]
    fn a_move_is_followed_but_a_proxy_is_kept_and_a_stale_list_undoes_nothing() {
        let own_list = list(["a", "b", "proxy"]);
        let (revoked, revoked_coordinators, earlier, lists_heard) = Default::default();
        let mut directory = Directory {
            addresses: own_list.clone(),
            own_list,
            revoked,
            revoked_coordinators,
            greeted_by: BTreeSet::new(),
            earlier,
            lists_heard,
        };
        directory.hear(1, list(["a", "b", "c"]));
        directory.hear(3, list(["a", "b", "c"]));

        directory.hear(1, list(["a", "new b", "new c"]));
        directory.hear(3, list(["a", "b", "c"]));

        assert_eq!(directory.addresses, list(["a", "new b", "proxy"]));
        assert_eq!([1, 2].map(|id| directory.earlier_addresses(id)), [vec![], vec!["b"]]);
    }
}

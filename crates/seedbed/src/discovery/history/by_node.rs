//! Collections that are indexed by a node's number.

use seedbed_format::NodeId;

/// A value for each node, made when it is first needed.
pub(crate) struct NodeMap<T>(Vec<T>);

impl<T> Default for NodeMap<T> {
    fn default() -> Self {
        NodeMap(Vec::new())
    }
}

impl<T: Default> NodeMap<T> {
    pub fn values(&self) -> impl Iterator<Item = &T> {
        self.0.iter()
    }

    pub fn get(&self, node: NodeId) -> Option<&T> {
        self.0.get(node.index())
    }

    pub fn get_mut(&mut self, node: NodeId) -> &mut T {
        if node.index() >= self.0.len() {
            self.grow_to(node);
        }
        &mut self.0[node.index()]
    }

    #[cold]
    fn grow_to(&mut self, node: NodeId) {
        self.0.resize_with(node.index() + 1, T::default);
    }
}

/// A bit for each node.
#[derive(Default)]
pub(crate) struct NodeSet(Vec<u64>);

impl NodeSet {
    pub fn is_empty(&self) -> bool {
        self.0.iter().all(|&word| word == 0)
    }

    pub fn contains(&self, node: NodeId) -> bool {
        self.0.get(node.index() / 64).is_some_and(|word| word >> (node.0 % 64) & 1 == 1)
    }

    pub fn set(&mut self, node: NodeId, is_in: bool) {
        let (word, bit) = (node.index() / 64, node.0 % 64);
        if word >= self.0.len() {
            self.0.resize(word + 1, 0);
        }
        self.0[word] = self.0[word] & !(1 << bit) | u64::from(is_in) << bit;
    }
}

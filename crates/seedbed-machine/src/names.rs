//! The labels of DNS traffic, which a machine's resolver and the run's name server share.

seedbed_node::kinds! {
    /// The label of a query that a node's machine forwards to the name server.
    NameQuery,
    /// The label of that server's answers.
    NameAnswer,
}

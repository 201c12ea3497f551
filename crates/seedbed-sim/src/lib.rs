//! A seeded, single-threaded simulator of datagram networks.

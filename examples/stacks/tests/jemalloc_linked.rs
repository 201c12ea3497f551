//! A build that links jemalloc without making it its allocator, as a library's tests do if `main.rs` declares it.

#[path = "jemalloc/statistics.rs"]
mod statistics;

//! Threads, their stacks, and whole programs that are compared with Linux.

mod on_linux;
mod stacks;
mod startup;
mod threads;

use canaries::fixture;

//! TCP between nodes. The kernel's own tests compare its calls with Linux.

mod echo;
mod failover;
mod integrity;
mod paths;
mod planted;
mod puppet;
mod scripts;
mod turns;

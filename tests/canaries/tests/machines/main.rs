//! Boots, disks, pauses and tokio's runtimes.

mod calendar;
mod configs;
mod crashes;
mod full_disks;
mod machine;
mod pauses;
mod setup;
mod sleep;
mod slow_processors;
mod stores;
mod tokio_nodes;
mod uptime;

use canaries::fixture;

//! Real coordinators, sockets and disks, with workers that do exactly what each test tells them.

mod backups;
mod clients;
mod findings;
mod fixture;
mod leaders;
mod trust;
mod workers;

//! Heaps, pages and shared results.

mod heap;
mod memory;
mod outside;
mod pages;
mod proofs;
mod repeats;
mod sharing;

use canaries::fixture;

//! The reports, from made-up traces and verdicts. `web/test` drives the two pages in a browser.

mod agreement;
mod capture;
mod files;
mod fixture;
mod released;
mod story;
mod tally;

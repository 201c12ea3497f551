use std::net::SocketAddr;

use seedbed::prelude::*;
use serde::{Deserialize, Serialize};

#[derive(Serialize, Deserialize)]
struct Settings {
    written: bool,
    #[serde(skip)]
    skipped: bool,
}

/// Has a bug behind either setting.
struct Configured;

impl Node for Configured {
    type Config = Settings;
    type Command = ();
    type Event = ();

    fn boot(settings: &Settings, _: &mut Context<()>) -> Self {
        assert!(!settings.written && !settings.skipped, "the new mode is broken");
        Self
    }

    fn on_datagram(&mut self, _: &mut Context<()>, _: SocketAddr, _: &[u8]) {}
}

#[seedbed::scenario(params(written = false, skipped = false))]
fn new_mode(sim: &mut Sim<Configured>) -> Outcome {
    let settings = Settings { written: sim.param("written")?, skipped: sim.param("skipped")? };
    sim.start("ada", settings);
    sim.run_for(secs(1))
}

//! A node of the full kit that only stores what it is told, and ends each lookup as its configuration says.

use seedbed::discovery::*;
use seedbed::prelude::*;
use serde::{Deserialize, Serialize};
use std::net::SocketAddr;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Config {
    identity: Identity,
    has_defences: bool,
    /// Whether a lookup that misses hangs, and pings a peer. Otherwise it returns that peer at once.
    hangs: bool,
    /// Of every ten lookups, so many miss.
    misses: u32,
}

impl DiscoveryConfig for Config {
    fn profile(&self) -> Profile {
        Profile {
            lookup_size: 1,
            lookup_recall: 90,
            request_deadline: secs(1),
            lookup_deadline: secs(4),
            upkeep: Upkeep { looks_up_within: Some(secs(45)), ..Upkeep::NONE },
            defences: Defences { filters_lookups: self.has_defences, ..Defences::NONE },
            reports: Reports { table: true, ..Reports::NONE },
            ..Profile::DEFAULT
        }
    }

    fn first_record(identity: &Identity, addr: SocketAddr) -> Record {
        let bytes = identity.secret.to_vec();
        Record { id: PeerId(identity.secret), seq: 1, addr, content: Digest::of(&bytes), bytes }
    }
}

struct Seeker {
    config: Config,
    peers: Vec<Record>,
    lookups: u32,
}

impl Node for Seeker {
    type Config = Config;
    type Command = Command;
    type Event = Event;

    fn boot(config: &Config, cx: &mut Context<Event>) -> Self {
        let record = Config::first_record(&config.identity, cx.address());
        cx.emit(&Event::Published(record));
        Self { config: config.clone(), peers: Vec::new(), lookups: 0 }
    }

    fn on_command(&mut self, cx: &mut Context<Event>, command: Command) {
        match command {
            Command::Learn(records) => {
                for Record { id, seq, content, .. } in &records {
                    cx.emit(&Event::Stored { peer: id.tag(), seq: *seq, content: *content });
                }
                self.peers = records;
            }
            Command::Lookup { ticket, target } => {
                self.lookups += 1;
                let (lookup, target) = (LookupId(self.lookups), target.tag());
                cx.emit(&Event::LookupStarted { lookup, ticket: Some(ticket), target });
                match (self.lookups % 10 < self.config.misses, self.config.hangs) {
                    (false, _) => self.end(cx, Some(RecordTag::new(target, 1))),
                    (true, false) => self.end(cx, Some(self.peers[0].tag())),
                    (true, true) => self.on_timer(cx, 0),
                }
            }
            _ => {}
        }
    }

    fn on_timer(&mut self, cx: &mut Context<Event>, pings: u64) {
        if pings == 4 {
            return self.end(cx, None);
        }
        cx.send(self.peers[0].addr, b"ping", kind::Opener);
        cx.set_timer(millis(900), pings + 1);
    }

    fn on_datagram(&mut self, _: &mut Context<Event>, _: SocketAddr, _: &[u8]) {}
}

impl Seeker {
    fn end(&self, cx: &mut Context<Event>, found: Option<RecordTag>) {
        cx.emit(&Event::LookupEnded { lookup: LookupId(self.lookups), found: found.into_iter().collect() });
    }
}

/// Ada holds Dee and Cal, and looks for Bob, whom Cal holds. No fault occurs. The lookups begin after `delay`.
#[seedbed::scenario(params(has_defences = false, hangs = false, misses = 0, delay = "5s"))]
fn recall(sim: &mut Sim<Seeker>) -> Outcome {
    let (has_defences, hangs, misses) =
        (sim.param("has_defences")?, sim.param("hangs")?, sim.param("misses")?);
    let delay = sim.duration_param("delay")?;
    let mut kit = Kit::with_checks(sim, "lookup-recall".parse().unwrap());
    kit.faults_end_at(VirtualTime::ZERO);
    // Only Ada has defences, and they bar nobody.
    let [ada, bob, cal, dee] = ["ada", "bob", "cal", "dee"].map(|name| {
        kit.start(name, |identity, _| Config {
            identity,
            has_defences: has_defences && name == "ada",
            hangs,
            misses,
        })
    });
    let [bob_record, cal_record, dee_record] = [bob, cal, dee].map(|node| kit.record(node));
    kit.command(ada, Command::Learn(vec![dee_record, cal_record]));
    kit.command(cal, Command::Learn(vec![bob_record.clone()]));
    kit.run_for(delay)?;
    for _ in 0..if hangs { 1300 } else { 128 } {
        let lookup = kit.look_up(ada, bob_record.id);
        kit.wait(lookup).within(secs(5))?;
    }
    Ok(())
}

//! Each hazard catches a bug that the ten ordinary faults cannot, and the node without that bug survives it.

use seedbed::prelude::*;
use seedbed::{Impairment, Nat, NatKind};
use serde::{Deserialize, Serialize};
use std::net::SocketAddr;
use std::time::{Duration, SystemTime};

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
enum Bug {
    None,
    NoLengthCheck,
    TrustsTheSource,
    IgnoresTheAddressee,
    TimesByTheCalendar,
    AssumesEthernet,
    AnswersTheAdvertisedAddress,
    KeepsTheFirstAddress,
    IgnoresTheAuthor,
    ComparesAddressForms,
    CannotReadOldState,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Config {
    name: u8,
    /// The node that it polls, and that node's address.
    server: Option<(u8, SocketAddr)>,
    version: u8,
    bug: Bug,
}

#[derive(Serialize, Deserialize)]
struct Packet {
    author: u8,
    addressee: u8,
    is_answer: bool,
    is_repeat: bool,
    advertised: SocketAddr,
    padding: Vec<u8>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
enum Event {
    /// It has heard this many polls in a row from a client that had no answer to the one before.
    Repeated(u32),
    /// It acted on a packet that it should have refused, or misjudged the time.
    Wrong,
}

const PERIOD: Duration = millis(250);

/// Answers polls, and polls one server if it has one.
struct Poller {
    config: Config,
    awaits_answer: bool,
    repeats: u32,
    last_poll: SystemTime,
    first_source: Option<SocketAddr>,
}

impl Poller {
    fn send(&self, cx: &mut Context<Event>, to: SocketAddr, addressee: u8, is_answer: bool) {
        let padding = vec![0; if is_answer && self.config.bug == Bug::AssumesEthernet { 1400 } else { 0 }];
        let packet = Packet {
            author: self.config.name,
            addressee,
            is_answer,
            is_repeat: self.awaits_answer,
            advertised: cx.address(),
            padding,
        };
        let body = postcard::to_stdvec(&packet).unwrap();
        cx.send(to, &[&[checksum(&body)], &body[..]].concat(), Label::NONE);
    }
}

fn checksum(body: &[u8]) -> u8 {
    body.iter().fold(body.len() as u8, |sum, byte| sum ^ byte)
}

impl Node for Poller {
    type Config = Config;
    type Command = ();
    type Event = Event;

    fn boot(config: &Config, cx: &mut Context<Event>) -> Self {
        if config.bug == Bug::CannotReadOldState {
            assert!(cx.read("state").is_none_or(|state| state == [config.version]), "unknown format");
        }
        cx.write("state", &[config.version]);
        cx.sync(0);
        cx.set_timer(PERIOD, 0);
        Self {
            config: config.clone(),
            awaits_answer: false,
            repeats: 0,
            last_poll: SystemTime::now(),
            first_source: None,
        }
    }

    fn on_timer(&mut self, cx: &mut Context<Event>, _: u64) {
        let last_poll = std::mem::replace(&mut self.last_poll, SystemTime::now());
        if self.config.bug == Bug::TimesByTheCalendar && last_poll.elapsed().is_err() {
            cx.emit(&Event::Wrong);
        }
        if let Some((name, address)) = self.config.server {
            self.send(cx, address, name, false);
            self.awaits_answer = true;
        }
        cx.set_timer(PERIOD, 0);
    }

    fn on_datagram(&mut self, cx: &mut Context<Event>, from: SocketAddr, payload: &[u8]) {
        let Config { name, server, bug, .. } = self.config;
        if payload.is_empty() && bug != Bug::NoLengthCheck || payload[0] != checksum(&payload[1..]) {
            return;
        }
        let Ok(packet) = postcard::from_bytes::<Packet>(&payload[1..]) else { return };
        if packet.addressee != name && bug == Bug::IgnoresTheAddressee {
            return cx.emit(&Event::Wrong);
        }
        if !packet.is_answer {
            self.repeats = if packet.is_repeat && packet.addressee == name { self.repeats + 1 } else { 0 };
            cx.emit(&Event::Repeated(self.repeats));
            let to = match bug {
                Bug::AnswersTheAdvertisedAddress => packet.advertised,
                Bug::KeepsTheFirstAddress => *self.first_source.get_or_insert(from),
                _ => from,
            };
            return self.send(cx, to, packet.author, true);
        }
        let Some((server, address)) = server.filter(|_| packet.addressee == name) else { return };
        let source = if bug == Bug::ComparesAddressForms { from.ip() } else { from.ip().to_canonical() };
        match (source == address.ip(), packet.author == server) {
            (true, true) => self.awaits_answer = false,
            (false, true) if bug == Bug::TrustsTheSource => cx.emit(&Event::Wrong),
            (true, false) if bug == Bug::IgnoresTheAuthor => cx.emit(&Event::Wrong),
            _ => {}
        }
    }
}

/// Twenty seconds with every ordinary fault but `move`, and then a minute with only the hazard.
fn poll(sim: &mut Sim<Poller>, hazard: Faults, bug: Bug) -> Outcome {
    let config = |name, server, version| Config { name, server, version, bug };
    let server = sim.start("server", config(0, None, 1));
    let client = sim.start("client", config(1, Some((0, sim.view().address(server))), 1));
    sim.start("bystander", config(2, None, 1));
    sim.offer_upgrade(server, config(0, None, 2));
    if bug == Bug::KeepsTheFirstAddress || hazard == Faults::REBIND {
        sim.impair(client, Impairment::Nat(Nat { kind: NatKind::FullCone, timeout: secs(30) }));
    }
    sim.never("it acts wrongly", event!(Event::Wrong)).over(secs(0)..secs(80));
    sim.never("its answers are lost", event!(Event::Repeated(count) if *count > 40)).over(secs(35)..secs(80));
    sim.allow((Faults::all() - Faults::MOVE) | hazard);
    sim.run_for(secs(20))?;
    sim.allow(hazard);
    sim.run_for(secs(60))
}

/// Makes a test in which each hazard catches its bug, and lists them all.
macro_rules! planted {
    ($($test:ident: $hazard:ident, $bug:ident => $check:literal;)*) => {
        const PLANTED: &[(Faults, Bug)] = &[$((Faults::$hazard, Bug::$bug)),*];
        $(
            #[seedbed::test(seeds = 200, fails = $check)]
            fn $test(sim: &mut Sim<Poller>) -> Outcome {
                poll(sim, Faults::$hazard, Bug::$bug)
            }
        )*
    };
}

planted! {
    damage_finds_a_missing_length_check: DAMAGE, NoLengthCheck => "no-panic";
    spoof_finds_an_unchecked_source: SPOOF, TrustsTheSource => "it acts wrongly";
    misdeliver_finds_an_unchecked_addressee: MISDELIVER, IgnoresTheAddressee => "it acts wrongly";
    skew_finds_timing_by_the_calendar: SKEW, TimesByTheCalendar => "it acts wrongly";
    mtu_finds_large_answers: MTU, AssumesEthernet => "its answers are lost";
    nat_finds_answers_to_a_private_address: NAT, AnswersTheAdvertisedAddress => "its answers are lost";
    rebind_finds_a_remembered_address: REBIND, KeepsTheFirstAddress => "its answers are lost";
    swap_addresses_finds_an_unchecked_author: SWAP_ADDRESSES, IgnoresTheAuthor => "it acts wrongly";
    map_address_finds_a_comparison_of_forms: MAP_ADDRESS, ComparesAddressForms => "its answers are lost";
    upgrade_finds_an_unreadable_format: UPGRADE, CannotReadOldState => "no-panic";
}

#[seedbed::test(seeds = 100)]
fn the_ordinary_faults_find_none_of_them(sim: &mut Sim<Poller>) -> Outcome {
    poll(sim, Faults::empty(), PLANTED[sim.seed() as usize % PLANTED.len()].1)
}

#[seedbed::test(seeds = 100)]
fn the_correct_node_survives_each_hazard(sim: &mut Sim<Poller>) -> Outcome {
    poll(sim, PLANTED[sim.seed() as usize % PLANTED.len()].0, Bug::None)
}

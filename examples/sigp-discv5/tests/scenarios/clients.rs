//! What the ready adapter makes of a client's settings, record and bootnodes.

use std::net::Ipv6Addr;

use discv5::{Config, ConfigBuilder, Enr, ListenConfig};
use seedbed::discovery::{
    Check, CheckSet, Command, DiscoveryConfig, Event, Kit, Quota, RateLimits, Record, identity_of,
};
use seedbed::prelude::*;
use seedbed::{Impairment, Nat, NatKind};
use seedbed_sigp::{Client, Setup, Sigp, WithoutAddress};
use sigp_discv5::{Current, PLAIN, Plain};

use crate::lighthouse::Lighthouse;
use crate::reth::Reth;

fn decode(record: &Record) -> Enr {
    alloy_rlp::decode_exact(&record.bytes).unwrap()
}

#[seedbed::test(seeds = 1)]
fn the_profile_follows_from_the_settings(sim: &mut Sim<Sigp<Lighthouse>>) -> Outcome {
    let setup = Setup::for_run(sim, 1, Lighthouse)(identity_of(sim, NodeId(0)), Vec::new());
    let (profile, admits) = (setup.profile(), setup.table_filter());
    let [total, per_ip, per_peer] = [10, 9, 8].map(|datagrams| Some(Quota { datagrams, every: secs(1) }));
    let limits = RateLimits { total, per_ip, per_peer, ids_per_ip: Some(10) };
    let at = |ip: [u8; 4]| Setup::<Lighthouse>::first_record(&setup.identity, (ip, 9000).into());

    sim.check_eq("the timeout", profile.reply_timeout, secs(2))?;
    sim.check_eq("the rate limits", profile.defences.rate_limits, limits)?;
    sim.check_eq("the incoming peers", profile.defences.incoming_per_bucket, Some(8))?;
    sim.check_eq("the filter", (admits(&at([44, 0, 0, 1])), admits(&at([10, 0, 0, 1]))), (true, false))
}

#[seedbed::test(seeds = 2)]
fn a_dual_stack_node_calls_each_peer_in_a_family_that_it_has(sim: &mut Sim<Sigp<Lighthouse>>) -> Outcome {
    sim.set_place(Place::Internet);
    let node = Setup::for_run(sim, 4, Lighthouse);
    let mut sim = Kit::with_checks(sim, CheckSet::only(Check::RecordMonotonic));
    let ada = sim.start("ada", &node);
    for families in [Families::V4, Families::V6, Families::Both] {
        sim.set_families(families);
        let peer = sim.start(&format!("{families:?}"), &node);
        sim.run_for(secs(1))?;
        let is_v4 = families == Families::V4;
        let called = sim.watch(event!(Event::RequestStarted { to, .. } if to.is_ipv4() == is_v4).on(ada));
        let ping = sim.ping(ada, peer);
        sim.wait(ping.ok().and(called)).within(secs(1))?;
    }
    Ok(())
}

#[seedbed::test(seeds = 2)]
fn a_node_joins_through_a_multiaddr(sim: &mut Sim<Sigp<Reth>>) -> Outcome {
    let node = Setup::for_run(sim, 2, Reth);
    let mut sim = Kit::new(sim);
    let boot = sim.start("boot", &node);
    let first = sim.record(boot);
    sim.command(boot, Command::UpdateRecord(b"new".to_vec()));
    sim.run_for(secs(1))?;

    let ada = sim.start("ada", |identity, _| node(identity, vec![first]));

    let stored = sim.wait(event!(Event::Stored { .. }).on(ada)).within(secs(1))?;
    sim.check("the record comes from the bootnode", matches!(stored.event, Event::Stored { seq: 2, .. }))
}

#[seedbed::test(seeds = 2)]
fn votes_add_an_address_to_a_full_record_and_keep_its_fields(sim: &mut Sim<Sigp<Reth>>) -> Outcome {
    sim.set_place(Place::Internet);
    let (told, untold) = (Setup::for_run(sim, 11, Reth), Setup::for_run(sim, 11, WithoutAddress(Reth)));
    let room = untold(identity_of(sim, NodeId(0)), Vec::new()).profile().payload_limit;
    let mut sim = Kit::with_checks(sim, CheckSet::only(Check::RecordMonotonic));
    let ada = sim.start_as::<Sigp<WithoutAddress<Reth>>>("ada", untold);
    let peers = Vec::from_iter((0..10).map(|number| sim.start(&format!("p{number}"), &told)));
    sim.command(ada, Command::UpdateRecord(vec![1; room]));
    sim.run_for(secs(1))?;
    let before = decode(&sim.record(ada));
    sim.check_eq("it boots with no address", before.ip4(), None)?;

    peers.iter().for_each(|&peer| _ = sim.ping(ada, peer));

    let own = sim.view().address(ada);
    sim.wait(event!(Event::Published(record) if record.addr == own).on(ada)).within(secs(1))?;
    sim.command(ada, Command::UpdateRecord(vec![2; room]));
    sim.wait(event!(Event::Published(_)).on(ada)).within(secs(1))?;
    let after = decode(&sim.record(ada));
    sim.check_eq(
        "an update keeps both",
        (after.udp4_socket().map(Into::into), after.tcp4()),
        (Some(own), Some(30303)),
    )
}

/// Listens on IPv6 alone, and keeps no peer that it has not dialled.
#[derive(Clone, PartialEq, serde::Serialize, serde::Deserialize)]
struct Aloof;

impl Client for Aloof {
    type Release = Current;

    fn config() -> Config {
        let listen = ListenConfig::Ipv6 { ip: Ipv6Addr::UNSPECIFIED, port: 9000 };
        ConfigBuilder::new(listen).incoming_bucket_limit(0).build()
    }
}

#[seedbed::test(seeds = 2)]
fn a_client_of_ipv6_alone_owes_nothing_to_a_peer_of_ipv4(sim: &mut Sim<Sigp<Aloof>>) -> Outcome {
    let node = Setup::for_run(sim, 2, Aloof);
    let mut sim = Kit::new(sim);
    let ada = sim.start("ada", &node);
    sim.set_families(Families::V4);
    let bob = sim.start("bob", &node);
    sim.run_for(secs(1))?;

    let record = sim.record(bob);
    sim.command(ada, Command::Learn(vec![record]));
    sim.ping(ada, bob);

    sim.run_for(secs(5))
}

/// The crate counts a peer that it was given as incoming, and so evicts this bootnode when their session begins.
#[seedbed::test(seeds = 2)]
fn a_table_that_a_limit_empties_gets_its_bootnodes_again(sim: &mut Sim<Sigp<Aloof>>) -> Outcome {
    let node = Setup::for_run(sim, 2, Aloof);
    let mut sim = Kit::new(sim);
    sim.start_many(2, node);
    let (boot, ada) = (NodeId(0), NodeId(1));
    sim.wait(event!(Event::Stored { .. }).on(ada)).within(secs(1))?;

    let stored_again = sim.watch(event!(Event::Stored { .. }).on(ada));

    sim.wait(event!(Event::Evicted { .. }).on(ada).and(stored_again)).within(secs(15))?;
    // It is no more a peer that ada has dialled than it was at first, so the next session may evict it again.
    sim.run_for(secs(10))?;
    sim.crash(boot);
    sim.restart(boot);
    sim.run_for(secs(10))?;
    sim.ping(ada, boot);
    sim.wait(event!(Event::Evicted { .. }).on(ada)).within(secs(15))?;
    sim.run_for(secs(5))
}

#[seedbed::test(seeds = 2)]
fn a_request_may_fail_if_its_nat_goes_before_the_reply_comes(sim: &mut Sim<Sigp<Plain>>) -> Outcome {
    let node = Setup::for_run(sim, 2, PLAIN);
    let mut sim = Kit::new(sim);
    let [ada, bob] = ["ada", "bob"].map(|name| sim.start(name, &node));
    sim.impair(ada, Impairment::Nat(Nat { kind: NatKind::FullCone, timeout: secs(60) }));
    sim.run_for(secs(1))?;
    sim.ping(ada, bob);
    sim.run_for(secs(10))?;

    let ping = sim.ping(ada, bob);
    sim.wait(event!(Event::Answered { .. }).on(bob)).within(secs(1))?;
    sim.restore(ada);

    sim.wait(ping.finished()).within(secs(5))?;
    sim.run_for(secs(15))
}

#[seedbed::test(seeds = 2)]
fn a_lookup_need_not_ask_a_peer_at_the_nodes_own_address(sim: &mut Sim<Sigp<Plain>>) -> Outcome {
    let node = Setup::for_run(sim, 2, PLAIN);
    let mut sim = Kit::new(sim);
    sim.faults_end_at(VirtualTime::ZERO + secs(2));
    let boot = sim.start("boot", &node);
    let record = sim.record(boot);
    let ada = sim.start("ada", |identity, _| node(identity, vec![record]));
    sim.run_for(secs(1))?;

    sim.swap_addresses(ada, boot);
    sim.restart(boot);
    sim.restart(ada);

    sim.wait(event!(Event::Bootstrapped).on(ada)).within(secs(5))?;
    Ok(())
}

#[derive(Clone, PartialEq, serde::Serialize, serde::Deserialize)]
struct Endless;

impl Client for Endless {
    type Release = Current;

    fn config() -> Config {
        let mut config = Plain::config();
        let never = std::time::Duration::MAX;
        (config.query_timeout, config.session_timeout, config.ban_duration) = (never, never, None);
        config
    }
}

#[seedbed::test(seeds = 1)]
fn lookups_may_have_no_timeout(sim: &mut Sim<Sigp<Endless>>) -> Outcome {
    let node = Setup::for_run(sim, 2, Endless);
    let mut sim = Kit::new(sim);
    let (ada, bob) = (sim.start("ada", &node), sim.start("bob", &node));
    let ping = sim.ping(ada, bob);
    sim.wait(ping.ok()).within(secs(2))?;
    let target = sim.record(bob).id;
    let lookup = sim.look_up(ada, target);
    sim.wait(lookup).within(secs(5)).map(drop)
}

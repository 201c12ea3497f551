//! Looking names up at the scenario's name server.

use std::net::{IpAddr, ToSocketAddrs};
use std::time::Duration;

use seedbed::prelude::*;
use seedbed::{Blocking, BlockingNode, Link, NameAnswer, Setup};

use crate::fixture::{run, runner};

/// Looks up each name that it is given.
struct Asker;

type Answer = Result<Vec<IpAddr>, String>;
type Askers = Sim<Blocking<Asker>>;

impl BlockingNode for Asker {
    type Config = ();
    type Command = String;
    type Event = Answer;

    fn main((): (), link: Link<Blocking<Self>>) {
        loop {
            let found = (link.blocking_command(), 0).to_socket_addrs();
            link.emit(&found.map(|all| all.map(|it| it.ip()).collect()).map_err(|error| error.to_string()));
        }
    }
}

/// What the node finds, and how long that takes.
fn look_up(sim: &mut Askers, node: NodeId, name: &str) -> Outcome<(Answer, Duration)> {
    let start = sim.now();
    sim.command(node, name.into());
    let seen = sim.wait(event!(_).on(node)).within(secs(60))?;
    Ok((seen.event, seen.time - start))
}

fn both(sim: &Askers, node: NodeId) -> Answer {
    Ok(vec![sim.view().address_v6(node).ip(), sim.view().address(node).ip()])
}

fn says(answer: &Answer, words: &str) -> bool {
    answer.as_ref().is_err_and(|error| error.contains(words))
}

#[seedbed::test(seeds = 2)]
fn a_name_follows_its_node_until_it_is_removed(sim: &mut Askers) -> Outcome {
    let [ada, seed] = ["ada", "seed"].map(|name| sim.start(name, ()));
    let (answer, time) = look_up(sim, ada, "seed.example")?;
    assert!(says(&answer, "not known") && time.is_zero());
    sim.add_name("Seed.example.", seed);
    assert_eq!(Vec::from_iter(sim.view().nodes()), [ada, seed]);
    assert_eq!(look_up(sim, ada, "seed.EXAMPLE")?.0, both(sim, seed));
    sim.relocate(seed);
    assert_eq!(look_up(sim, ada, "seed.example")?.0, both(sim, seed));
    sim.remove_name("seed.example");
    assert!(says(&look_up(sim, ada, "seed.example")?.0, "not known"));
    sim.add_text("seed.example", "only text");
    assert!(says(&look_up(sim, ada, "seed.example")?.0, "No address"));
    Ok(())
}

#[seedbed::test(seeds = 2)]
fn a_node_of_one_family_in_a_home_gets_its_own_family_first(sim: &mut Askers) -> Outcome {
    let seed = sim.start("seed", ());
    sim.set_place(Place::Home(0));
    for families in [Families::V6, Families::V4] {
        sim.set_families(families);
        let ada = sim.start(&format!("{families:?}"), ());
        sim.add_name("seed.example", seed);
        let found = look_up(sim, ada, "seed.example")?.0.unwrap();
        assert_eq!((found.len(), found[0].is_ipv6()), (2, families == Families::V6));
    }
    Ok(())
}

#[seedbed::test(seeds = 2)]
fn a_lookup_tries_twice_for_five_seconds(sim: &mut Askers) -> Outcome {
    let (ada, server) = (sim.start("ada", ()), sim.name_server());
    sim.add_name("ada.example", ada);
    let _gate = sim.hold(packet!(NameAnswer).first(2));
    let (answer, time) = look_up(sim, ada, "ada.example")?;
    assert_eq!((answer, time.as_secs()), (both(sim, ada), 5));
    sim.crash(server);
    let (answer, time) = look_up(sim, ada, "ada.example")?;
    assert!(says(&answer, "Temporary failure") && time.as_secs() == 10, "{answer:?} after {time:?}");
    sim.restart(server);
    assert_eq!(look_up(sim, ada, "ada.example")?.0, both(sim, ada));
    Ok(())
}

#[seedbed::test(seeds = 2)]
fn a_node_can_have_its_own_servers_and_domains(sim: &mut Askers) -> Outcome {
    let server = sim.name_server();
    let ip = sim.view().address_v6(server).ip();
    let file = format!("nameserver 192.0.2.1\r\nnameserver {ip}\r\nsearch example\r\noptions timeout:1\r\n");
    let ada = sim.start_with("ada", (), Setup::new().file("/etc/resolv.conf", file));
    sim.add_name("seed.example", ada);
    let (answer, time) = look_up(sim, ada, "seed")?;
    sim.check_eq("the second server answers", (answer, time.as_secs()), (both(sim, ada), 1))
}

#[seedbed::scenario(faults = [drop], params(name = "seed.example", nodes = 1))]
fn trusts_its_resolver(sim: &mut Askers) -> Outcome {
    let (name, ada) = (sim.param::<String>("name")?, sim.start("ada", ()));
    (0..sim.param("nodes")?).for_each(|node| sim.add_name(&name, NodeId(node)));
    for _ in 0..200 {
        let time = look_up(sim, ada, "seed.example")?.1;
        sim.check("a lookup is quick", time < secs(1))?;
    }
    Ok(())
}

#[test]
fn a_lost_query_is_a_decision_that_shrinks() {
    let mut runner = runner();
    let mut runs = (0..20)
        .map(|seed| runner.run(&seedbed_format::Run { seed, ..run("trusts_its_resolver", &[]) }).unwrap());
    let failed = runs.find(|run| run.verdict.failure().is_some()).unwrap();
    assert_eq!(failed.verdict.failure().unwrap().check, "a lookup is quick");
    let shrunk = &failed.trace.artifact().unwrap().shrunk;
    assert_eq!((shrunk.schedule.decisions(), shrunk.participants[1].name.as_str()), (1, "names"));
}

#[test]
fn a_name_that_dns_cannot_carry_is_rejected() {
    for (setting, words) in
        [(("name", "two..dots"), "not a name that DNS allows"), (("nodes", "40"), "exceeds the 512 bytes")]
    {
        let error = runner().run(&run("trusts_its_resolver", &[setting])).err().unwrap().to_string();
        assert!(error.contains(words), "{error}");
    }
}

#[seedbed::test(seeds = 2)]
fn a_lost_query_is_asked_again(sim: &mut Askers) -> Outcome {
    let ada = sim.start("ada", ());
    sim.add_name("ada.example", ada);
    let _gate = sim.drop(packet!(seedbed::NameQuery).first(1));
    let (answer, time) = look_up(sim, ada, "ada.example")?;
    sim.check_eq("it has both families", (answer, time.as_secs()), (both(sim, ada), 5))
}

#[seedbed::test(seeds = 1)]
fn a_hosts_file_gives_a_nodes_own_family_first(sim: &mut Askers) -> Outcome {
    sim.set_families(Families::V6);
    let ada = sim.start_with("ada", (), Setup::new().file("/etc/hosts", "192.0.2.1 seed\n2001:db8::1 seed"));
    let found = look_up(sim, ada, "seed")?.0.unwrap();
    sim.check("IPv6 comes first", found[0].is_ipv6())?;
    sim.add_name("ada.example", ada);
    let answer = look_up(sim, ada, "ada..example")?.0;
    sim.check("an empty label makes no name", says(&answer, "not known"))
}

/// Looks a name up with `gethostbyname`, and reports what `getnameinfo` calls its address.
struct OldAsker;

impl BlockingNode for OldAsker {
    type Config = ();
    type Command = ();
    type Event = String;

    fn main((): (), link: Link<Blocking<Self>>) {
        unsafe extern "C" {
            fn gethostbyname(name: *const libc::c_char) -> *const libc::hostent;
        }
        loop {
            link.blocking_command();
            // SAFETY: an entry has at least one address, and the lengths are those of the buffers.
            unsafe {
                let entry = gethostbyname(c"seed.example".as_ptr()).as_ref().unwrap();
                let ip = *(*entry.h_addr_list).cast::<[u8; 4]>();
                let address = socket2::SockAddr::from(std::net::SocketAddr::from((ip, 0)));
                let (mut name, none) = ([0; 64], std::ptr::null_mut());
                libc::getnameinfo(address.as_ptr().cast(), address.len(), name.as_mut_ptr(), 64, none, 0, 0);
                link.emit(&std::ffi::CStr::from_ptr(name.as_ptr()).to_string_lossy().into());
            }
        }
    }
}

#[seedbed::test(seeds = 2)]
fn two_nodes_can_be_in_gethostbyname_at_once(sim: &mut Sim<Blocking<OldAsker>>) -> Outcome {
    let ada = sim.start("ada", ());
    let bob = sim.start_with("bob", (), Setup::new().file("/etc/hosts", "10.0.0.1 first"));
    sim.add_name("seed.example", ada);
    for (node, expected) in [(bob, "first"), (ada, "node-0")] {
        [ada, bob].into_iter().for_each(|node| sim.command(node, ()));
        let name = sim.wait(event!(_).on(node)).within(secs(1))?.event;
        sim.check_eq("it has its own files", name, expected)?;
    }
    Ok(())
}

#[seedbed::test(seeds = 1)]
fn the_name_server_is_no_runaway(sim: &mut Askers) -> Outcome {
    sim.set_bounds(seedbed::Bounds { datagrams_per_second: 5, ..seedbed::Bounds::DEFAULT });
    let nodes = ["ada", "bob", "cy"].map(|name| sim.start(name, ()));
    sim.add_name("seed.example", nodes[0]);
    for node in nodes {
        assert_eq!(look_up(sim, node, "seed.example")?.0, both(sim, nodes[0]));
    }
    Ok(())
}

/// Asks for the text of `example`, offers 1,232 bytes, and reports the length of each answer.
struct TextAsker;

impl BlockingNode for TextAsker {
    type Config = ();
    type Command = ();
    type Event = usize;

    fn main((): (), link: Link<Blocking<Self>>) {
        const QUERY: &[u8] =
            b"\0\0\x01\0\0\x01\0\0\0\0\0\x01\x07example\0\0\x10\0\x01\0\0\x29\x04\xd0\0\0\0\0\0\0";
        let socket = std::net::UdpSocket::bind("0.0.0.0:0").unwrap();
        socket.set_read_timeout(Some(millis(200))).unwrap();
        loop {
            socket.send_to(QUERY, "127.0.0.1:53").unwrap();
            link.emit(&socket.recv(&mut [0; 1232]).unwrap_or(0));
            std::thread::sleep(millis(100));
        }
    }
}

#[seedbed::test(seeds = 50, faults = [damage])]
fn a_damaged_query_does_not_reject_the_scenario(sim: &mut Sim<Blocking<TextAsker>>) -> Outcome {
    (0..4).for_each(|digit| sim.add_text("example", &digit.to_string().repeat(200)));
    sim.start("ada", ());
    sim.run_for(secs(120))?;
    sim.calm();
    sim.wait(event!(800..)).within(secs(5)).map(drop)
}

/// Reports the first type of socket and port that each service has.
struct ServiceAsker;

impl BlockingNode for ServiceAsker {
    type Config = ();
    type Command = std::ffi::CString;
    type Event = Option<(i32, u16)>;

    fn main((): (), link: Link<Blocking<Self>>) {
        loop {
            let (service, mut list) = (link.blocking_command(), std::ptr::null_mut());
            // SAFETY: both are C strings, and an entry for that host has an address of IPv4.
            link.emit(&unsafe {
                libc::getaddrinfo(c"127.0.0.1".as_ptr(), service.as_ptr(), std::ptr::null(), &mut list);
                list.as_ref().map(|it| {
                    (it.ai_socktype, u16::from_be((*it.ai_addr.cast::<libc::sockaddr_in>()).sin_port))
                })
            });
        }
    }
}

#[seedbed::test(seeds = 1)]
fn a_service_is_looked_up_in_the_nodes_own_file(sim: &mut Sim<Blocking<ServiceAsker>>) -> Outcome {
    let ada = sim.start_with(
        "ada",
        (),
        Setup::new().file("/etc/services", "http\t80/tcp www # web\r\nntp 123/udp"),
    );
    for (name, expected) in
        [(c"www", Some((libc::SOCK_STREAM, 80))), (c"ntp", Some((libc::SOCK_DGRAM, 123))), (c"web", None)]
    {
        sim.command(ada, name.into());
        let found = sim.wait(event!(_)).within(secs(1))?.event;
        sim.check_eq("the service", found, expected)?;
    }
    Ok(())
}

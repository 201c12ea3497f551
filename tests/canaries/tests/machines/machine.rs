//! What a node asks about its machine has a fixed answer.

use std::ffi::CStr;
use std::net::{Ipv4Addr, ToSocketAddrs, UdpSocket};
use std::{mem, ptr};

use seedbed::prelude::*;
use seedbed::{Blocking, BlockingNode, Link, Setup};

/// Answers each question that it is asked.
struct Prober;

impl BlockingNode for Prober {
    type Config = ();
    type Command = String;
    type Event = String;

    fn main((): (), link: Link<Blocking<Self>>) {
        loop {
            link.emit(&match link.blocking_command().as_str() {
                "uname" => host_name(),
                "home" => format!("{:?}", std::env::home_dir()),
                "interfaces" => interfaces().join(", "),
                "limit" => raise_limit(),
                "low port" => format!("{:?}", UdpSocket::bind("0.0.0.0:53").err().map(|error| error.kind())),
                "hour" => local_hour().to_string(),
                name => format!("{:?}", (name, 53).to_socket_addrs().ok().map(Vec::from_iter)),
            });
        }
    }
}

fn host_name() -> String {
    // SAFETY: zeros are a valid `utsname`, and the call leaves a C string in each field.
    unsafe {
        let mut names = mem::zeroed();
        libc::uname(&mut names);
        CStr::from_ptr(names.nodename.as_ptr()).to_string_lossy().into()
    }
}

/// The name and address of each interface that has an IPv4 address.
fn interfaces() -> Vec<String> {
    let (mut next, mut found) = (ptr::null_mut(), Vec::new());
    // SAFETY: the list is read as its manual says, and never freed.
    unsafe {
        assert_eq!(libc::getifaddrs(&mut next), 0);
        while let Some(entry) = next.as_ref() {
            let address = entry.ifa_addr.cast::<libc::sockaddr_in>().as_ref();
            if let Some(address) = address.filter(|address| address.sin_family == libc::AF_INET as u16) {
                let (name, index) = (CStr::from_ptr(entry.ifa_name), libc::if_nametoindex(entry.ifa_name));
                found.push(format!(
                    "{index} {name:?} {}",
                    Ipv4Addr::from(address.sin_addr.s_addr.to_ne_bytes())
                ));
            }
            next = entry.ifa_next;
        }
    }
    found
}

/// Raises the limit on descriptors as far as it goes, and then tries for more.
fn raise_limit() -> String {
    let mut limit = libc::rlimit { rlim_cur: 0, rlim_max: 0 };
    // SAFETY: each pointer is to an `rlimit`.
    unsafe {
        libc::getrlimit(libc::RLIMIT_NOFILE, &mut limit);
        let set =
            |both| libc::setrlimit(libc::RLIMIT_NOFILE, &libc::rlimit { rlim_cur: both, rlim_max: both });
        format!("{} {} {}", limit.rlim_cur, set(limit.rlim_max), set(limit.rlim_max + 1))
    }
}

/// The local hour at the start of 1970.
fn local_hour() -> i32 {
    // SAFETY: zeros are a valid `tm`.
    unsafe { (*libc::localtime_r(&0, &mut mem::zeroed())).tm_hour }
}

fn expect(sim: &mut Sim<Blocking<Prober>>, node: NodeId, question: &str, answer: &'static str) -> Outcome {
    sim.command(node, question.into());
    sim.wait(event!(text if text == answer).on(node)).within(millis(1))?;
    Ok(())
}

#[seedbed::test(seeds = 2)]
fn each_node_has_a_machine_of_its_own(sim: &mut Sim<Blocking<Prober>>) -> Outcome {
    let ada =
        sim.start_with("ada", (), Setup::new().env("TZ", "EST5").file("/etc/hosts", "10.0.1.1 bob.example"));
    let bob = sim.start("bob", ());
    expect(sim, bob, "uname", "node-1")?;
    expect(sim, bob, "home", r#"Some("/home/node")"#)?;
    expect(sim, bob, "interfaces", r#"1 "lo" 127.0.0.1, 2 "eth0" 10.0.1.1"#)?;
    expect(sim, bob, "node-1", "Some([10.0.1.1:53])")?;
    expect(sim, bob, "localhost", "Some([[::1]:53, 127.0.0.1:53])")?;

    expect(sim, ada, "bob.example", "Some([10.0.1.1:53])")?;
    expect(sim, bob, "bob.example", "None")?;
    expect(sim, ada, "hour", "19")?;
    expect(sim, bob, "hour", "0")?;
    expect(sim, ada, "limit", "65536 0 -1")?;
    expect(sim, ada, "limit", "1048576 0 -1")?;
    expect(sim, bob, "limit", "65536 0 -1")
}

#[seedbed::test(seeds = 2)]
fn only_a_node_with_the_right_binds_a_low_port(sim: &mut Sim<Blocking<Prober>>) -> Outcome {
    let (ada, bob) = (sim.start_with("ada", (), Setup::new().allow_low_ports()), sim.start("bob", ()));
    expect(sim, bob, "low port", "Some(PermissionDenied)")?;
    sim.restart(ada);
    expect(sim, ada, "low port", "None")
}

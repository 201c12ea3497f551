//! Asking name servers for a host's addresses, as glibc does. It runs as the node's own code, with the node's sockets and clock.

use std::ffi::c_int;
use std::io::{self, ErrorKind};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, UdpSocket};
use std::time::{Duration, Instant};

use resolv_conf::Config;
use simple_dns::rdata::RData;
use simple_dns::{CLASS, Name, Packet, PacketFlag, Question, RCODE, TYPE};

use crate::seal::traps::fault::refuse;

const PORT: u16 = 53;
/// glibc's limits on what `/etc/resolv.conf` can ask for.
const SERVERS_MAX: usize = 3;
const ATTEMPTS_MAX: u32 = 5;
const TIMEOUT_MAX: u32 = 30;

/// A host's addresses, each with the name that has it once any aliases have been followed.
type Entries = Vec<(IpAddr, String)>;

/// The node's `/etc/resolv.conf`, without any lines that make no sense.
pub(super) fn configuration() -> Config {
    Config::parse_with_errors(&std::fs::read("/etc/resolv.conf").unwrap_or_default()).0
}

/// Looks a name up for these types of record. An error is one of `getaddrinfo`'s.
pub(super) fn resolve(name: &str, types: &[TYPE], config: &Config) -> Result<Entries, c_int> {
    let mut error = libc::EAI_NONAME;
    for candidate in candidates(name, config) {
        match ask_in_turn(&candidate, types, config) {
            Ok(entries) if entries.is_empty() => error = libc::EAI_NODATA,
            Err(libc::EAI_NONAME) => {}
            outcome => return outcome,
        }
    }
    Err(error)
}

/// The name by itself and in each domain of the search list, in the order in which they are tried.
fn candidates(name: &str, config: &Config) -> Vec<String> {
    if let Some(absolute) = name.strip_suffix('.') {
        return vec![absolute.into()];
    }
    let mut names =
        Vec::from_iter(config.get_last_search_or_domain().map(|domain| format!("{name}.{domain}")));
    let has_enough_dots = name.matches('.').count() >= config.ndots as usize;
    names.insert(if has_enough_dots { 0 } else { names.len() }, name.into());
    names
}

/// Asks each server in turn, for so many rounds, until one answers.
fn ask_in_turn(name: &str, types: &[TYPE], config: &Config) -> Result<Entries, c_int> {
    let name =
        Name::new(name).ok().filter(|_| !name.split('.').any(str::is_empty)).ok_or(libc::EAI_NONAME)?;
    let timeout = Duration::from_secs(config.timeout.clamp(1, TIMEOUT_MAX).into());
    for _ in 0..config.attempts.min(ATTEMPTS_MAX) {
        for server in config.get_nameservers_or_local().iter().take(SERVERS_MAX) {
            let mut answers = vec![None; types.len()];
            // If only one answer comes in time, glibc asks twice more. It then makes do with the first, but never the second.
            for _ in 0..3 {
                _ = ask(server.into(), &name, types, timeout, &mut answers);
                if answers.iter().all(Option::is_none) || !answers.contains(&None) {
                    break;
                }
            }
            let answers = Vec::from_iter(answers.into_iter().map_while(|answer| answer));
            let entries = Vec::from_iter(answers.iter().flat_map(|(_, entries)| entries).cloned());
            let count = |code| answers.iter().filter(|answer| answer.0 == code).count();
            if !entries.is_empty() || count(RCODE::NoError) == types.len() {
                return Ok(entries);
            } else if count(RCODE::NameError) > 0 {
                return Err(libc::EAI_NONAME);
            }
        }
    }
    Err(libc::EAI_AGAIN)
}

/// Sends one server a query for each type that has no answer, all at once, and fills in the answers that come in time.
fn ask(
    server: IpAddr,
    name: &Name<'_>,
    types: &[TYPE],
    timeout: Duration,
    answers: &mut [Option<(RCODE, Entries)>],
) -> io::Result<()> {
    let any: IpAddr =
        if server.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() };
    let (socket, deadline) = (UdpSocket::bind((any, 0))?, Instant::now() + timeout);
    socket.connect((server, PORT))?;
    // The port is random enough, and taking it leaves the node's entropy alone.
    let first_id = socket.local_addr()?.port();
    for ((id, &kind), _) in (first_id..).zip(types).zip(&*answers).filter(|it| it.1.is_none()) {
        let mut query = Packet::new_query(id);
        query.set_flags(PacketFlag::RECURSION_DESIRED);
        query.questions.push(Question::new(name.clone(), kind.into(), CLASS::IN.into(), false));
        socket.send(&query.build_bytes_vec().map_err(io::Error::other)?)?;
    }
    let mut buffer = vec![0; 4096];
    while answers.contains(&None) {
        // This fails once no time is left.
        socket.set_read_timeout(Some(deadline - Instant::now()))?;
        let length = match socket.recv(&mut buffer) {
            Err(error) if error.kind() == ErrorKind::Interrupted => continue,
            length => length?,
        };
        if let Ok(packet) = Packet::parse(&buffer[..length])
            && packet.has_flags(PacketFlag::RESPONSE)
            && packet.questions.iter().all(|it| it.qname.to_string().eq_ignore_ascii_case(&name.to_string()))
            && let Some(answer) = answers.get_mut(usize::from(packet.id().wrapping_sub(first_id)))
        {
            // One with records may have had that bit damaged on its way, and those serve as they are.
            if packet.has_flags(PacketFlag::TRUNCATION) && packet.answers.is_empty() && !server.is_loopback()
            {
                refuse("looked up a name whose answer needs TCP, which is not simulated", || {
                    name.to_string()
                });
            }
            answer.get_or_insert_with(|| (packet.rcode(), entries_in(&packet)));
        }
    }
    Ok(())
}

fn entries_in(answer: &Packet<'_>) -> Entries {
    let address_in = |data: &RData<'_>| match data {
        RData::A(data) => Some(Ipv4Addr::from_bits(data.address).into()),
        RData::AAAA(data) => Some(Ipv6Addr::from_bits(data.address).into()),
        _ => None,
    };
    answer
        .answers
        .iter()
        .filter_map(|record| Some((address_in(&record.rdata)?, record.name.to_string())))
        .collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_short_name_is_tried_in_each_domain_first() {
        let (config, _) = Config::parse_with_errors(b"search a.example b.example\r\nnonsense\r\n");
        assert_eq!(candidates("seed", &config), ["seed.a.example", "seed.b.example", "seed"]);
        assert_eq!(candidates("seed.x", &config), ["seed.x", "seed.x.a.example", "seed.x.b.example"]);
        assert_eq!(candidates("seed.", &config), ["seed"]);
    }
}

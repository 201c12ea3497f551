//! The event log's datagrams and segments as a pcapng file, for Wireshark and tshark.
//!
//! Each send is one IP packet, stamped with its virtual time counted from 1970. Its comments give the
//! two nodes, the sender's label, and what then became of it and of its copies.

use crate::wording::{Names, is_arrival};
use etherparse::PacketBuilder;
use pcap_file::DataLink;
use pcap_file::pcapng::PcapNgWriter;
use pcap_file::pcapng::blocks::enhanced_packet::{EnhancedPacketBlock, EnhancedPacketOption};
use pcap_file::pcapng::blocks::interface_description::InterfaceDescriptionBlock;
use pcap_file::pcapng::blocks::opt_common::CommonOption;
use seedbed_format::EventId;
use seedbed_format::log::{Datagram, Entry, What};
use seedbed_format::streams::{StreamFault, TcpHeader, tcp};
use std::collections::{HashMap, VecDeque};
use std::io::{self, Write};
use std::net::IpAddr;

/// Packets are written in order, each once its fate is known. Past this many, the oldest stops waiting.
const WAITING_MAX: usize = 100_000;
const HOP_LIMIT: u8 = 64;
/// What fits one IPv4 packet. A node can send more, and the rest is left out.
const PAYLOAD_MAX: usize = 65_507;

/// Writes a capture from a log whose sends carry their payloads.
pub struct Capture<W: Write> {
    writer: PcapNgWriter<W>,
    names: Names,
    waiting: VecDeque<Packet>,
    /// For each datagram or copy in flight, its packet's number.
    in_flight: HashMap<EventId, u64>,
    written: u64,
}

struct Packet {
    block: EnhancedPacketBlock<'static>,
    /// How many of it and its copies have yet to arrive.
    in_flight: u32,
}

impl<W: Write> Capture<W> {
    /// Starts a capture in `out`.
    pub fn new(out: W, names: Names) -> io::Result<Self> {
        let mut writer = PcapNgWriter::new(out).map_err(io::Error::other)?;
        writer
            .write_pcapng_block(InterfaceDescriptionBlock::new(DataLink::RAW, 0))
            .map_err(io::Error::other)?;
        Ok(Self { writer, names, waiting: VecDeque::new(), in_flight: HashMap::new(), written: 0 })
    }

    /// Takes the log's next entry.
    pub fn push(&mut self, entry: &Entry) -> io::Result<()> {
        match &entry.what {
            What::Send(datagram, payload) => {
                let data = ip_packet(datagram, payload)?;
                let block = EnhancedPacketBlock {
                    interface_id: 0,
                    timestamp: entry.time.elapsed(),
                    original_len: data.len() as u32,
                    data: data.into(),
                    options: vec![comment(format!(
                        "{}: {}",
                        self.names.who(entry, None),
                        self.names.what(entry)
                    ))],
                };
                self.in_flight.insert(entry.id, self.written + self.waiting.len() as u64);
                self.waiting.push_back(Packet { block, in_flight: 1 });
            }
            what if what.datagram().is_some() => self.note_fate(entry),
            _ => {}
        }
        while self.waiting.front().is_some_and(|packet| packet.in_flight == 0)
            || self.waiting.len() > WAITING_MAX
        {
            self.write_oldest()?;
        }
        Ok(())
    }

    /// Writes the packets that are still in flight.
    pub fn finish(mut self) -> io::Result<()> {
        while !self.waiting.is_empty() {
            self.write_oldest()?;
        }
        self.writer.into_inner().flush()
    }

    fn note_fate(&mut self, entry: &Entry) {
        let is_copy = matches!(
            entry.what,
            What::Duplicate(_) | What::Forge(..) | What::StreamFault(_, StreamFault::Split(_))
        );
        let id = entry.cause.filter(|_| is_copy).unwrap_or(entry.id);
        let number =
            if is_arrival(entry) { self.in_flight.remove(&id) } else { self.in_flight.get(&id).copied() };
        let place = number.and_then(|number| number.checked_sub(self.written));
        let Some((number, packet)) = number.zip(place.and_then(|place| self.waiting.get_mut(place as usize)))
        else {
            return;
        };
        let star = if entry.decided { "* " } else { "" };
        packet.block.options.push(comment(format!("{star}{} {}", entry.time, self.names.what(entry))));
        if is_copy {
            packet.in_flight += 1;
            self.in_flight.insert(entry.id, number);
        } else if is_arrival(entry) {
            packet.in_flight -= 1;
        }
    }

    fn write_oldest(&mut self) -> io::Result<()> {
        if let Some(packet) = self.waiting.pop_front() {
            self.writer.write_pcapng_block(packet.block).map_err(io::Error::other)?;
            self.written += 1;
        }
        Ok(())
    }
}

fn comment(text: String) -> EnhancedPacketOption<'static> {
    EnhancedPacketOption::Common(CommonOption::Comment(text.into()))
}

fn ip_packet(datagram: &Datagram, payload: &[u8]) -> io::Result<Vec<u8>> {
    let v6 = |address| match address {
        IpAddr::V4(address) => address.to_ipv6_mapped().octets(),
        IpAddr::V6(address) => address.octets(),
    };
    let headers = match (datagram.source.ip().to_canonical(), datagram.destination.ip().to_canonical()) {
        (IpAddr::V4(from), IpAddr::V4(to)) => PacketBuilder::ipv4(from.octets(), to.octets(), HOP_LIMIT),
        (from, to) => PacketBuilder::ipv6(v6(from), v6(to), HOP_LIMIT),
    };
    let mut packet = Vec::new();
    if let Some(TcpHeader { sequence, acknowledged }) = datagram.tcp {
        let kind = datagram.label.kind;
        // A probe repeats the last byte's number.
        let sequence = sequence.wrapping_sub((kind == tcp::Probe).into());
        let mut header = etherparse::TcpHeader::new(
            datagram.source.port(),
            datagram.destination.port(),
            sequence,
            u16::MAX,
        );
        (header.ack, header.acknowledgment_number) = (acknowledged != 0, acknowledged);
        (header.syn, header.psh) = ([tcp::Syn, tcp::SynAck].contains(&kind), kind == tcp::Data);
        (header.fin, header.rst) = (kind == tcp::Fin, kind == tcp::Rst);
        headers.tcp_header(header).write(&mut packet, payload).map_err(io::Error::other)?;
        return Ok(packet);
    }
    let builder = headers.udp(datagram.source.port(), datagram.destination.port());
    builder.write(&mut packet, &payload[..payload.len().min(PAYLOAD_MAX)]).map_err(io::Error::other)?;
    Ok(packet)
}

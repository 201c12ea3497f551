//! Captures hold each datagram once, with its fate.

use crate::fixture::*;
use etherparse::{SlicedPacket, TransportSlice};
use pcap_file::pcapng::blocks::enhanced_packet::EnhancedPacketOption;
use pcap_file::pcapng::blocks::opt_common::CommonOption;
use pcap_file::pcapng::{Block, PcapNgReader};
use seedbed_format::log::{Datagram, What};
use seedbed_format::streams::{StreamFault, TcpHeader, tcp};
use seedbed_report::{Capture, Names};

#[test]
fn a_capture_has_each_send_once_with_its_fate_in_comments() {
    let (reproduction, log) = race(0, "reply-whole");
    let mut file = Vec::new();
    let mut capture = Capture::new(&mut file, Names::new(&reproduction.participants)).unwrap();
    log.entries.iter().for_each(|entry| capture.push(entry).unwrap());
    capture.finish().unwrap();

    let (mut reader, mut packets) = (PcapNgReader::new(&file[..]).unwrap(), Vec::new());
    while let Some(block) = reader.next_block() {
        let (Block::EnhancedPacket(packet), _) = block.unwrap() else { continue };
        let Some(TransportSlice::Udp(udp)) = SlicedPacket::from_ip(&packet.data).unwrap().transport else {
            panic!()
        };
        assert_eq!((udp.destination_port(), udp.payload()), (9000, &[1, 2, 3][..]));
        let comments = packet.options.iter().map(|option| match option {
            EnhancedPacketOption::Common(CommonOption::Comment(text)) => text.to_string(),
            other => panic!("{other:?}"),
        });
        packets.push((packet.timestamp.as_millis(), comments.collect::<Vec<_>>()));
    }
    assert_eq!(packets.iter().map(|(time, _)| *time).collect::<Vec<_>>(), [10, 20, 20, 20, 22]);
    assert_eq!(
        packets[1].1,
        [
            "bob#2 -> ada: Nodes req=7 part 1/3 sent",
            "* 0.020000s Nodes req=7 part 1/3 duplicated",
            "0.030000s Nodes req=7 part 1/3 delivered",
            "0.032000s Nodes req=7 part 1/3 delivered",
        ]
    );
    assert_eq!(packets[4].1, ["ada -> bob#2: Ping sent", "0.025000s Ping dropped"]);
}

#[test]
fn a_segment_has_its_header_and_its_split() {
    let ((reproduction, mut log), mut file) = (race(0, "reply-whole"), Vec::new());
    let start = log.entries.len();
    let send = log.send(ADA, BOB, tcp::Data.into());
    let What::Send(datagram, _) = &mut log.entries[send].what else { panic!() };
    datagram.tcp = Some(TcpHeader { sequence: 7, acknowledged: 9 });
    datagram.source.set_ip("::ffff:10.0.0.1".parse().unwrap());
    let head = Datagram { length: 1, ..*datagram };
    let head = log.add(ADA, What::StreamFault(head, StreamFault::Split(1)));
    log.entries[head].cause = Some(log.entries[send].id);
    [head, send].into_iter().for_each(|flight| _ = log.then(flight, What::Deliver));
    let mut capture = Capture::new(&mut file, Names::new(&reproduction.participants)).unwrap();
    log.entries[start..].iter().for_each(|entry| capture.push(entry).unwrap());
    capture.finish().unwrap();

    let mut reader = PcapNgReader::new(&file[..]).unwrap();
    reader.next_block().expect("the interface comes first").unwrap();
    let Some(Ok((Block::EnhancedPacket(packet), _))) = reader.next_block() else { panic!() };
    let Some(TransportSlice::Tcp(tcp)) = SlicedPacket::from_ip(&packet.data).unwrap().transport else {
        panic!()
    };
    assert_eq!((tcp.sequence_number(), tcp.acknowledgment_number(), tcp.payload()), (7, 9, &[1, 2, 3][..]));
    assert_eq!(packet.data[0] >> 4, 4, "a mapped address travels by IPv4");
    assert!(tcp.psh() && tcp.ack() && !tcp.syn());
    assert!(packet.options.len() == 4 && format!("{:?}", packet.options[1]).contains("split after byte 1"));
}

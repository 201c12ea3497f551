//! The findings again, on real loopback sockets and the real clock. Nothing of seedbed is linked.
//!
//! Each test asserts the defect, so a release that fixes one turns its test red.

use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use discv5::{ConfigBuilder, Discv5, Enr, ListenConfig, RequestError};
use enr::CombinedKey;
use tokio::net::UdpSocket;

/// So long that no timeout takes part, however slow the machine.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(120);

async fn socket() -> UdpSocket {
    UdpSocket::bind((Ipv4Addr::LOCALHOST, 0)).await.unwrap()
}

fn record(key: &CombinedKey, port: u16) -> Enr {
    Enr::builder().ip4(Ipv4Addr::LOCALHOST).udp4(port).build(key).unwrap()
}

/// A node whose record gives the address of `front`, a socket of the test's, so that the test moves every datagram.
struct Node {
    service: Discv5,
    front: UdpSocket,
    listens: SocketAddr,
}

impl Node {
    async fn start() -> Node {
        let (own, front, key) = (socket().await, socket().await, CombinedKey::generate_secp256k1());
        let listens = own.local_addr().unwrap();
        let sockets = ListenConfig::FromSockets { ipv4: Some(Arc::new(own)), ipv6: None };
        let config = ConfigBuilder::new(sockets).request_timeout(REQUEST_TIMEOUT).build();
        let mut service = Discv5::new(record(&key, front.local_addr().unwrap().port()), key, config).unwrap();
        service.start().await.unwrap();
        Node { service, front, listens }
    }

    fn ping(&self, peer: &Node) -> tokio::task::JoinHandle<Result<(), RequestError>> {
        let call = self.service.send_ping(peer.service.local_enr());
        tokio::spawn(async { call.await.map(drop) })
    }

    /// The next datagram on its way to this node.
    async fn incoming(&self) -> Vec<u8> {
        let mut buffer = [0; 1280];
        let length = self.front.recv(&mut buffer).await.unwrap();
        buffer[..length].to_vec()
    }

    async fn deliver(&self, from: &Node, datagram: &[u8]) {
        from.front.send_to(datagram, self.listens).await.unwrap();
    }
}

/// Waits for `call`, and meanwhile passes on every datagram, in order.
async fn connected<T>(ada: &Node, bob: &Node, call: impl Future<Output = T>) -> T {
    let mut call = std::pin::pin!(call);
    loop {
        tokio::select! {
            result = &mut call => return result,
            datagram = ada.incoming() => ada.deliver(bob, &datagram).await,
            datagram = bob.incoming() => bob.deliver(ada, &datagram).await,
        }
    }
}

#[tokio::test]
async fn first_part_only() {
    let (ada, bob) = (Node::start().await, Node::start().await);
    let distances: Vec<u64> = (225..=256).collect();
    for _ in 0..12 {
        // Bob only hands these on. Nothing is sent to them.
        let stranger = record(&CombinedKey::generate_secp256k1(), ada.front.local_addr().unwrap().port());
        bob.service.add_enr(stranger).unwrap();
    }

    let reply =
        connected(&ada, &bob, ada.service.find_node_designated_peer(bob.service.local_enr(), distances))
            .await;

    assert_eq!(reply.unwrap().len(), 8, "of Bob's 12 records, 8 fit in the first part");
}

#[tokio::test]
async fn request_stranded() {
    let (ada, bob) = (Node::start().await, Node::start().await);
    let (first, queued, bobs) = (ada.ping(&bob), ada.ping(&bob), bob.ping(&ada));
    for _openers_then_challenges in 0..2 {
        let (for_ada, for_bob) = (ada.incoming().await, bob.incoming().await);
        ada.deliver(&bob, &for_ada).await;
        bob.deliver(&ada, &for_bob).await;
    }

    connected(&ada, &bob, async {
        first.await.unwrap().unwrap();
        bobs.await.unwrap().unwrap();
        ada.ping(&bob).await.unwrap().unwrap();
    })
    .await;

    assert!(
        !queued.is_finished(),
        "order is kept, so had it been sent, it would have ended before the later ping"
    );
}

#[tokio::test]
async fn opener_fails_requests() {
    let (ada, bob) = (Node::start().await, Node::start().await);
    let bobs = bob.ping(&ada);
    let opener = ada.incoming().await;
    ada.deliver(&bob, &opener).await;
    connected(&ada, &bob, bobs).await.unwrap().unwrap();
    // Bob follows his handshake with a ping of his own. Let that exchange end too.
    connected(&ada, &bob, bob.ping(&ada)).await.unwrap().unwrap();

    let ping = ada.ping(&bob);
    bob.incoming().await;
    ada.deliver(&bob, &opener).await;

    assert_eq!(ping.await.unwrap(), Err(RequestError::InvalidRemotePacket));
}

#[tokio::test]
async fn old_record_overwrites_new() {
    let (ada, bob) = (Node::start().await, Node::start().await);
    let old = bob.service.local_enr();
    bob.service.enr_insert("x", &1u8).unwrap();
    ada.service.add_enr(bob.service.local_enr()).unwrap();
    let stored = || ada.service.find_enr(&old.node_id()).unwrap().seq();
    assert_eq!(stored(), 2);

    connected(&ada, &bob, ada.service.send_ping(old.clone())).await.unwrap();

    assert_eq!(stored(), 1);
}

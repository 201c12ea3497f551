//! Making and accepting connections with one process's certificate.

use std::net::SocketAddr;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use rustix::net::sockopt;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::server::WebPkiClientVerifier;
use rustls::time_provider::TimeProvider;
use rustls::{ClientConfig, RootCertStore, ServerConfig};
use serde::{Deserialize, Serialize};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};
use tokio_rustls::{LazyConfigAcceptor, TlsAcceptor, TlsConnector};

use super::directory::{Directory, by_key};
use super::frame::{Connection, WireError};
use super::handshakes::Handshakes;
use super::identity::{ClusterIdentity, Disagreement};
use super::key_id::KeyId;
use super::membership::{Membership, authority_name};
use super::paced::PacedSocket;
use super::revocation::Revocation;
use super::role::{CoordinatorId, Role, Service};
use crate::descriptors::DescriptorBudget;

/// Long enough for a one-core coordinator that a thousand workers call at once.
const HANDSHAKE_LIMIT: Duration = Duration::from_secs(10);
/// How long a coordinator's latest address is tried alone, before those that it had earlier.
const HEAD_START: Duration = Duration::from_millis(250);
/// How long a first session waits for another coordinator, which may know that this one's key is revoked.
const SECOND_OPINION_WAIT: Duration = Duration::from_secs(1);
const BACKLOG: u32 = 4096;
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(10);

/// One process's identity, and its way to each coordinator. Clones are cheap.
#[derive(Clone)]
pub struct Endpoint {
    role: Role,
    identity: ClusterIdentity,
    key: KeyId,
    authority: Arc<CertificateDer<'static>>,
    directory: Arc<watch::Sender<Directory>>,
    connector: TlsConnector,
    acceptor: TlsAcceptor,
}

impl Endpoint {
    /// Checks and loads the certificates in `membership`.
    pub fn new(membership: &Membership) -> Result<Endpoint, WireError> {
        let tls = &membership.tls;
        let mut roots = RootCertStore::empty();
        let authority =
            CertificateDer::from_pem_slice(tls.authority.as_bytes()).map_err(unusable("authority"))?;
        roots.add(authority.clone()).map_err(unusable("authority"))?;
        if !roots.roots[0].subject.ends_with(authority_name(&membership.id).as_bytes()) {
            let problem = "`cluster.id` is not the cluster that its certificates are for; restore the file";
            return Err(WireError::Untrusted(problem.into()));
        }
        require_signed(membership, &authority)?;
        let roots = Arc::new(roots);
        let certificate =
            CertificateDer::from_pem_slice(tls.certificate.as_bytes()).map_err(unusable("certificate"))?;
        let key = PrivateKeyDer::from_pem_slice(tls.key.as_bytes()).map_err(unusable("key"))?;
        let (role, key_id) = holder_of(&certificate)?;

        #[allow(
            deprecated,
            reason = "ring lacks post-quantum key exchange, but needs only a C compiler to build"
        )]
        let provider = Arc::new(rustls::crypto::ring::default_provider());
        // A server that is offered P-384 insists on it, and that costs many times as much.
        let mut offered = (*provider).clone();
        offered.kx_groups.retain(|group| group.name() == rustls::NamedGroup::X25519);
        let mut client = ClientConfig::builder_with_provider(offered.into())
            .with_safe_default_protocol_versions()
            .expect("ring supports TLS 1.3")
            .with_root_certificates(roots.clone())
            .with_client_auth_cert(vec![certificate.clone()], key.clone_key())
            .map_err(unusable("key"))?;
        client.resumption = rustls::client::Resumption::disabled();
        let verifier = WebPkiClientVerifier::builder_with_provider(roots, provider.clone())
            .build()
            .map_err(unusable("authority"))?;
        let mut server = ServerConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions()
            .expect("ring supports TLS 1.3")
            .with_client_cert_verifier(verifier)
            .with_single_cert(vec![certificate], key)
            .map_err(unusable("key"))?;
        // It chooses the first of these that a caller offers, and every caller also offers `Status`.
        let mut services = Service::ALL;
        services.sort_by_key(|&service| service == Service::Status);
        server.alpn_protocols = services.map(|service| service.protocol().to_vec()).to_vec();
        server.send_tls13_tickets = 0;
        (client.time_provider, server.time_provider) = (Arc::new(FixedTime), Arc::new(FixedTime));

        Ok(Endpoint {
            role,
            identity: membership.identity(),
            key: key_id,
            authority: authority.into(),
            directory: Arc::new(watch::Sender::new(Directory::new(membership))),
            connector: Arc::new(client).into(),
            acceptor: Arc::new(server).into(),
        })
    }

    /// The role in this process's own certificate.
    pub fn role(&self) -> Role {
        self.role
    }

    /// The id of this process's own key.
    pub fn key(&self) -> KeyId {
        self.key
    }

    /// Every coordinator's id, in order.
    pub fn coordinators(&self) -> impl Iterator<Item = CoordinatorId> + use<> {
        1..=self.identity.coordinators as CoordinatorId
    }

    /// The address by which this process reaches coordinator `id`, if the cluster has one.
    pub fn address_of(&self, id: CoordinatorId) -> Option<String> {
        self.directory.borrow().addresses.get((id as usize).checked_sub(1)?).cloned()
    }

    /// The address by which this process reaches each coordinator, in order.
    pub fn addresses(&self) -> Vec<String> {
        self.directory.borrow().addresses.clone()
    }

    /// Completes once its addresses are no longer those that are `known`.
    pub(crate) async fn moved_from(&self, known: &[String]) {
        self.until_directory(|directory| directory.addresses != known).await;
    }

    /// Follows any move among the addresses that coordinator `from` says it uses.
    pub(super) fn hear_addresses(&self, from: CoordinatorId, addresses: Vec<String>) {
        self.directory.send_modify(|directory| directory.hear(from, addresses));
    }

    /// The keys that this process refuses.
    pub fn revoked(&self) -> Vec<KeyId> {
        self.directory.borrow().revoked.iter().copied().collect()
    }

    /// The keys of coordinators that this process knows to be revoked.
    pub fn revoked_coordinators(&self) -> Vec<KeyId> {
        self.directory.borrow().revoked_coordinators.keys().copied().collect()
    }

    /// The same, to be passed on.
    pub(crate) fn revocations(&self) -> Vec<Revocation> {
        self.directory.borrow().revoked_coordinators.values().cloned().collect()
    }

    /// The same, once they are more than `known`.
    pub(crate) async fn revocations_beyond(&self, known: usize) -> Vec<Revocation> {
        self.until_directory(|directory| directory.revoked_coordinators.len() > known).await;
        self.revocations()
    }

    /// Takes those that the authority has signed, whoever tells of them.
    pub(crate) fn hear_revocations(&self, mut heard: Vec<Revocation>) {
        let known = self.revoked_coordinators();
        heard.retain(|it| !known.contains(&it.key) && it.is_signed_by(&self.authority));
        if !heard.is_empty() {
            self.directory.send_modify(|directory| directory.revoked_coordinators.extend(by_key(heard)));
        }
    }

    /// Fails once a coordinator's key is revoked.
    pub(super) async fn while_valid(&self, key: KeyId) -> Result<(), WireError> {
        self.until_directory(|directory| directory.revoked_coordinators.contains_key(&key)).await;
        self.require_valid_coordinator(key)
    }

    pub(crate) fn require_valid_coordinator(&self, key: KeyId) -> Result<(), WireError> {
        if self.directory.borrow().revoked_coordinators.contains_key(&key) {
            return Err(WireError::Untrusted(format!(
                "it answers with the revoked key {key}; restart it with its new file"
            )));
        }
        Ok(())
    }

    /// Refuses these keys too, which a peer refuses or this process once did.
    pub(crate) fn hear_revoked(&self, keys: &[KeyId]) {
        self.directory.send_if_modified(|directory| directory.hear_revoked(keys));
    }

    /// The keys that this process refuses, once they are more than `known`.
    pub(crate) async fn revoked_beyond(&self, known: usize) -> Vec<KeyId> {
        self.until_directory(|directory| directory.revoked.len() > known).await;
        self.revoked()
    }

    /// Serves `caller`, unless its key is revoked first.
    pub(crate) async fn until_revoked(
        &self,
        caller: Caller,
        serve: impl Future<Output = anyhow::Result<()>>,
    ) -> anyhow::Result<()> {
        let revocation = self.until_directory(|directory| directory.refuses(caller.role, caller.key));
        tokio::select! {
            biased;
            () = revocation => Err(WireError::Revoked(caller.key).into()),
            served = serve => served,
        }
    }

    async fn until_directory(&self, test: impl FnMut(&Directory) -> bool) {
        self.directory.subscribe().wait_for(test).await.expect("`self` holds the sender");
    }

    /// A handle through which edits to this process's file are applied.
    pub fn reloader(&self) -> Reloader {
        Reloader {
            identity: self.identity.clone(),
            authority: self.authority.clone(),
            directory: Arc::downgrade(&self.directory),
        }
    }

    /// Connects to coordinator `id`. Whoever answers must hold that coordinator's certificate.
    pub async fn connect(&self, id: CoordinatorId, service: Service) -> Result<Connection, WireError> {
        let unknown = || WireError::Untrusted(format!("the cluster has no coordinator {id}"));
        let latest = self.address_of(id).ok_or_else(unknown)?;
        let earlier = self.directory.borrow().earlier_addresses(id);
        let dial = async |address: String, delay| {
            if let Some(delay) = delay {
                sleep(delay).await;
            }
            self.dial(&address, Role::Coordinator(id), service).await
        };
        let mut calls: FuturesUnordered<_> =
            earlier.into_iter().map(|it| dial(it, Some(HEAD_START))).collect();
        calls.push(dial(latest, None));
        let mut first_error = None;
        while let Some(called) = calls.next().await {
            match called {
                Ok(connection) => return self.hear_another_than(id, service, connection).await,
                Err(error) => drop(first_error.get_or_insert(error)),
            }
        }
        Err(first_error.expect("there was a call"))
    }

    /// The holder of a revoked key would not say so. Those who use these services call every coordinator at once.
    async fn hear_another_than(
        &self,
        id: CoordinatorId,
        service: Service,
        connection: Connection,
    ) -> Result<Connection, WireError> {
        self.directory.send_if_modified(|directory| directory.greeted_by.insert(id));
        if matches!(service, Service::Work | Service::Sweeps | Service::Backup)
            && self.identity.coordinators > 1
        {
            let _all_others_may_be_out_of_reach = timeout(
                SECOND_OPINION_WAIT,
                self.until_directory(|directory| directory.greeted_by.len() > 1),
            )
            .await;
            self.require_valid_coordinator(connection.receiver.peer_key)?;
        }
        Ok(connection)
    }

    /// Connects to the worker that serves builds at `address`.
    pub async fn connect_worker(&self, address: SocketAddr) -> Result<Connection, WireError> {
        self.dial(&address.to_string(), Role::Worker, Service::Builds).await
    }

    async fn dial(&self, address: &str, expected: Role, service: Service) -> Result<Connection, WireError> {
        let name = ServerName::try_from(expected.certificate_name()).expect("a role's name is a DNS name");
        within_handshake_limit(async {
            let began = Instant::now();
            let (socket, connected) = (tune(TcpStream::connect(address).await?)?, Instant::now());
            // All releases have the second in common. An end that chooses it does not have the first.
            let offered = [service, Service::Status].map(|service| service.protocol().to_vec());
            let connector = self.connector.with_alpn(offered.to_vec());
            let mut stream = connector.connect(name, socket).await?;
            let session = stream.get_ref().1;
            if session.alpn_protocol() != Some(service.protocol()) {
                return Err(WireError::OtherRelease);
            }
            let (_, key) = holder_of(&session.peer_certificates().expect("a server has a certificate")[0])?;
            self.require_valid_coordinator(key)?;
            // The first may include looking a name up, and the second a busy peer.
            stream.get_mut().0.note_round_trip((connected - began).min(connected.elapsed()));
            greet(self, Connection::new(stream.into(), key), None).await
        })
        .await
    }

    /// Listens at `address`. Must be called inside a tokio runtime.
    pub fn listen(&self, address: SocketAddr) -> std::io::Result<Listener> {
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        socket.set_reuseaddr(true)?;
        socket.bind(address)?;
        let handshakes = Handshakes::new(DescriptorBudget::of_this_process().handshakes);
        Ok(Listener { socket: socket.listen(BACKLOG)?, endpoint: self.clone(), handshakes })
    }
}

/// Certificates do not expire, so the machine's clock has no say in whether one is valid.
#[derive(Debug)]
struct FixedTime;

impl TimeProvider for FixedTime {
    fn current_time(&self) -> Option<UnixTime> {
        const IN_2004: Duration = Duration::from_secs(1 << 30);
        Some(UnixTime::since_unix_epoch(IN_2004))
    }
}

/// Changes the addresses and the revoked keys of an [`Endpoint`] and its clones, without keeping them alive.
pub struct Reloader {
    identity: ClusterIdentity,
    authority: Arc<CertificateDer<'static>>,
    directory: Weak<watch::Sender<Directory>>,
}

impl Reloader {
    /// Whether the endpoint or a clone of it still exists.
    pub fn is_in_use(&self) -> bool {
        self.directory.strong_count() > 0
    }

    /// Applies what the process's file says now, unless it describes another cluster or has a damaged revocation.
    pub fn reload(&self, membership: &Membership) -> Result<(), WireError> {
        if membership.identity() != self.identity {
            return Err(Disagreement { ours: self.identity.clone(), theirs: membership.identity() }.into());
        }
        require_signed(membership, &self.authority)?;
        if let Some(directory) = self.directory.upgrade() {
            directory.send_modify(|directory| directory.reload(membership));
        }
        Ok(())
    }
}

/// Yields the connections whose role may use the service that they asked for, and drops all others.
pub struct Listener {
    socket: TcpListener,
    endpoint: Endpoint,
    handshakes: Handshakes<Accepted>,
}

/// A connection from an authenticated and authorised caller.
pub struct Accepted {
    /// The connection itself.
    pub connection: Connection,
    /// Who is calling.
    pub caller: Caller,
    /// What it asked for.
    pub service: Service,
}

/// Who is at the other end of a connection.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Caller {
    /// What its certificate says it is.
    pub role: Role,
    /// The key that it proved to hold.
    pub key: KeyId,
    /// Where it called from.
    pub address: SocketAddr,
}

impl Listener {
    /// The bound address, with the port that the system chose if it was asked to.
    pub fn address(&self) -> SocketAddr {
        self.socket.local_addr().expect("a listening socket is bound")
    }

    /// The next caller. Handshakes run side by side, and dropping the future loses none.
    pub async fn accept(&mut self) -> Accepted {
        loop {
            let (has_place, place_due) = (self.handshakes.has_place(), self.handshakes.wait_for_place());
            tokio::select! {
                Some(ended) = self.handshakes.next_ended() => {
                    if let Some(accepted) = ended {
                        return accepted;
                    }
                }
                () = place_due, if !has_place => {}
                incoming = self.socket.accept(), if has_place => match incoming {
                    Ok((socket, address)) => {
                        let endpoint = self.endpoint.clone();
                        self.handshakes.begin(address.ip(), async move |has_said_hello| {
                            let handshake = within_handshake_limit(admit(endpoint, socket, address, has_said_hello));
                            handshake.await.inspect_err(|error| tracing::info!("refused {address}: {error}")).ok()
                        });
                    }
                    Err(error) => {
                        // Usually the limit on open files, which clears only when something else closes.
                        tracing::warn!("cannot accept a connection: {error}");
                        sleep(Duration::from_millis(100)).await;
                    }
                },
            }
        }
    }
}

async fn admit(
    endpoint: Endpoint,
    socket: TcpStream,
    address: SocketAddr,
    has_said_hello: Arc<AtomicBool>,
) -> Result<Accepted, WireError> {
    let hello = LazyConfigAcceptor::new(Default::default(), tune(socket)?).await?;
    has_said_hello.store(true, Ordering::Relaxed);
    let began = Instant::now();
    let mut stream = hello.into_stream(endpoint.acceptor.config().clone()).await?;
    let (socket, session) = stream.get_mut();
    socket.note_round_trip(began.elapsed());
    let certificates = session.peer_certificates().expect("the verifier demands a certificate");
    let (role, key) = holder_of(&certificates[0])?;
    let asked = Service::ALL.into_iter().find(|service| session.alpn_protocol() == Some(service.protocol()));
    match asked {
        Some(service) if role.may_use(service) => {
            let revoked = endpoint.directory.borrow().refuses(role, key).then_some(key);
            let connection = greet(&endpoint, Connection::new(stream.into(), key), revoked).await?;
            Ok(Accepted { connection, caller: Caller { role, key, address }, service })
        }
        Some(service) => Err(WireError::Untrusted(format!("a {role} may not use the {service:?} service"))),
        None => Err(WireError::Untrusted("the caller named no service".into())),
    }
}

/// Turns on TCP keepalives. Connections between followers are idle until an election, which must not be delayed by
/// a tunnel or NAT that has forgotten them. The probes also close the connection of a client whose machine has
/// vanished.
fn tune(socket: TcpStream) -> std::io::Result<PacedSocket> {
    sockopt::set_socket_keepalive(&socket, true)?;
    sockopt::set_tcp_keepidle(&socket, KEEPALIVE_INTERVAL)?;
    sockopt::set_tcp_keepintvl(&socket, KEEPALIVE_INTERVAL)?;
    socket.set_nodelay(true)?;
    PacedSocket::new(socket)
}

async fn within_handshake_limit<T>(work: impl Future<Output = Result<T, WireError>>) -> Result<T, WireError> {
    timeout(HANDSHAKE_LIMIT, work).await.map_err(|_| WireError::Silent(HANDSHAKE_LIMIT))?
}

/// No other process would take a revocation that fails this.
fn require_signed(membership: &Membership, authority: &CertificateDer<'_>) -> Result<(), WireError> {
    match membership.revoked_coordinators.iter().find(|it| !it.is_signed_by(authority)) {
        Some(Revocation { key, .. }) => Err(WireError::Untrusted(format!(
            "the signature of {key} in `cluster.revoked_coordinators` is not this cluster's; copy that line again, whole"
        ))),
        None => Ok(()),
    }
}

fn holder_of(certificate: &CertificateDer<'_>) -> Result<(Role, KeyId), WireError> {
    let parsed = webpki::EndEntityCert::try_from(certificate).map_err(unusable("certificate"))?;
    let role = parsed.valid_dns_names().find_map(Role::from_certificate_name);
    let role = role.ok_or_else(|| WireError::Untrusted("the certificate names no role".into()))?;
    Ok((role, KeyId::of(&parsed.subject_public_key_info())))
}

fn unusable<E: std::fmt::Display>(field: &'static str) -> impl Fn(E) -> WireError {
    move |error| WireError::Untrusted(format!("unusable TLS {field}: {error}"))
}

/// The first message in each direction.
#[derive(Serialize, Deserialize)]
struct Greeting {
    id: String,
    coordinators: usize,
    /// Whether the sender is about to hang up, because the other end's key has been revoked.
    #[serde(default)]
    revoked: bool,
    /// The revoked keys of coordinators that the sender knows of.
    #[serde(default)]
    revocations: Vec<Revocation>,
}

/// Returns the connection if the process at its other end belongs to the same cluster, and neither end's key is
/// refused. `revoked` is the other end's key, if this end refuses it.
async fn greet(
    endpoint: &Endpoint,
    mut connection: Connection,
    revoked: Option<KeyId>,
) -> Result<Connection, WireError> {
    let ours = &endpoint.identity;
    connection
        .send(&Greeting {
            id: ours.id.clone(),
            coordinators: ours.coordinators,
            revoked: revoked.is_some(),
            revocations: endpoint.revocations(),
        })
        .await?;
    let greeting: Greeting = connection.recv().await?;
    if let Some(key) = revoked.or(greeting.revoked.then_some(endpoint.key)) {
        return Err(WireError::Revoked(key));
    }
    let theirs = ClusterIdentity { id: greeting.id, coordinators: greeting.coordinators };
    if *ours != theirs {
        return Err(Disagreement { ours: ours.clone(), theirs }.into());
    }
    endpoint.hear_revocations(greeting.revocations);
    Ok(connection)
}

#[test]
fn a_certificate_is_judged_without_the_machines_clock() {
    let directory = tempfile::tempdir().unwrap();
    let layout = crate::config::Layout { coordinators: vec!["127.0.0.1:0".into()] };
    let file = crate::config::init(directory.path(), &layout).unwrap().client();
    let Endpoint { connector, acceptor, .. } = crate::config::ClientConfig::load(&file).unwrap();
    for clock in [&connector.config().time_provider, &acceptor.config().time_provider] {
        assert_eq!(clock.current_time(), FixedTime.current_time());
    }
}

#[cfg(test)]
fn lone_listener() -> (Endpoint, Listener) {
    let directory = tempfile::tempdir().unwrap();
    let layout = crate::config::Layout { coordinators: vec!["127.0.0.1:0".into()] };
    let file = crate::config::init(directory.path(), &layout).unwrap().coordinator(1);
    let (mut config, endpoint) = crate::config::CoordinatorConfig::load(&file).unwrap();
    let listener = endpoint.listen(config.listen).unwrap();
    config.cluster.coordinators = vec![listener.address().to_string()];
    (Endpoint::new(&config.cluster).unwrap(), listener)
}

#[tokio::test]
async fn connections_that_never_finish_their_handshakes_keep_no_caller_out() {
    use tokio::io::AsyncWriteExt;

    let (caller, mut listener) = lone_listener();
    listener.handshakes = Handshakes::new(8);
    let mut idle = Vec::new();
    for number in 0..100 {
        idle.push(TcpStream::connect(listener.address()).await.unwrap());
        idle[number].write_all(&[22][..number % 2]).await.unwrap();
    }
    tokio::spawn(async move { listener.accept().await });

    caller.connect(1, Service::Status).await.unwrap();
}

#[tokio::test]
async fn a_caller_is_told_that_a_coordinator_has_another_release() {
    let (caller, mut listener) = lone_listener();
    let mut old = (**listener.endpoint.acceptor.config()).clone();
    old.alpn_protocols = vec![b"seedbed-backup/1".to_vec(), Service::Status.protocol().to_vec()];
    listener.endpoint.acceptor = Arc::new(old).into();
    tokio::spawn(async move { listener.accept().await });

    let error = caller.connect(1, Service::Backup).await.err().unwrap();

    assert!(error.to_string().contains("another release"), "{error}");
}

#[test]
fn only_the_clusters_own_authority_revokes_a_coordinator() {
    let [(ours, signed), (_, foreign)] = [(); 2].map(|()| {
        let directory = tempfile::tempdir().unwrap();
        let layout = crate::config::Layout { coordinators: vec!["127.0.0.1:0".into()] };
        let files = crate::config::init(directory.path(), &layout).unwrap();
        let load = || crate::config::ClientConfig::load(&files.client()).unwrap();
        let unaware = load();
        crate::config::revoke(&files, files.coordinator(1).to_str().unwrap()).unwrap();
        (unaware, load().revocations().remove(0))
    });

    ours.hear_revocations(vec![Revocation { key: foreign.key, ..signed.clone() }, foreign, signed.clone()]);

    assert_eq!(ours.revocations(), [signed]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_flood_from_one_address_keeps_no_other_out() {
    let (caller, mut listener) = lone_listener();
    listener.handshakes = Handshakes::new(2);
    // These would take their turns for longer than a caller waits.
    let mut flood = Vec::new();
    for _ in 0..600 {
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind("127.0.0.2:0".parse().unwrap()).unwrap();
        flood.push(socket.connect(listener.address()).await.unwrap());
    }
    tokio::spawn(async move { listener.accept().await });

    caller.connect(1, Service::Status).await.unwrap();
}

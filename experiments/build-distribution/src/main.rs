//! Sends one executable to many real depots over loopback TLS, with each machine's uplink throttled.
//!
//! Usage: `build-distribution EXECUTABLE WORKERS MBIT_PER_S DESIGN...`. The README lists the designs.

use std::net::SocketAddr;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use seedbed_fleet::builds::{BuildSource, Cache, Distributor, Pack, Sources, serve_pack};
use seedbed_fleet::config::{self, CoordinatorConfig, Layout, WorkerConfig};
use seedbed_fleet::wire::Endpoint;
use seedbed_format::Digest;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};

const COORDINATORS: usize = 3;
const ANY_PORT: &str = "127.0.0.1:0";

#[derive(Clone, Copy, PartialEq)]
enum Design {
    /// The product's own choice of sources. Every tenth worker may freeze after sending a megabyte.
    Product { freezes: bool },
    /// Every worker fetches from a coordinator.
    Star,
    /// A tree in which a worker serves others while it receives, or only once it has the whole pack.
    Tree { fanout: usize, pipelined: bool },
}

#[tokio::main]
async fn main() -> Result<()> {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    let [executable, workers, mbit_per_s, designs @ ..] = &arguments[..] else {
        bail!("usage: build-distribution EXECUTABLE WORKERS MBIT_PER_S DESIGN...");
    };
    let files = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: files.maximum, ..files })?;

    let executable = std::fs::read(executable)?;
    let started = Instant::now();
    let pack = Arc::new(Pack::new(&executable)?);
    let packing = started.elapsed();
    let directory = tempfile::tempdir()?;
    Cache::new(directory.path().into(), u64::MAX).insert(&pack)?;
    let (packed, unpacking) = (pack.bytes().len(), started.elapsed() - packing);
    let bytes_per_s = mbit_per_s.parse::<f64>()? * 1e6 / 8.0;
    println!(
        "{} bytes pack to {packed} in {packing:.2?} and unpack to disk in {unpacking:.2?}",
        executable.len()
    );

    for name in designs {
        let design = match name.split_once('-').unwrap_or((name, "")) {
            ("product", variant) => Design::Product { freezes: variant == "freezes" },
            ("star", _) => Design::Star,
            ("whole", fanout) => Design::Tree { fanout: fanout.parse()?, pipelined: false },
            ("pipelined", fanout) => Design::Tree { fanout: fanout.parse()?, pipelined: true },
            _ => bail!("there is no design `{name}`"),
        };
        let time = deliver(&pack, workers.parse()?, bytes_per_s, design).await?.as_secs_f64();
        println!(
            "{name}: {time:.2} s, the time of {:.1} copies over one link",
            time * bytes_per_s / packed as f64
        );
    }
    Ok(())
}

/// The time until the last worker has the whole pack.
async fn deliver(pack: &Arc<Pack>, workers: usize, bytes_per_s: f64, design: Design) -> Result<Duration> {
    let directory = tempfile::tempdir()?;
    let files =
        config::init(directory.path(), &Layout { coordinators: vec![ANY_PORT.into(); COORDINATORS] })?;
    let mut membership = WorkerConfig::load(&files.worker())?.0.cluster;
    let mut servers = JoinSet::new();
    for (id, address) in (1..).zip(&mut membership.coordinators) {
        let mut listener = CoordinatorConfig::load(&files.coordinator(id))?.1.listen(ANY_PORT.parse()?)?;
        *address = uplink(&mut servers, listener.address(), bytes_per_s, usize::MAX).await?.to_string();
        let pack = pack.clone();
        servers.spawn(async move {
            loop {
                let pack = pack.clone();
                tokio::spawn(serve_pack(listener.accept().await.connection, async |_| Some(pack)));
            }
        });
    }

    let endpoint = Endpoint::new(&membership)?;
    let mut machines = Vec::new();
    for index in 0..workers {
        let distributor = Distributor::new(endpoint.clone(), Cache::new(directory.path().join("cache"), 0));
        let listener = endpoint.listen(ANY_PORT.parse()?)?;
        let freezes = design == Design::Product { freezes: true } && index % 10 == 3;
        let allowance = if freezes { 1 << 20 } else { usize::MAX };
        let address = uplink(&mut servers, listener.address(), bytes_per_s, allowance).await?;
        servers.spawn(distributor.clone().serve(listener));
        machines.push((distributor, address, watch::Sender::new(false)));
    }

    let (machines, sources) = (Arc::new(machines), Arc::new(Mutex::new(Sources::new(COORDINATORS))));
    let (file, started) = (Digest::of(b"file"), Instant::now());
    let deliveries = (0..workers).map(|index| {
        let (machines, sources, pack) = (machines.clone(), sources.clone(), pack.clone());
        async move {
            let (distributor, address, has_pack) = &machines[index];
            let choose = async |failed| match design {
                Design::Product { .. } => {
                    sources.lock().unwrap().choose(Instant::now().into(), file, *address, failed)
                }
                Design::Tree { fanout, pipelined } if index / fanout >= COORDINATORS => {
                    let (_, address, has_pack) = &machines[index / fanout - COORDINATORS];
                    let _ = has_pack.subscribe().wait_for(|has_pack| pipelined || *has_pack).await;
                    BuildSource::Worker(*address)
                }
                Design::Star | Design::Tree { .. } => {
                    BuildSource::Coordinator((index % COORDINATORS) as u64 + 1)
                }
            };
            let (choose, manifest) = (&choose, pack.manifest());
            // Naming another digest makes the depot stop before unpacking, which real machines do side by side.
            let obtained = distributor.obtain(Digest::default(), file, |failed| async move {
                (manifest.clone(), choose(failed).await)
            });
            obtained.await.err().context("the depot unpacked the build")?;
            has_pack.send_replace(true);
            anyhow::Ok(())
        }
    });
    JoinSet::from_iter(deliveries).join_all().await.into_iter().collect::<Result<()>>()?;
    Ok(started.elapsed())
}

/// Puts a proxy before `server`, whose connections share one rate, and go silent after `allowance` bytes each.
async fn uplink(
    tasks: &mut JoinSet<()>,
    server: SocketAddr,
    bytes_per_s: f64,
    allowance: usize,
) -> Result<SocketAddr> {
    let listener = TcpListener::bind(ANY_PORT).await?;
    let (address, free_at) = (listener.local_addr()?, Arc::new(Mutex::new(Instant::now())));
    let relay = move |mut caller: TcpStream, free_at: Arc<Mutex<Instant>>| async move {
        let mut server = TcpStream::connect(server).await?;
        caller.set_nodelay(true).and(server.set_nodelay(true))?;
        let ((mut questions, mut to_caller), (mut answers, mut to_server)) = (caller.split(), server.split());
        let throttled = async {
            let (mut buffer, mut sent) = (vec![0; 32 << 10], 0);
            while sent < allowance {
                let count @ 1.. = answers.read(&mut buffer).await? else { return to_caller.shutdown().await };
                let due = {
                    let mut free_at = free_at.lock().unwrap();
                    // A little credit makes up for timers that fire late.
                    *free_at = (*free_at).max(Instant::now() - Duration::from_millis(5));
                    *free_at += Duration::from_secs_f64(count as f64 / bytes_per_s);
                    *free_at
                };
                sleep_until(due).await;
                to_caller.write_all(&buffer[..count]).await?;
                sent += count;
            }
            Ok(())
        };
        tokio::try_join!(tokio::io::copy(&mut questions, &mut to_server), throttled)
    };
    tasks.spawn(async move {
        while let Ok((caller, _)) = listener.accept().await {
            tokio::spawn(relay(caller, free_at.clone()));
        }
    });
    Ok(address)
}

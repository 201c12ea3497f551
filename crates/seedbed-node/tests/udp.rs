//! The real driver, on loopback.

use std::net::{SocketAddr, UdpSocket};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::mpsc::{self, Receiver, RecvError};

use seedbed_node::udp::{Options, UdpNode};
use seedbed_node::{Context, Label, Node, millis, secs};

/// Echoes datagrams, counts its boots on the disk, and sets timers on command. Its events are tokens.
struct Probe;

impl Node for Probe {
    type Config = ();
    type Command = Vec<(u64, bool)>;
    type Event = u64;

    fn boot(_: &(), cx: &mut Context<u64>) -> Self {
        let boots = cx.read("boots").map_or(1, |stored| stored[0] + 1);
        cx.publish("boots", &boots);
        cx.write("boots", &[boots]);
        cx.sync(boots.into());
        Probe
    }

    fn on_datagram(&mut self, cx: &mut Context<u64>, from: SocketAddr, payload: &[u8]) {
        cx.write("boots", &[100]);
        cx.send(from, payload, Label::NONE);
    }

    fn on_timer(&mut self, cx: &mut Context<u64>, token: u64) {
        cx.emit(&token);
    }

    fn on_synced(&mut self, cx: &mut Context<u64>, token: u64) {
        cx.emit(&token);
    }

    fn on_command(&mut self, cx: &mut Context<u64>, timers: Vec<(u64, bool)>) {
        for (delay, cancelled) in timers {
            let timer = cx.set_timer(millis(delay), delay);
            if cancelled {
                cx.cancel_timer(timer);
            }
        }
    }
}

fn spawn(disk: &Path) -> std::io::Result<(UdpNode<Probe>, Receiver<u64>)> {
    let (sender, events) = mpsc::channel();
    let options = Options { syncs_files: false, ..Options::new(([127, 0, 0, 1], 0).into(), disk) };
    Ok((UdpNode::spawn(&options, (), move |event| sender.send(event).unwrap_or_default())?, events))
}

fn next(events: &Receiver<u64>) -> u64 {
    events.recv_timeout(secs(60)).unwrap()
}

#[test]
fn timers_fire_in_order_unless_cancelled() {
    let dir = tempfile::tempdir().unwrap();
    let (node, events) = spawn(&dir.path().join("disk")).unwrap();
    assert_eq!(next(&events), 1);
    node.command(&vec![(10, false), (20, true), (30, false)]).unwrap();
    assert_eq!([next(&events), next(&events)], [10, 30]);
}

#[test]
fn a_restart_keeps_unsynced_writes_too_as_a_kill_does() {
    let dir = tempfile::tempdir().unwrap();
    let (node, events) = spawn(&dir.path().join("disk")).unwrap();
    assert_eq!(next(&events), 1);
    let (caller, mut echo) = (UdpSocket::bind("127.0.0.1:0").unwrap(), [0; 5]);
    caller.set_read_timeout(Some(secs(60))).unwrap();
    caller.send_to(b"hello", node.address()).unwrap();
    caller.recv(&mut echo).unwrap();
    assert_eq!(&echo, b"hello");
    node.stop().unwrap();

    let (node, events) = spawn(&dir.path().join("disk")).unwrap();
    assert_eq!(next(&events), 101);
    assert_eq!(node.published("boots"), Some(101u8));
    assert_eq!(node.published::<i16>("boots"), None);
}

#[test]
fn a_damaged_disk_is_refused_by_name() {
    let dir = tempfile::tempdir().unwrap();
    std::fs::write(dir.path().join("disk"), [0; 20]).unwrap();
    let error = spawn(&dir.path().join("disk")).err().unwrap().to_string();
    assert!(error.ends_with("disk: damaged, or not a node's disk"), "{error}");
}

#[test]
fn a_failed_sync_stops_the_node_unacknowledged() {
    let dir = tempfile::tempdir().unwrap();
    std::fs::create_dir(dir.path().join("disk.new")).unwrap();
    let (node, events) = spawn(&dir.path().join("disk")).unwrap();
    assert_eq!(events.recv_timeout(secs(60)), Err(mpsc::RecvTimeoutError::Disconnected));
    assert_eq!(node.stop().unwrap_err().kind(), std::io::ErrorKind::IsADirectory);
}

#[test]
fn a_disk_that_is_in_use_is_refused() {
    let dir = tempfile::tempdir().unwrap();
    let _first = spawn(&dir.path().join("disk")).unwrap();
    let error = spawn(&dir.path().join("disk")).err().unwrap().to_string();
    assert!(error.ends_with("disk: in use by another node"), "{error}");
}

/// Boots a node, and returns the count that it has synced.
fn boot(disk: &Path) -> u64 {
    let (_node, events) = spawn(disk).unwrap();
    next(&events)
}

#[test]
#[cfg(unix)]
fn a_disk_behind_a_link_gets_the_values_and_stays_private() {
    use std::os::unix::fs::{PermissionsExt, symlink};

    let dir = tempfile::tempdir().unwrap();
    let (volume, link) = (dir.path().join("volume"), dir.path().join("link"));
    symlink("volume", &link).unwrap();
    assert_eq!(boot(&link), 1);
    std::fs::set_permissions(&volume, PermissionsExt::from_mode(0o600)).unwrap();
    assert_eq!([boot(&link), boot(&volume)], [2, 3]);
    assert_eq!(std::fs::metadata(&volume).unwrap().permissions().mode() & 0o777, 0o600);
}

/// Greets the address in a command, and reports each datagram.
struct Greeter;

impl Node for Greeter {
    type Config = ();
    type Command = SocketAddr;
    type Event = ();

    fn boot(_: &(), cx: &mut Context<()>) -> Self {
        cx.emit(&());
        Greeter
    }

    fn on_command(&mut self, cx: &mut Context<()>, to: SocketAddr) {
        cx.send(to, b"hello", Label::NONE);
    }

    fn on_datagram(&mut self, cx: &mut Context<()>, _: SocketAddr, _: &[u8]) {
        cx.emit(&());
    }
}

#[test]
fn an_ipv4_node_reaches_a_mapped_address() {
    let (dir, peer) = (tempfile::tempdir().unwrap(), UdpSocket::bind("127.0.0.1:0").unwrap());
    let options = Options::new(([127, 0, 0, 1], 0).into(), dir.path().join("disk"));
    let node = UdpNode::<Greeter>::spawn(&options, (), drop).unwrap();
    let mapped = std::net::Ipv4Addr::LOCALHOST.to_ipv6_mapped();
    node.command(&(mapped, peer.local_addr().unwrap().port()).into()).unwrap();
    peer.set_read_timeout(Some(secs(60))).unwrap();
    assert_eq!(peer.recv(&mut [0; 8]).unwrap(), 5);
}

#[test]
fn the_events_of_the_turn_that_takes_the_stop_are_delivered() {
    let dir = tempfile::tempdir().unwrap();
    let options = Options::new(([127, 0, 0, 1], 0).into(), dir.path().join("disk"));
    // The node waits in its first event until a datagram is there, and then meets that and the stop together or in turn.
    let (sender, events) = mpsc::sync_channel(0);
    let node = UdpNode::<Greeter>::spawn(&options, (), move |()| sender.send(()).unwrap()).unwrap();
    let peer = UdpSocket::bind("127.0.0.1:0").unwrap();
    peer.send_to(b"hello", node.address()).unwrap();
    let (stopping, is_stopping) = mpsc::channel();
    let stopper = std::thread::spawn(move || stopping.send(()).map(|()| node.stop()));
    is_stopping.recv().unwrap();
    assert_eq!(events.iter().count(), 2);
    stopper.join().unwrap().unwrap().unwrap();
}

/// Writes a file of its own on command, and emits the command's size once that is synced.
struct Scribe(PathBuf);

impl Node for Scribe {
    type Config = PathBuf;
    type Command = u64;
    type Event = u64;

    fn boot(folder: &PathBuf, _: &mut Context<u64>) -> Self {
        Scribe(folder.clone())
    }

    fn on_datagram(&mut self, _: &mut Context<u64>, _: SocketAddr, _: &[u8]) {}

    fn on_synced(&mut self, cx: &mut Context<u64>, size: u64) {
        cx.emit(&size);
    }

    fn on_command(&mut self, cx: &mut Context<u64>, size: u64) {
        std::fs::write(self.0.join(size.to_string()), vec![1; size as usize]).unwrap();
        cx.sync(size);
    }
}

#[test]
#[ignore = "mounts a disk, so `.ci/faults` runs it as root in a mount namespace of its own"]
fn a_sync_is_confirmed_only_if_the_nodes_own_files_have_reached_their_disk() {
    let dir = tempfile::tempdir().unwrap();
    let shell = |script: &str| {
        let status = Command::new("sh").args(["-ec", script]).current_dir(&dir).status().unwrap();
        assert!(status.success(), "{script}");
    };
    // The disk claims 64 MiB, and its writes fail once it holds 16.
    shell(
        "mkdir backing 'own files' copy; mount -t tmpfs -o size=16m none backing; truncate -s 64m backing/image
         mkfs.ext4 -q backing/image; mount -o loop backing/image 'own files'",
    );
    let options = Options::new(([127, 0, 0, 1], 0).into(), dir.path().join("disk"));
    let (sender, events) = mpsc::channel();
    let on_event = move |size| sender.send(size).unwrap();
    let node = UdpNode::<Scribe>::spawn(&options, dir.path().join("own files"), on_event).unwrap();

    node.command(&1000).unwrap();
    assert_eq!(events.recv(), Ok(1000));
    // A copy of the disk is what a loss of power would leave.
    shell("cp backing/image image; mount -o loop image copy; cmp copy/1000 'own files/1000'; umount copy");

    node.command(&(32 << 20)).unwrap();
    assert_eq!(events.recv(), Err(RecvError));
    let error = node.stop().unwrap_err().to_string();
    assert!(error.contains("cannot flush the file system of") && error.contains("own files"), "{error}");
    shell("umount 'own files' backing");
}

/// Reports whether its clock stands while a command takes time, and whether it has moved since the last.
struct Dawdler(seedbed_node::VirtualTime);

impl Node for Dawdler {
    type Config = ();
    type Command = ();
    type Event = [bool; 2];

    fn boot(_: &(), cx: &mut Context<[bool; 2]>) -> Self {
        Self(cx.now())
    }

    fn on_datagram(&mut self, _: &mut Context<[bool; 2]>, _: SocketAddr, _: &[u8]) {}

    fn on_command(&mut self, cx: &mut Context<[bool; 2]>, (): ()) {
        let before = std::mem::replace(&mut self.0, cx.now());
        std::thread::sleep(millis(1));
        cx.emit(&[cx.now() == self.0, self.0 > before]);
    }
}

#[test]
fn the_clock_stands_during_a_turn_as_in_the_simulator() {
    let (folder, (sender, events)) = (tempfile::tempdir().unwrap(), mpsc::channel());
    let options = Options::new(([127, 0, 0, 1], 0).into(), folder.path().join("disk"));
    let node = UdpNode::<Dawdler>::spawn(&options, (), move |it| sender.send(it).unwrap()).unwrap();
    for _ in 0..2 {
        node.command(&()).unwrap();
        assert_eq!(events.recv_timeout(secs(60)), Ok([true; 2]));
    }
}

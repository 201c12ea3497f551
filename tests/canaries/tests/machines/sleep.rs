//! Which clocks and waits go on while a machine is suspended, as `clock_gettime(2)` and `timerfd_create(2)` say.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::os::fd::AsRawFd;
use std::thread;
use std::time::Duration;

use libc::{CLOCK_BOOTTIME, CLOCK_MONOTONIC, CLOCK_REALTIME};
use seedbed::prelude::*;
use seedbed::{Blocking, BlockingNode, Link};

pub const WAIT: Duration = secs(10);
const SLEEP: Duration = secs(100);

pub fn read(clock: libc::clockid_t) -> Duration {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: the pointer is valid.
    assert_eq!(unsafe { libc::clock_gettime(clock, &raw mut time) }, 0);
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}

/// Waits on a timerfd, or else in `clock_nanosleep`.
pub fn wait_on(clock: libc::clockid_t, is_absolute: bool, has_timer: bool) {
    let time = if is_absolute { read(clock) + WAIT } else { WAIT };
    let (setting, flags) = ([0, 0, time.as_secs(), time.subsec_nanos().into()], is_absolute.into());
    // SAFETY: the pointers are valid, and the setting has the layout of an `itimerspec`, whose second half is a `timespec`.
    unsafe {
        if has_timer {
            let timer = libc::timerfd_create(clock, 0);
            libc::timerfd_settime(timer, flags, setting.as_ptr().cast(), std::ptr::null_mut());
            assert_eq!(libc::read(timer, [0u8; 8].as_mut_ptr().cast(), 8), 8);
        } else {
            assert_eq!(
                libc::clock_nanosleep(clock, flags, setting[2..].as_ptr().cast(), std::ptr::null_mut()),
                0
            );
        }
    }
}

/// The ways to wait, each with whether it goes on during a sleep.
fn waits() -> Vec<(Box<dyn Fn() + Send>, bool)> {
    let mut waits: Vec<(Box<dyn Fn() + Send>, _)> = Vec::new();
    for clock in [CLOCK_MONOTONIC, CLOCK_BOOTTIME, CLOCK_REALTIME] {
        for (is_absolute, has_timer) in [(false, false), (false, true), (true, false), (true, true)] {
            let goes_on = clock == CLOCK_BOOTTIME || clock == CLOCK_REALTIME && is_absolute;
            waits.push((Box::new(move || wait_on(clock, is_absolute, has_timer)), goes_on));
        }
    }
    let on_monotonic: [fn(); 3] = [
        || thread::park_timeout(WAIT),
        // SAFETY: it is given no descriptor.
        || assert_eq!(unsafe { libc::poll(std::ptr::null_mut(), 0, WAIT.as_millis() as _) }, 0),
        || {
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
            runtime.block_on(async { tokio::time::sleep(WAIT).await });
        },
    ];
    waits.extend(on_monotonic.map(|wait| (Box::new(wait) as _, false)));
    waits
}

/// Reports, for each way to wait, whether it should go on, and the whole seconds that it took on three clocks.
struct Sleeper;

impl BlockingNode for Sleeper {
    type Config = ();
    type Command = ();
    type Event = (bool, [u64; 3]);

    fn main((): (), link: Link<Blocking<Self>>) {
        const CLOCKS: [libc::clockid_t; 3] = [CLOCK_MONOTONIC, CLOCK_BOOTTIME, CLOCK_REALTIME];
        link.publish("slept", &(read(CLOCK_BOOTTIME) - read(CLOCK_MONOTONIC)));
        for (wait, goes_on) in waits() {
            thread::spawn(move || {
                let before = CLOCKS.map(read);
                wait();
                link.emit(&(goes_on, [0, 1, 2].map(|at| (read(CLOCKS[at]) - before[at]).as_secs())));
            });
        }
        link.blocking_command();
    }
}

#[seedbed::test(seeds = 4)]
fn only_the_boot_clock_and_the_calendar_go_on(sim: &mut Sim<Blocking<Sleeper>>) -> Outcome {
    let ada = sim.start("ada", ());
    sim.run_for(secs(1))?;
    let going_on = waits().iter().filter(|(_, goes_on)| *goes_on).count();
    let at_waking = sim.watch(event!(took if *took == (true, [1, 101, 101])).times(going_on as _));
    let later =
        sim.watch(event!(took if *took == (false, [10, 110, 110])).times((waits().len() - going_on) as _));
    sim.suspend(ada);
    sim.run_for(SLEEP)?;
    sim.resume(ada);
    sim.wait(at_waking).within(millis(1))?;
    sim.wait(later).within(WAIT)?;

    let slept = |sim: &Sim<_>| sim.view().published::<Duration>(ada, "slept");
    sim.kill(ada);
    sim.restart(ada);
    sim.check_eq("the machine remembers its sleep", slept(sim), Some(SLEEP))?;
    sim.crash(ada);
    sim.restart(ada);
    sim.check_eq("a loss of power ends that", slept(sim), Some(Duration::ZERO))
}

/// Reads one connection. If it has a server, it writes a byte there at each command, and gives up on that after five seconds.
struct Writer;

impl BlockingNode for Writer {
    type Config = Option<SocketAddr>;
    type Command = ();
    type Event = usize;

    fn main(server: Option<SocketAddr>, link: Link<Blocking<Self>>) {
        let Some(server) = server else {
            let (mut stream, _) = TcpListener::bind("0.0.0.0:9000").unwrap().accept().unwrap();
            loop {
                link.emit(&stream.read(&mut [0]).unwrap());
            }
        };
        let (mut stream, patience) = (TcpStream::connect(server).unwrap(), 5000);
        // SAFETY: the pointer is to a value of that size.
        unsafe {
            libc::setsockopt(
                stream.as_raw_fd(),
                libc::SOL_TCP,
                libc::TCP_USER_TIMEOUT,
                (&raw const patience).cast(),
                4,
            )
        };
        loop {
            link.blocking_command();
            stream.write_all(&[0]).unwrap();
        }
    }
}

#[seedbed::test(seeds = 4)]
fn the_timers_of_tcp_stand_still(sim: &mut Sim<Blocking<Writer>>) -> Outcome {
    let server = sim.start("server", None);
    let laptop = sim.start("laptop", Some(sim.view().address(server)));
    sim.run_for(secs(1))?;
    sim.partition(&[laptop], &[server]);
    sim.command(laptop, ());
    sim.run_for(secs(1))?;
    sim.suspend(laptop);
    sim.never("it sends", sent!(seedbed::tcp::Data)).during(SLEEP)?;
    sim.heal();
    sim.resume(laptop);
    sim.wait(event!(1)).within(secs(3)).map(drop)
}

/// Has no threads. It reports its time when it boots, and a second later.
struct Clock;

impl Node for Clock {
    type Config = ();
    type Command = ();
    type Event = u64;

    fn boot((): &(), cx: &mut Context<u64>) -> Self {
        cx.emit(&cx.now().elapsed().as_secs());
        cx.set_timer(secs(1), 0);
        Self
    }

    fn on_timer(&mut self, cx: &mut Context<u64>, _: u64) {
        cx.emit(&cx.now().elapsed().as_secs());
    }

    fn on_datagram(&mut self, _: &mut Context<u64>, _: SocketAddr, _: &[u8]) {}

    fn on_command(&mut self, _: &mut Context<u64>, (): ()) {}
}

#[seedbed::test(seeds = 2)]
fn each_process_of_a_plain_node_takes_its_time_from_the_calendar(sim: &mut Sim<Clock>) -> Outcome {
    let ada = sim.start("ada", ());
    for boot in [0, 101, 202] {
        sim.wait(event!(time if *time == boot)).within(millis(1))?;
        sim.suspend(ada);
        sim.run_for(SLEEP)?;
        sim.resume(ada);
        sim.wait(event!(time if *time == boot + 1)).within(secs(1))?;
        [Sim::kill, Sim::crash][sim.seed() as usize % 2](sim, ada);
        sim.restart(ada);
    }
    Ok(())
}

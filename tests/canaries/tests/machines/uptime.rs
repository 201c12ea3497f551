//! A machine's uptime starts again after a loss of power, and runs on when only the process ends.

use std::time::Duration;

use seedbed::prelude::*;
use seedbed::{Link, Tokio, TokioNode};

fn read(clock: libc::clockid_t) -> Duration {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: the pointer is valid.
    assert_eq!(unsafe { libc::clock_gettime(clock, &raw mut time) }, 0);
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}

/// The whole seconds of the uptime, from everything that shows it.
fn uptimes() -> Vec<u64> {
    let clocks = [libc::CLOCK_MONOTONIC, libc::CLOCK_MONOTONIC_RAW, libc::CLOCK_BOOTTIME];
    let file = std::fs::read_to_string("/proc/uptime").unwrap();
    let stat = std::fs::read_to_string("/proc/stat").unwrap();
    let started: u64 = stat.split("btime ").nth(1).unwrap().trim().parse().unwrap();
    // SAFETY: the pointers are valid, and zeroes are a `sysinfo`.
    let (info, ticks, cycles) = unsafe {
        let mut info: libc::sysinfo = std::mem::zeroed();
        libc::sysinfo(&raw mut info);
        (info, libc::times(std::ptr::null_mut()), std::arch::x86_64::_rdtsc())
    };
    let others = [
        file.split('.').next().unwrap().parse().unwrap(),
        read(libc::CLOCK_REALTIME).as_secs() - started,
        info.uptime as u64,
        ticks as u64 / 100,
        cycles / 1_000_000_000,
    ];
    clocks.map(|clock| read(clock).as_secs()).into_iter().chain(others).collect()
}

/// Waits a second for a timerfd with an absolute deadline.
fn wait_for_timer(clock: libc::clockid_t) {
    let deadline = read(clock) + secs(1);
    let setting = [0, 0, deadline.as_secs(), deadline.subsec_nanos().into()];
    // SAFETY: the pointers are valid, and the setting has the layout of an `itimerspec`.
    unsafe {
        let timer = libc::timerfd_create(clock, 0);
        libc::timerfd_settime(timer, libc::TFD_TIMER_ABSTIME, setting.as_ptr().cast(), std::ptr::null_mut());
        assert_eq!(libc::read(timer, [0u8; 8].as_mut_ptr().cast(), 8), 8);
    }
}

/// Waits three seconds in three ways, and reports its uptimes.
struct Machine;

impl TokioNode for Machine {
    type Config = ();
    type Command = ();
    type Event = Vec<u64>;

    async fn run((): (), link: Link<Self>) {
        [libc::CLOCK_MONOTONIC, libc::CLOCK_BOOTTIME].into_iter().for_each(wait_for_timer);
        tokio::time::sleep(secs(1)).await;
        link.emit(&uptimes());
        link.command().await;
    }
}

/// The uptime that the node reports after the boot that has just begun.
fn next_uptime(sim: &mut Sim<Tokio<Machine>>) -> Outcome<u64> {
    let booted = sim.now();
    let uptimes = sim.wait(event!(_)).within(millis(3005))?.event;
    sim.check("its timers take their time", sim.now() - booted >= secs(3))?;
    sim.check("all show one uptime", uptimes.iter().all(|it| it.abs_diff(uptimes[0]) <= 1))?;
    Ok(uptimes[0])
}

#[seedbed::test(seeds = 20)]
fn only_a_loss_of_power_starts_the_uptime_again(sim: &mut Sim<Tokio<Machine>>) -> Outcome {
    let (ada, mut dice) = (sim.start("ada", ()), sim.dice("stops"));
    let mut uptime = next_uptime(sim)?;
    for _ in 0..8 {
        let (way, downtime) = (dice.below(6), 100 + dice.below(1000));
        match way {
            0 | 1 => sim.kill(ada),
            2 => sim.crash(ada),
            3 => (sim.kill(ada), sim.crash(ada)).1,
            4 => sim.wipe(ada),
            _ => sim.relocate(ada),
        }
        sim.run_for(secs(downtime))?;
        sim.restart(ada);
        let expected = if way < 2 { uptime + downtime + 3..uptime + downtime + 5 } else { 8..64 };
        uptime = next_uptime(sim)?;
        sim.check("the uptime follows the power", expected.contains(&uptime))?;
    }
    Ok(())
}

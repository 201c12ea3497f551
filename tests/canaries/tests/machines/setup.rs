//! A scenario gives each node arguments and an environment, and the C library keeps nothing of one node for another.

use std::ffi::{c_int, c_void};

use seedbed::prelude::*;
use seedbed::{Link, Setup, Tokio, TokioNode};

/// Reports its arguments and its environment, and then changes its environment.
struct Reporter;

impl TokioNode for Reporter {
    type Config = ();
    type Command = ();
    type Event = String;

    async fn run((): (), link: Link<Self>) {
        let arguments = Vec::from_iter(std::env::args().skip(1));
        link.emit(&format!("{arguments:?} {:?}", Vec::from_iter(std::env::vars())));
        // SAFETY: no other thread runs.
        unsafe { std::env::set_var("PORT", "changed") };
    }
}

#[seedbed::test(seeds = 1)]
fn each_boot_has_its_own_arguments_and_environment(sim: &mut Sim<Tokio<Reporter>>) -> Outcome {
    const GIVEN: &str = r#"["--name", "a b"] [("HOME", "/ada"), ("PORT", "1")]"#;
    let ada =
        sim.start_with("ada", (), Setup::new().args(["--name", "a b"]).env("PORT", 1).env("HOME", "/ada"));
    sim.wait(event!(text if text == GIVEN).on(ada)).within(millis(1))?;
    let bob = sim.start("bob", ());
    sim.wait(event!(text if text == "[] []").on(bob)).within(millis(1))?;
    sim.restart(ada);
    sim.wait(event!(text if text == GIVEN).on(ada)).within(millis(1))?;
    sim.set_up(ada, Setup::new().args([7]));
    sim.restart(ada);
    sim.wait(event!(text if text == r#"["7"] []"#).on(ada)).within(millis(1))?;
    Ok(())
}

/// Sorts more than the C library would sort on its stack, by the first of each pair.
struct Sorter;

impl TokioNode for Sorter {
    type Config = ();
    type Command = ();
    type Event = bool;

    async fn run((): (), link: Link<Self>) {
        unsafe extern "C" fn compare(one: *const c_void, other: *const c_void) -> c_int {
            // SAFETY: both are elements of `pairs`.
            unsafe { *one.cast::<c_int>() - *other.cast::<c_int>() }
        }
        let mut pairs = Vec::from_iter((0..1000).map(|index: c_int| [index * 7 % 10, index]));
        // SAFETY: the count and the size are those of `pairs`.
        unsafe { libc::qsort(pairs.as_mut_ptr().cast(), pairs.len(), 8, Some(compare)) };
        link.emit(&(pairs.is_sorted() && pairs[0] != pairs[1]));
    }
}

#[seedbed::test(seeds = 1)]
fn qsort_keeps_equal_elements_in_order(sim: &mut Sim<Tokio<Sorter>>) -> Outcome {
    sim.start("ada", ());
    sim.wait(event!(true)).within(millis(1))?;
    Ok(())
}

/// Reports the name of its thread, and as a tokio node also that of one which it has started first.
struct Named;

fn own_name() -> Option<String> {
    std::thread::current().name().map(Into::into)
}

impl TokioNode for Named {
    type Config = ();
    type Command = ();
    type Event = [Option<String>; 2];
    const MAY_RETURN: bool = true;

    async fn run((): (), link: Link<Self>) {
        let other = std::thread::spawn(own_name).join().unwrap();
        link.emit(&[own_name(), other]);
    }
}

impl Node for Named {
    type Config = ();
    type Command = ();
    type Event = [Option<String>; 2];

    fn boot((): &(), cx: &mut Context<Self::Event>) -> Self {
        cx.emit(&[own_name(), None]);
        Self
    }

    fn on_datagram(&mut self, _: &mut Context<Self::Event>, _: std::net::SocketAddr, _: &[u8]) {}
}

#[seedbed::test(seeds = 1)]
fn only_the_main_thread_is_called_main(sim: &mut Sim<Named>) -> Outcome {
    for (start, name) in [Sim::start_as::<Tokio<Named>>, Sim::start].into_iter().zip(["ada", "bob"]) {
        let node = start(sim, name, ());
        for _ in 0..2 {
            let names = sim.wait(event!(_).on(node)).within(secs(1))?.event;
            sim.check_eq("as in any program", names, [Some("main".into()), None])?;
            sim.restart(node);
        }
    }
    Ok(())
}

/// Reports the hour at the start of 1970 in its time zone, by `ctime_r` and then by `localtime`.
struct Zoned;

impl TokioNode for Zoned {
    type Config = ();
    type Command = ();
    type Event = (String, i32);

    async fn run((): (), link: Link<Self>) {
        let mut text = [0u8; 26];
        // SAFETY: the text has that length.
        let hour = unsafe { (libc::ctime_r(&0, text.as_mut_ptr().cast()), (*libc::localtime(&0)).tm_hour).1 };
        link.emit(&(String::from_utf8_lossy(&text[11..13]).into(), hour));
    }
}

#[seedbed::test(seeds = 1)]
fn no_node_gets_the_time_zone_of_another(sim: &mut Sim<Tokio<Zoned>>) -> Outcome {
    for (zone, hour) in [("EST5", 19), ("UTC0", 0), ("CET-1", 1)] {
        sim.start_with(zone, (), Setup::new().env("TZ", zone));
        let hours = sim.wait(event!(_)).within(secs(1))?.event;
        sim.check_eq("its own", hours, (format!("{hour:02}"), hour))?;
    }
    Ok(())
}

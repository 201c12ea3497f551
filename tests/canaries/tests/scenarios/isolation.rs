//! No attempt can open or use a real socket, even where nothing traps its system calls.
//!
//! Each build here runs in a network namespace of its own, which has no route and no interface that is up.

use seedbed::prelude::*;
use seedbed_format::{Attempt, Choices};
use seedbed_runner::{Error, Runner};

use crate::fixture::{events, run, runner_with};
use crate::seal::without_guards;

/// The descriptor at which the build inherits a socket, which leads to its runner.
const INHERITED: i64 = 9;

/// Makes system calls without the C library, and emits their results.
struct Burglar;

fn raw_call(mut number: i64, [first, second]: [i64; 2]) -> i64 {
    // SAFETY: none of the calls is given memory.
    unsafe {
        std::arch::asm!(
            "syscall", inout("rax") number, in("rdi") first, in("rsi") second, in("rdx") 0, in("r10") 0, in("r8") 0,
            in("r9") 0, out("rcx") _, out("r11") _,
        );
    }
    number
}

impl Node for Burglar {
    type Config = ();
    type Command = ();
    type Event = [i64; 5];

    fn boot((): &(), cx: &mut Context<Self::Event>) -> Self {
        const X32: i64 = 0x4000_0000;
        let udp = [libc::AF_INET, libc::SOCK_DGRAM].map(i64::from);
        cx.emit(&[
            raw_call(libc::SYS_socket, udp).min(0),
            raw_call(libc::SYS_socket | X32, udp).min(0),
            raw_call(libc::SYS_io_uring_setup, [1, 0]),
            raw_call(libc::SYS_connect, [INHERITED, 0]),
            raw_call(libc::SYS_fcntl, [INHERITED, libc::F_GETFD.into()]),
        ]);
        Self
    }

    fn on_datagram(&mut self, _: &mut Context<Self::Event>, _: std::net::SocketAddr, _: &[u8]) {}
}

#[seedbed::scenario]
fn burglary(sim: &mut Sim<Burglar>) -> Outcome {
    sim.start("ada", ());
    Ok(())
}

fn runner_without_a_network() -> Runner {
    let wrapper = ["unshare", "--map-root-user", "--net", "sh", "-c", r#"exec "$@" 9<&0"#, "sh"];
    runner_with(|options| options.wrapper = wrapper.map(Into::into).into())
}

#[test]
fn a_call_that_nothing_traps_gets_no_socket() {
    let results = without_guards(|| events(&mut runner_without_a_network(), &run("burglary", &[])).1);

    let (refused, closed) = (-libc::EACCES, -libc::EBADF);
    assert_eq!(results, [format!("{:?}", [refused, refused, refused, refused, closed])]);
}

#[test]
fn without_the_filter_every_place_but_loopback_is_refused() {
    use seccompiler::{BpfProgram, SeccompAction, SeccompFilter, TargetArch};
    without_guards(|| {
        let (denied, refusal) =
            ([(libc::SYS_seccomp, Vec::new())].into(), SeccompAction::Errno(libc::EPERM as u32));
        let filter = SeccompFilter::new(denied, SeccompAction::Allow, refusal, TargetArch::x86_64).unwrap();
        // The library's own call would begin with a `prctl`, which this thread is denied.
        let filter = BpfProgram::try_from(filter).unwrap();
        let program =
            libc::sock_fprog { len: filter.len() as u16, filter: filter.as_ptr().cast_mut().cast() };
        // SAFETY: the program outlives the call.
        let status = unsafe { libc::syscall(libc::SYS_seccomp, libc::SECCOMP_SET_MODE_FILTER, 0, &program) };
        assert_eq!(status, 0);
        let mut runner = runner_without_a_network();

        for settings in [&[][..], &[("default_place", "internet")]] {
            let attempt = Attempt {
                log: Some(Default::default()),
                ..Attempt::new(run("burglary", settings), Choices::Strategy)
            };
            let refused = runner.attempt(&attempt, |entry| panic!("nothing may happen, but {entry:?} did"));
            let is_explained = |why: &str| {
                why.contains("refuses a seccomp filter") && why.contains("default_place=loopback")
            };
            assert!(matches!(&refused, Err(Error::Input(why)) if is_explained(why)), "{refused:?}");
        }
        // Here the node does get its socket, so it is the filter that refuses it in the other test.
        let results = events(&mut runner, &run("burglary", &[("default_place", "loopback")])).1;
        assert!(results[0].starts_with("[0, "), "{results:?}");
    });
}

//! Every machine shows one processor, which has no entropy, and whose cycle counts jitter repeatably.

use std::arch::asm;
use std::arch::x86_64::{__cpuid, _rdtsc, _xgetbv};
use std::collections::BTreeSet;

use seedbed::{Link, Outcome, Sim, Tokio, TokioNode, event, millis};

use crate::fixture::{events, run, runner};

struct Prober;

impl TokioNode for Prober {
    type Config = ();
    type Command = ();
    type Event = String;

    async fn run((): (), link: Link<Self>) {
        let has_entropy = is_x86_feature_detected!("rdrand") || is_x86_feature_detected!("rdseed");
        link.emit(&format!("{has_entropy} {}", is_x86_feature_detected!("sse3")));
        // SAFETY: every x86-64 processor has the instruction.
        let steps = BTreeSet::from_iter((0..100).map(|_| unsafe { _rdtsc().abs_diff(_rdtsc()) }));
        link.emit(&format!("{} {steps:?}", steps.len() > 20));
    }
}

#[seedbed::scenario]
fn probes_the_processor(sim: &mut Sim<Tokio<Prober>>) -> Outcome {
    sim.start("ada", ());
    sim.run_for(millis(1))
}

#[test]
fn the_processor_lists_no_entropy_and_its_jitter_repeats() {
    let seen = || events(&mut runner(), &run("probes_the_processor", &[])).1;
    let first = seen();
    assert_eq!(first[0], r#""false true""#);
    if runner().withheld().is_empty() {
        assert!(first[1].starts_with("\"true"), "{}", first[1]);
        assert_eq!(seen(), first);
    }
}

/// The model, some features, the size of a cache and an approximate reciprocal.
fn identity() -> String {
    let features = [
        is_x86_feature_detected!("avx2"),
        is_x86_feature_detected!("sha"),
        is_x86_feature_detected!("avx512f"),
    ];
    let mut third = 3f32;
    // SAFETY: these tests need AVX, and the instruction touches only its operand.
    let (states, cache) = unsafe {
        asm!("rcpss {0}, {0}", inout(xmm_reg) third);
        (_xgetbv(0), libc::sysconf(libc::_SC_LEVEL2_CACHE_SIZE))
    };
    format!("{:x} {features:?} {states} {cache} {third}", __cpuid(1).eax)
}

struct Identifier;

impl TokioNode for Identifier {
    type Config = ();
    type Command = ();
    type Event = String;

    async fn run((): (), link: Link<Self>) {
        link.emit(&identity());
    }
}

#[seedbed::scenario]
fn identifies(sim: &mut Sim<Tokio<Identifier>>) -> Outcome {
    sim.start("ada", ());
    sim.run_for(millis(1))
}

#[seedbed::scenario(params(processor = "native"))]
fn identifies_natively(sim: &mut Sim<Tokio<Identifier>>) -> Outcome {
    sim.start("ada", ());
    sim.run_for(millis(1))
}

#[test]
fn a_node_finds_the_profile_unless_its_run_or_its_scenario_opts_out() {
    let mut runner = runner();
    let mut seen = |scenario, parameters| events(&mut runner, &run(scenario, parameters)).1.remove(0);
    let (profile, native) =
        (r#""306c3 [true, false, false] 7 262144 0.33333334""#, format!("{:?}", identity()));
    assert_eq!(seen("identifies", &[("processor", "native")]), native);
    assert_eq!(seen("identifies", &[]), profile);
    assert_eq!(seen("identifies_natively", &[]), native);
    assert_eq!(seen("identifies_natively", &[("processor", "haswell")]), profile);
    let error = runner.run(&run("identifies", &[("processor", "zen")])).unwrap_err().to_string();
    assert!(error.contains("`haswell` or `native`"), "{error}");
}

/// Asks one question twice, in the form that is diverted and in one that is trapped, with a value in the red zone and the carry set.
fn ask_both_ways(leaf: u32, subleaf: u32) -> [[u64; 6]; 3] {
    macro_rules! ask {
        ($between:literal) => {{
            let (eax, ebx, ecx, edx, kept, carry): (u64, u64, u64, u64, u64, u64);
            // SAFETY: `rbx` is put back.
            unsafe {
                asm!("mov qword ptr [rsp - 8], 77", "xor esi, esi", "stc", "mov r9, rbx", $between, "cpuid", "xchg r9, rbx",
                    "setc sil", "mov rdi, [rsp - 8]", inout("rax") u64::from(leaf) => eax, out("r9") ebx,
                    inout("rcx") u64::from(subleaf) => ecx, out("rdx") edx, out("rdi") kept, out("rsi") carry);
            }
            [eax, ebx, ecx, edx, kept, carry]
        }};
    }
    [ask!(""), ask!(""), ask!("nop")]
}

#[seedbed::test(seeds = 1)]
fn a_remembered_answer_is_the_trapped_one_and_disturbs_nothing(sim: &mut Sim<Tokio<Identifier>>) -> Outcome {
    for leaf in (0..16).chain(0x8000_0000..0x8000_0009) {
        for answers in (0..6).map(|subleaf| ask_both_ways(leaf, subleaf)) {
            assert_eq!(answers, [answers[2]; 3]);
        }
    }
    sim.start("ada", ());
    sim.wait(event!(_)).within(millis(1)).map(drop)
}

/// Executes each form of the approximate instructions on some numbers. Each result is a whole register that began as ones.
#[target_feature(enable = "avx")]
fn approximate(numbers: &[f32; 8]) -> Vec<[f32; 8]> {
    #[repr(align(32))]
    struct Aligned([f32; 8]);
    let numbers = Aligned(*numbers);
    macro_rules! forms {
        ($($form:literal)*) => { vec![$({
            let mut result = [1f32; 8];
            // SAFETY: both arrays have the size of a register. The index makes the same address as the base alone.
            unsafe {
                asm!("vmovups ymm9, [rdi]", "vmovups ymm2, [r10 + 8]", $form, "vmovups [rdi], ymm9", "vzeroupper",
                    in("rdi") &mut result, in("r10") (&raw const numbers.0).byte_sub(8), in("rcx") 2usize, clobber_abi("C"));
            }
            result
        }),*] };
    }
    forms!(
        "rcpps xmm9, xmm2" "rcpss xmm9, [r10 + 8]" "rsqrtps xmm9, [r10 + rcx * 4]" "rsqrtss xmm9, xmm2"
        "vrcpps xmm9, xmm2" "vrcpps ymm9, [r10 + 8]" "vrsqrtps ymm9, ymm2" "vrsqrtps xmm9, [r10 + rcx * 4]"
        "vrcpss xmm9, xmm2, xmm2" "vrsqrtss xmm9, xmm2, [r10 + 8]"
    )
}

struct Approximator;

impl TokioNode for Approximator {
    /// The bits of numbers, since a NaN does not equal its copy.
    type Config = Vec<[u32; 8]>;
    type Command = ();
    type Event = Vec<u32>;

    async fn run(inputs: Vec<[u32; 8]>, link: Link<Self>) {
        // SAFETY: these tests need AVX.
        let results = inputs.iter().flat_map(|bits| unsafe { approximate(&bits.map(f32::from_bits)) });
        link.emit(&results.flatten().map(f32::to_bits).collect());
    }
}

#[seedbed::scenario]
fn approximates(sim: &mut Sim<Tokio<Approximator>>) -> Outcome {
    let edges = [0.0, -0.0, 1e-40, -1e-40, f32::INFINITY, f32::NEG_INFINITY, f32::MAX, f32::NAN];
    let mut dice = fastrand::Rng::with_seed(1);
    let drawn = (0..40).map(|_| [(); 8].map(|()| (dice.f32() - 0.3) * 2f32.powi(dice.i32(-100..100))));
    let turned = (0..8).map(|turn| std::array::from_fn(|lane| edges[(lane + turn) % 8]));
    sim.start("ada", turned.chain(drawn).map(|numbers| numbers.map(f32::to_bits)).collect());
    sim.wait(event!(_)).within(millis(1)).map(drop)
}

#[test]
fn approximate_instructions_are_computed_within_their_bound_of_the_real_ones() {
    let [computed, real] = ["haswell", "native"].map(|processor| {
        let text = events(&mut runner(), &run("approximates", &[("processor", processor)])).1.remove(0);
        Vec::from_iter(
            text.trim_matches(['[', ']']).split(", ").map(|bits| f32::from_bits(bits.parse().unwrap())),
        )
    });
    assert_eq!([computed.len(), real.len()], [48 * 10 * 8; 2]);
    for (place, (computed, real)) in computed.into_iter().zip(real).enumerate() {
        let is_close = computed.to_bits() == real.to_bits() || (computed / real - 1.0).abs() < 0.0004;
        assert!(is_close, "number {place} is {computed}, and really {real}");
    }
}

/// The first run takes long enough to end the repeats of every run, and only the second has the leak.
#[test]
fn a_pass_that_used_the_processors_entropy_is_always_repeated() {
    use seedbed_format::{Plan, RunOutcome, Seeds, Series};
    let series = |scenario, name: &str, value: &str| {
        let mut series = Series::new(scenario, Seeds::only(1));
        series.settings.insert(name.into(), value.parse().unwrap());
        series
    };
    let plan =
        Plan::new(vec![series("echo", "datagrams", "1500000"), series("canary", "case", "hardware-random")])
            .unwrap();
    let (build, mut outcomes) =
        (seedbed_runner::Build::open(&std::env::current_exe().unwrap()).unwrap(), Vec::new());
    let judge = |_, judged: seedbed_runner::JudgedRun| {
        outcomes.push(judged.verdict.outcome);
        Ok::<_, seedbed_runner::Error>(())
    };
    seedbed_runner::Jobs::new(std::num::NonZeroUsize::MIN)
        .execute(&build, &Default::default(), &plan, judge)
        .unwrap();
    assert_eq!(outcomes, [RunOutcome::Pass, RunOutcome::Diverged]);
}

struct Parker;

impl seedbed::BlockingNode for Parker {
    type Config = ();
    type Command = ();
    type Event = ();

    fn main((): (), _: Link<seedbed::Blocking<Self>>) {
        loop {
            std::thread::park();
        }
    }
}

#[seedbed::scenario]
fn parks(sim: &mut Sim<seedbed::Blocking<Parker>>) -> Outcome {
    sim.start("ada", ());
    sim.run_for(millis(1))
}

#[test]
fn a_stripped_build_has_the_same_traps_and_says_what_it_lacks() {
    let directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let (own, stripped) = (std::env::current_exe().unwrap(), directory.path().join("stripped"));
    assert!(
        std::process::Command::new("strip").arg(own).arg("-o").arg(&stripped).status().unwrap().success()
    );
    let build = seedbed_runner::Build::open(&stripped).unwrap();
    let mut stripped = seedbed_runner::Runner::start(&build, Default::default()).unwrap();
    assert_eq!(events(&mut stripped, &run("probes_the_processor", &[])).1[0], r#""false true""#);
    let blind = stripped.run(&run("parks", &[])).unwrap();
    assert_eq!(blind.verdict.outcome, seedbed_format::RunOutcome::Inconclusive);
    assert!(blind.unfinished[0].contains("a stripped build"), "{:?}", blind.unfinished);
    let warns =
        |runner: seedbed_runner::Runner| runner.warnings().any(|warning| warning.contains("no-deadlock"));
    assert_eq!([stripped, runner()].map(warns), [true, false]);
}

/// Gives its worker ten million cycles to end.
struct CycleWatcher;

impl seedbed::BlockingNode for CycleWatcher {
    type Config = ();
    type Command = ();
    type Event = bool;

    fn main((): (), link: seedbed::Link<seedbed::Blocking<Self>>) {
        // SAFETY: every x86-64 processor has the instruction.
        let cycles = || unsafe { _rdtsc() };
        let (worker, start) = (std::thread::spawn(|| {}), cycles());
        while !worker.is_finished() && cycles() - start < 10_000_000 {}
        link.emit(&worker.is_finished());
        link.blocking_command();
    }
}

#[seedbed::test(seeds = 2)]
fn other_threads_run_while_one_watches_the_cycle_counter(
    sim: &mut Sim<seedbed::Blocking<CycleWatcher>>,
) -> Outcome {
    sim.start("ada", ());
    sim.wait(event!(true)).within(seedbed::secs(1)).map(drop)
}

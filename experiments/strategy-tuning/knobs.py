"""Rewrites a scratch checkout so that the odds of `guided` and `dense` come from the variable KNOBS."""

import re
from pathlib import Path

STRATEGY = Path("crates/seedbed-sim/src/strategy")
DENSE = """random::Rates { drop: k("D_DROP"), duplicate: k("D_DUPLICATE"), delay: k("D_DELAY"),
    lateness: ms("D_LATENESS")..seedbed_node::secs(2), restart_gap: ms("D_RESTART"), pause_gap: Some(ms("D_PAUSE")),
    partition_gap: Some(ms("D_PARTITION")), outage: seedbed_node::millis(1)..ms("D_OUTAGE") }"""
READER = """
const NAMES: &[&str] = &[%s];
static KNOBS: [std::sync::atomic::AtomicU64; 64] = [const { std::sync::atomic::AtomicU64::new(0) }; 64];
#[inline(always)]
fn knob(name: &str) -> &'static std::sync::atomic::AtomicU64 { &KNOBS[NAMES.iter().position(|n| *n == name).unwrap()] }
#[inline(always)]
pub(crate) fn k(name: &str) -> u64 { knob(name).load(std::sync::atomic::Ordering::Relaxed) }
fn ms(name: &str) -> std::time::Duration { seedbed_node::millis(k(name)) }
fn set_knobs(run: &Run) {
    for (name, value) in run.parameters["knobs"].split(',').filter_map(|pair| pair.split_once(':')) {
        knob(name).store(value.parse().unwrap(), std::sync::atomic::Ordering::Relaxed);
    }
}
"""


def rewrite(path: Path, pattern: str, replacement: str) -> None:
    path.write_text(re.sub(pattern, replacement, path.read_text(), flags=re.DOTALL))


def main() -> None:
    names = re.findall(r"const (\w+):", (STRATEGY / "guided/odds.rs").read_text()) + re.findall(
        r'"(D_\w+)"', DENSE
    )
    for name in ("mod", "temper", "tricks"):
        rewrite(STRATEGY / f"guided/{name}.rs", r"odds::([A-Z_]+)", r'crate::strategy::k("\1")')
    temper, top = STRATEGY / "guided/temper.rs", STRATEGY / "mod.rs"
    rewrite(temper, r"const RATES: (\[.*?\]) = (\[.*?\]);", r"fn rates() -> \1 { \2 }")
    rewrite(temper, r"\bRATES\b", "rates()")
    rewrite(top, r"random::DENSE", DENSE)
    rewrite(top, r"(    let dice = Dice::new)", r"set_knobs(run);\1")
    top.write_text(top.read_text() + READER % ", ".join(f'"{name}"' for name in names))
    rewrite(STRATEGY / "../sim/mod.rs", r"else (\{\s*sim\.reject)", r'else if name != "knobs" \1')
    knobs = '("knobs".into(), std::env::var("KNOBS").unwrap()), '
    rewrite(Path("benches/catch/src/cell.rs"), r'(\("defect"\.into)', knobs + r"\1")


main()

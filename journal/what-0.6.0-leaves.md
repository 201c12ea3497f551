# What 0.6.0 leaves

## Wrong answers with a fix left to try

| Bug | Why it stays |
| --- | --- |
| [NV5](bugs/NV5-unreached-values-are-excused.md), a false green of twin runs | The sound fix needs a salt that begins at a given instant. The quick one would take the answer from most harmless edits |
| NW4, three leaks that the small kit misses | Not attempted |
| NW5, a wrong failure of the small kit | Its monitor cannot see a boot that is pending |
| AB3 and AB4, planted defects that no stock check catches | They are older than this release |

[The known issues](../README.md#known-issues) have the other open bugs. Each of the last testers found five to seven new ones in half an hour, so more remain.

## Goals that were missed

| Subject | Where the numbers are |
| --- | --- |
| The storms, the cost of a night, shrinking, the groups of a red sweep, and a first compilation, which costs more than in 0.5.0 | [The figures](figures-of-0.6.0.md) |
| A green night on 1,000 machines. Both were red, and the green one had 31 | [On 1,000](two-nights-on-1000-machines.md), and [on 31](the-night-of-0.6.0.md) |
| A refactoring that twin runs pass. One that reorders anything has no answer | [Twin runs](twin-runs-under-one-schedule.md) |
| Eight of ten bugs planted for the small kit. Two were caught and shrunk in time | [The small kit](small-kit.md) |
| Finding the public reports with nothing scripted, and send errors for one destination, which are not built | [Weak machines](weak-machines-on-0.6.0.md) |
| CI in 20 minutes. It takes about 29 | [CI](ci-side-by-side.md) |

## Checks that were not made

- **`.ci/slow` has never run as one script.** Some of its steps passed alone, on commits of the release's last hours: the eleven mutants, the repaired `discv5` crate, the newest system and `.ci/small-kit`.
  The emulated processors, the installation from packages and the slow cases of open bugs had not ended, or not begun, when this was written.
- [A newcomer](newcomer.md) found and kept a race, but did not confirm a fix: compiling on a crowded machine took the time.
- Of [709 earlier cases](cases-on-0.6.0.md), 179 did not run and 15 ran out of time. None that ran showed a regression.
- No tester has tried the fixes of NU, NV, NW, SN, SQ1, SX1 and SX2, or those of NA to NL. Nor has one tried go-ethereum, the tuning with kept counts, or the fleet's measures against slow machines.
- Many tests of this release were never seen to fail without their fixes. Not every entry says so.
- The tests have not run on two cores. go-ethereum has no automated test, and three of its groups are not traced.
- No harmless edit of the `discv5` crate has had more than 400 twin runs, and none has had any since the fixes of NV2 to NV4. No fresh regressions were planted in it.
- The faults' dial has no measured catch rates, and the switches that are off by default were not reviewed.

The suite's reader was tried on 29 ways of saving one file. It gave the same verdicts for 23, and named the fault in the other six: three that are not TOML, an empty file, and a reason that was empty or missing.

## Lines

Against 0.5.0, the crates' `src/` folders lost about 11,200 lines and gained 37,600, with their unit tests and with moved code counted where git did not follow it.

## The commit of each new format

| Format | Commit |
| --- | --- |
| Files, 6. A build's protocol, 4. The simulator's rules, 4 | a08fc1cc |
| Coordinator data and backups, 6. The fleet's protocols, 7 | 6772f07f |
| The samples of all of these | cfe8048d |

Later commits of 0.6.0 added to these without a new number, so only its last commit defines them.

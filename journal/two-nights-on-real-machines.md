# Two nights on real machines

## The question

Stand-in workers on one machine show that the leader keeps up. They have no links, fetch no build and execute nothing. So only real machines can answer this:
does a night with real workers, links and builds end within 1.15 × max(work ÷ cores, longest run) + 10 s on 1,000 of them, from cold caches, and without the
unprovoked elections that [0.1.0 had](the-night.md) (K30, K64)? And does it give the same hashes when the leader and a tenth of the workers are lost at the peak?

The plan is one rehearsal on 30 machines with a fortieth of the night, and then both nights on one set of 1,000. A pull request with a new build and a defect is submitted during the first.

## What we got

**Only 500 machines could be had,** so the question stands for 1,000. They were three coordinators and a client with eight cores each, and 496 workers with one. All were AMD family 25, and their traffic goes through
tunnels that use their cores. Each night was all of `suites/nightly.toml` at 8c65f707, tuned: 40,000 runs and 20,000 small ones. Each ran once, from empty caches.

| | Rehearsal, 26 workers | First night | Second night |
| --- | --: | --: | --: |
| Lost at 100 s | Nothing | Nothing | The leader and 50 workers |
| The first verdict, s | 2.4 | 2.4 | 1.5 |
| The last verdict, s | 154 | 282 | 311 |
| The report, s | 154 | **331** | 369 |
| Allowed, s | 159 | 315 | 412, and the longest interrupted run |
| Work, core-s | 3,373 | 131,637 | 132,024 |

- **The first night missed its bound by 5%.** Dispatching took 1.06 times work ÷ cores, three pull requests included. But the night was red, and the client then polished for about 45 s, mostly two large failures that hardly shrank.
  Those had been known for 40 and 150 s, so polishing [now begins while the sweep runs](the-end-of-a-sweep.md).
- **The correct node failed three runs:** [QL1](bugs/QL1-first-payload-taken-for-an-update.md), [QL2](bugs/QL2-another-lookup-taken-for-the-join.md) and [QL3](bugs/QL3-recall-once-a-night.md). Thousands of runs on one machine had shown none of them.
- **Both nights gave the same 60,000 hashes,** and 6,033 audits matched. So did 416 runs that were repeated on AMD family 26.
- **There was no unprovoked election.** The leader's loss left a gap of 1.3 s between verdicts. It had held at most 511 MiB.
- **The pull requests,** each with a new build and another defect, showed a shrunk failure within 3 s, and had their red reports after 9.3, 16.5 and 21.9 s.
- **Storms took 47 to 145 s,** with a median of 73.
- **The estimate of the time left is poor.** It counts runs, and the small ones go first, so it said 20 s when 270 were left.

## A third night

Polishing now overlaps the sweep, and the three alarms are mended. One machine cannot show whether the whole night then meets its bound, and is green. So the first night is repeated
at the same size, since 1,000 machines still cannot be had.

It ran once, at e7acc3fb, tuned, from empty caches.

- **It met its bound.** The report came after 310.6 s, 0.1 s after the last verdict. Its 143,597 core-seconds of work allow 342.9 s.
- **It was not green.** The reference node failed `lookup-finds-closest` in 8 of 60,000 runs, all in one group and among 148 to 475 nodes. The first two nights had passed those seeds. It was a bug of the node, [JD7](bugs/JD7-seeds-pushed-out.md).
  With its fix those eight pass, but the whole night has not run again.
- Three pull requests had their red reports after 8.3, 9.6 and 19.8 s.
- There was no election, no gap between verdicts of over 0.91 s, and no mismatch in 3,017 audits. Storms took 43 to 121 s, with a median of 74.

# Testing the `discv5` crate with no list

## The problem

Over half of the unchanged crate's runs fail, so its sweeps need a list. An entry names a symptom. It hides any new bug with that symptom, and a known defect can show by another ([AA33](bugs/AA33-large-sweep-discv5-crate.md)).
A copy with the defects repaired needs no list, but it failed too: 16 of 1,500 runs of `network`, and 7 of 800 of `lighthouse` and `reth`.

## What those failures were

Each kind was traced by its log and the crate's source, so the causes are model-labelled.

| Failures | Cause | Now |
| --: | --- | --- |
| 22 | The crate joins parts from two boots | A repair |
| 1 | The repair for a changed total ignored a whole second answer | The same repair |
| 2 | `pong_revives_peer_unpinged`, [a new defect](bugs/MF7-unlisted-neglected-peer.md) | A repair |
| 2 | False alarms, [MF5](bugs/MF5-batch-over-a-limit.md) and [MF6](bugs/MF6-address-learnt-inside-a-handshake.md) | Fixed |

## Repairing the parts

| Option | Result |
| --- | --- |
| Ignore a part whose total differs from the first's | A restarted peer's whole answer is ignored |
| Begin again at a part with another total or key | A part that was seen before the new beginning still counted as a copy. With that mended, crossed handshakes gave two answers whose parts took turns, and neither completed. Each showed once in 1,500 to 2,000 runs |
| **Note each request's parts, and count those of each answer apart** | Chosen. The same 3,000 seeds passed, and so did 5,700 fresh ones and a storm |

`suites/sigp-repaired.toml` has 1,500 runs, which take 150 core-seconds. The unchanged crate's 2,000 took 250, and 1,500 more to shrink what was known.

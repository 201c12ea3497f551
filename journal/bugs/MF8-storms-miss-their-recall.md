# MF8. Two storms of the unchanged `discv5` crate failed `lookup-recall`

Status: open

**How it showed.** In 0.5.0, `storm` with seed 1 had a batch of 62 of 128. Seed 95320011 had 56, with `nodes=317 duration=17s bootnodes=1 joining=4s lookup_interval=640ms faults=none`.

**Cause.** It is a new defect of the crate, `answer_skips_target_bucket`. A lookup asks for `[d, d + 1, d - 1]`. The peer sorts those, and stops at 16 records, so bucket `d - 1`
can crowd out `d`, which is the only one that leads closer.

Two first guesses were wrong: that the network was still forming, and that the adapter's short join left the tables too thin. Recall did not rise with time, and the order of the answer alone restored it.
These runs had every other repair, and no faults.

| Batches' recall, in % | Mean | Worst | With the answer in the order asked for: mean | Worst |
| --- | --: | --: | --: | --: |
| 317 nodes, that seed | 80 | 35 | 99 | 96 |
| 100 nodes, seeds 1 to 4 | 93 to 99 | 72 | 98 | 95 |

The whole `storm` with seed 1 passes on the repaired crate. The other shows within `duration=7s`.

**Fix.** The defect has a repair, and `suites/sigp-repaired.toml` has the short storm. The list has no entry for it, so a storm of the unchanged crate is red.

An entry for `lookup-recall` in `storm` was tried, and removed. It would have called any new loss of recall known, and no storm was ever seen to end green with it.
It cannot be narrowed by what the check observes: in a large network, lookups that succeed get such answers too.

**Test.** `answer_skips_target_bucket` shows it with three nodes. It fails with the crate, and passes with the repair.

**Left to try.** A rule for an answer that skips the bucket that was asked for first.

# The nights of 0.6.0

## The question

[Both nights on 1,000 machines](two-nights-on-1000-machines.md) were red, with one false alarm. Since then the kit, the storm's cores and the simulator's pauses had changed, and no whole night had run.

Is the night green on the release's simulator and kit, and what does it cost? A false alarm has come about once in 30,000 to 60,000 runs, so only a whole night tells. That takes 50 core-hours, or over an hour and a half of one machine.
The answer does not depend on the number of machines, so it got about 250 cores.

The first such night was red with two failures, and both were fixed. So a second, on other seeds, asked the same of the mended code.

## What ran

All of `suites/nightly.toml`, tuned, from empty caches and with no fault. There were 31 workers with eight cores, three coordinators with two, and a client with four, all virtual machines of AMD family 26.
A pull request's 500 runs were submitted every two minutes. Each night ran once, and `benches/night` timed it. The command and the fleet were those of c99a2d4c in both.

## The answers

| | The first | The second |
| --- | --- | --- |
| The build's commit | a691bdca | 6cc47c06 |
| Added to each seed | 94,000,000 | 95,000,000 |
| Of 60,000 runs | **2 failed** | **All passed** |
| Audits, none of which differed | 3,018 | 3,015 |
| Work, in core-seconds | 181,355 | 188,015 |
| The report, in seconds from the submission | 828.5 | 863.4 |
| The bound: 1.15 times the work over 248 cores, and 10 s | 851.0 | 881.8 |
| The pull requests, in seconds | 20 to 26 | 15 to 26 |
| Storms that ended within 60 s, of 100 | Not kept | 67, with a median of 54 s and the slowest at 85 |
| The 40,000 runs, in core-hours | About 47.5 | 49.3 |

Both reports came within the bound. The goals of 33 core-hours, and of a minute for every storm, are missed.

One failure was [a real race in the reference node](bugs/SX1-handshakes-feed-each-other.md). It was told within 20 s of the submission, and 489 nodes were shrunk to two within 50 s.
The other was [a false alarm](bugs/SX2-a-misdelivered-part-goes-unseen.md), which needed two spoofed datagrams and two misdelivered ones.

**One green night does not show that most will be.** Of this release's five sets of seeds, three were red, each for one or two runs and each for a new reason.

After the second night, the simulator changed in how a killed node sleeps, in a roam within a turn, and in a branch's dice. The night uses none of those. The small kit changed too, and the full one did not.

## What went wrong

The first night's samples and verdicts were to give its storms' times and where its time went. The client's files failed to copy, and the machines were released before anyone had looked. Its printed summary and its seeds remained.

# Finer and coarser ids

An attempt to mend [K22](bugs/K22-alike-bugs.md), where a known entry hides a bug that looks alike, and [K23](bugs/K23-rare-signature.md), where a listed bug turns a night red. It failed.

## Method

Sixteen defects of the reference node that concern handshakes and requests, and so look most alike, each ran alone under release 0.2.0: 8 nodes for 10 s, and up to 30 seeds or 45 s of wall time.
Fourteen failed, in 108 runs with 153 shrunk failures. Each candidate id was computed from the shrunk log. A defect's list was made from its even seeds, and tried on the odd seeds of every defect.
Its own odd seeds are a night that should be green. Another defect's are a night that should be red.

| Id | Own runs that are red, of 40 | Own nights that are red, of 11 | Other defects' nights that are green, of 145 |
| --- | --: | --: | --: |
| The check alone | 0 | 0 | 32 |
| **Today's** | 3 | 2 | 4 |
| Today's, and the kind of the last datagram delivered | 10 | 6 | 4 |
| The same with the last two | 17 | 8 | 1 |
| The same with the last four | 26 | 11 | 0 |
| Today's, and the kinds of node event among the last twelve entries | 20 | 9 | 1 |
| Today's, and the kinds of decision among the last 300 | 20 | 10 | 0 |

The sample is small, and lists made from more runs would be red less often.

## What it shows

Each step that hides fewer bugs turns more listed ones red, and far faster. Those that hid nothing made nearly every night red, and the one that was never red hid a fifth of the other bugs. We had hoped that the last datagram
would be nearly free, as it was for [scenarios' own checks](grouping-failures.md). It tripled the red runs and uncovered no night. So the ids stay as they are.

No candidate can reach zero in both columns. Two bugs can give the same log, and one bug can give two logs that share nothing. What tells them apart is the code, and `compare` is where seedbed has two versions of that.

# The baseline

Commit `637096ee46a8de6ae6207fb3b989fc09b3aa5c22` is the first in which the whole path worked: a suite goes in, a
cluster of processes returns durable verdicts, and failures replay and shrink. Speed work is measured against it. It has a binary heap for
its queue, shares no cryptographic results between nodes, and uses the first design of `guided`.

| At the baseline | Figure |
| --- | --- |
| `echo`, 500 nodes, 5,000,000 datagrams | 2.90 s on an idle AVX2 EPYC core, where madsim takes 16.7 s |
| `echo`, 5,000 nodes | 6.94 s |
| `echo_tokio` | 13.9 s |
| `network`, 50 nodes, four seeds | 28.3 s |
| `storm` | 600 s of processor time and 486 MiB, in one run on a busy AVX-512 EPYC machine |
| `suites/smoke.toml` on a local cluster | 124 runs, all passed |
| 2,000 `network` runs of 50 to 500 nodes, on 16 machines of 8 cores | 1,999 passed and none failed; 5 h 35 min of processor time; 101 audits, no mismatch |
| What those runs reached | 27,409,078 handshakes, 36,827,642 split replies, 1,852,417 restarts |
| 120 runs with the first three defects | 108 of the 119 that we waited for failed, and shrank to at most 3 nodes and 11 decisions |

The one run of the 2,000 that did not pass was inconclusive: it used 90 s of processor time on three workers. That was a real bug, in
the reference node's handshake, and the first that the harness found which nobody had planted. `reference-node-policy.md` has it.

Before the API was frozen we wanted one 50-node failure shrunk to five nodes or fewer. The last row is that evidence.

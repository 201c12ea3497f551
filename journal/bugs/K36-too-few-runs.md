# K36. Rare false alarms remain. JD3's `47cf0ce987` and `7d4be1a187` were never traced

Status: limit

**Found by** a reading of the project's own journal and history.

**How it showed.** By reading. It had passed 3,584 runs, mostly small ones, and a night has 40,000. C1 was then found in 6 of 2,172 runs.

**Cause.** The runs take a quiet machine for hours.

**Fix.** In part. These fresh runs of the reference node all passed, while the checks were being changed. Only 208 of them came after the last
change that can affect a node without a tap. The times are from an overloaded machine.

| Runs of `network` | Passed | Core-seconds each |
| --- | --: | --: |
| `guided`, 50 to 90 nodes | 642 | 2.9 |
| `dense`, 50 to 90 | 80 | 2.5 |
| `pct`, 50 to 90 | 60 | 2.5 |
| `plain`, 50 to 90, 180 s | 20 | 4.0 |
| `guided`, 91 to 249 | 72 | 7.8 |
| `guided`, 250 to 500 | 70 | 18.9 |
| `some_faults,all_alone`, 50 to 249 | 32 | 3.9 |

After that change, 208 runs of 4 to 14 nodes passed with each of these added to `all`: `failed_send`; `nat,rebind`; `swap_addresses,map_address`;
`kill`; `damage,spoof,misdeliver,skew`; and `mtu`. No storm was run.

At a4b9cde2, 1,260 more passed on seeds from 2,000,000. They were 1,200 in a night's proportions, with three storms, and 60 of the shape that C1 needed.

The 10,000 runs in a night's proportions remain. With 500 of the shape that C1 needed, they cost about 15 core-hours at those times, taking 115 s
for a storm. Save this as `fresh.toml`, and run `seedbed sweep fresh.toml --audit 0 --out fresh`.

```toml
package = "larkspur"
runs = [
  { scenario = "network", seeds = "1_000_000..1_006_000", set = { nodes = "50..91" } },
  { scenario = "network", seeds = "1_006_000..1_007_000", strategy = "dense", set = { nodes = "50..91" } },
  { scenario = "network", seeds = "1_007_000..1_007_750", strategy = "pct", set = { nodes = "50..91" } },
  { scenario = "network", seeds = "1_007_750..1_008_000", strategy = "plain", set = { nodes = "50..91", duration = "180s" } },
  { scenario = "network", seeds = "1_008_000..1_008_975", set = { nodes = "91..250" } },
  { scenario = "network", seeds = "1_008_975..1_009_975", set = { nodes = "250..501" } },
  { scenario = "storm", seeds = "1_009_975..1_010_000" },
  { scenario = "network", seeds = "1_010_000..1_010_500", set = { nodes = "50..250", shape = "some_faults,all_alone" } },
]
```

**Test.** None can stand for it. CI runs 16 seeds for each hazard, in `examples/larkspur/tests/scenarios/kit.rs`.

## Later sweeps

820 runs of the `discv5` crate with two workers and `preempt` had neither group. They had one other false alarm, [FK1](FK1-stall-between-two-parts.md).
700 runs of the reference node passed with `failed_send`, `nat`, `rebind`, `swap_addresses`, `map_address`, `kill`, `mtu` and the hostile faults all added.

A further look found six false alarms, which are now fixed: [GK1](GK1-late-tapped-node-blamed.md), [GK2](GK2-unread-reply-stores-a-peer.md) and [GK3](GK3-damaged-challenge-in-a-batch.md). All needed a tap. After them the `discv5` crate passed 1,010 default runs and
300 with Lighthouse's settings. JD3's two groups did not show in 745 more runs with two workers and `preempt`.

With the faults that are off by default all added, the reference node then passed 3,000 runs of the default mix and 150 of 50 to 90 nodes. The `discv5` crate had 600 such runs, with two workers and `preempt`.
Neither of JD3's groups showed, so they cannot be traced. One other false alarm did, [HK3](HK3-peer-stored-during-the-start.md), which is fixed. [HK2](HK2-full-socket-is-blamed.md) was another.

The [repaired crate](../repaired-crate.md) had two more false alarms in 2,300 runs, which are fixed. It then passed 5,700 fresh runs with no list. Of those, 1,300 had two workers and `preempt`, and 600 of them every other hazard too.

**JD3's two groups are closed as not reproducible.** They have not shown in over 3,400 runs with two workers and `preempt`.

**Why it is a limit.** No number of runs shows that no false alarm is left.

No case: none is known.

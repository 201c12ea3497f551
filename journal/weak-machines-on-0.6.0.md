# Slow, narrow, sleeping and roaming machines, measured

## The small kit

After [SN1](bugs/SN1-test-nodes-that-cannot-sleep-or-roam.md), at 1bf72aa8's nodes, `network_of_weak_machines` passed 4,000 fresh seeds from 78400000. The mesh passed 424 from 78500000 under the same faults. After NU1 to NU3, the first passed 929 more from 78900000.

## Six public reports

These are small nodes, each broken and fixed, retold from public reports. All was run at c99a2d4c.

**Scripted,** all 29 expected results are right. Each missing call became one line of `impair`, `suspend` or `roam`, and `Config` derives `PartialEq`.

**Unscripted, the goal is missed.** It was that each broken node fail within 200 runs and each fixed one pass. The cases' own blind mode allows faults for a minute, calls `calm`, waits, and only then judges. The new faults were added to it, with `roam` only for `pinned_source`, since no node with fixed peers survives theirs. A second scenario was written for five cases, which judges while only new faults go on.

| Case | Blind: broken | Blind: fixed | Judged meanwhile: broken | Judged meanwhile: fixed |
| --- | --- | --- | --- | --- |
| `uptime_stamp` | Fails at seed 4 | Passes | | |
| `herd`, longest fault 40 s | Fails at seed 0 | Passes | Fails at seed 36 | Passes |
| `pinned_source` | Fails at seed 1 | **111 fail** | Fails at seed 4 | Passes |
| `tunnel_mtu` | **Passes** | Passes | Fails at seed 100 | Passes |
| `slept_through`, longest fault 5 min | **Passes** | Passes | Fails at seed 21 | Passes |
| `bootstrap_burst` | **Passes** | Passes | Fails at seed 8 | **2 fail** |

- Three broken nodes heal once the fault is over, so no check after `calm` can see them.
- A fault cannot be kept from one node. In the examples of the fixed `pinned_source`, it is the server that roams. The second scenario ends a run once the server has roamed or has a low MTU.
- The blind `herd` keeps its scripted slow gateway. The second scenario does not: it allows all but `roam` for a minute, and then only `slow_processor`.
- The second `bootstrap_burst` allows only `narrow_link`. Its fixed node truly fails on the two links that were drawn: its eight questions outlast their second at 4,000 bytes a second, and overflow a queue of 534 bytes.
- Send errors for one destination do not exist, so the two reports that need them are missed. They have no case.

## The reference node

```sh
seedbed run network --package larkspur --seeds 78800000..78805000 --set nodes=3..11 --set faults=stock,narrow_link,slow_processor,roam,suspend,interface_mtu
```

| Code | First seed | Result |
| --- | --- | --- |
| c99a2d4c | 78200000 | Stopped after 2,759 runs, of which three failed: [SN2](bugs/SN2-invented-ids-stayed-at-a-former-address.md) |
| With that fix, as in 1bf72aa8 | 78600000 | 5,000 of 5,000 pass |
| With NU1 to NU3 too, as in 95d9cbb8, but without a change to the node's sessions that it also has | 78800000 | 5,000 of 5,000 pass |

Both defects of load are caught, but **only one is shrunk**. These ran before the fixes of NU1 to NU3.

| Defect | Faults and nodes | Caught | Shrunk |
| --- | --- | --- | --- |
| `load-stretches-attempts` | `all,narrow_link,slow_processor`, any | By run 171 | From 64 decisions to 23, among 3 nodes |
| `load-stops-pings` | The same | Not in 500 | |
| | The stock faults and all five, 20 | Not in 548 | |
| | `narrow_link,slow_processor`, any | 1 of 1,000 | From 1,666 decisions to 833, and all 24 nodes stay |
| | `narrow_link`, 20 | By run 120 | Not at all: 548 decisions, even after `shrink --for 90s` |
| | Its own test | By run 11 | Not at all: 5,567 decisions |

That defect needs twelve slow answers in a row, and then must last for over 90 s. Our guess is that removing any traffic shortens the queue, and that the stock restarts cure it. Neither was traced. It is an instance of K57 and AB21.

# No sharing on trust

## The problem

`share!` and `cx.shared` gave one node's result to another, on the user's word that the function was pure. If it was not, a node got an answer that its code would never give, and a bug could pass
([AA12](bugs/AA12-impure-shared-function-passes.md), [BV6](bugs/BV6-changed-static-is-missed.md), [AB9](bugs/AB9-sharing-now-replaces-real.md)). Samples, [rehearsals](rehearsing-shared-calls.md) and watching the statics that a call reads each narrowed that, and each was followed by a counterexample.

## Options

| Option | Cost | Why not |
| --- | --- | --- |
| Compare whole values in place of bytes, and watch written thread-locals | None | It mends BV6's two forms. Prepared tables, libraries, long reads and inputs that were left out would remain. Not built |
| Repeat every pass without sharing | More than not sharing | Not built |
| Delete `share!`, and keep `cx.shared` | No shipped suite used `share!` | A closure can read whatever a function can, and was never rehearsed |
| **Delete both** (chosen) | Below | |

Both still compile, and call the function. The hooks of `seedbed-secp256k1` stay: they are for given releases of code that keeps no state, so they rest on no user's word.

## What it cost

The reference node used `cx.shared` for its signatures. It now parses and hashes each record that it is sent, and the hooks spare it the curve. These are single runs of seed 1, side by side on a machine with a load of over 100, in processor seconds.
Each pair had one hash, except that those of the second were not compared.

| Run | Datagrams | With `cx.shared` | Without |
| --- | --: | --: | --: |
| `network`, 50 nodes | 148,457 | 2.45 | 2.97 |
| `network`, 200 nodes | 558,878 | 11.4 | 12.7 |
| `storm` | 5,173,526 | 77 | 107 |

That is well within the stock scenario's limit of 300 s, but takes the storm further from the brief's 60 s (K18). A node whose own costly function was shared now pays for every call.

About 1,000 lines went: rehearsals with their timer and their traps, waits inside a hook, a second side heap, and the simulator's memo.

## A wrong guess

We expected the reference node to become ten times slower, as the start of its storm is with no sharing at all. The hooks, which came later, cover nearly all that the memo did.

# The stacks after the last fixes of hosting

At 63299916, which has the last fix to hosting, the tests of `examples/stacks` passed: 10 of 10. Then each stack that the README lists in CI was run with `seedbed run`, three
times over: twice as it is, and once with `--set sharing=false`. The machine was busy, with a load of up to 85 on 32 cores.

| Stack | Scenario and settings | Seeds | Passed | Same hash again | Same hash without sharing |
| --- | --- | --- | --- | --- | --- |
| The production-style node | `gossip`, `nodes=2` | 0..500 | 500 | 500 | 500 |
| `quinn` | `echo` | 0..400 | 400 | 400 | 400 |
| `libp2p` | `kademlia` | 0..50 | 50 | 50 | 50 |
| `discv5` | `network`, `nodes=10`, `checks=datagram-fits` | 0..50 | 50 | 50 | 50 |

No two seeds of a stack had the same hash. Only `discv5` has shared functions, so for the other three the last column is a third execution. Its other checks were left out because its known defects fail them.

The same runs at c829b41e had the same counts.

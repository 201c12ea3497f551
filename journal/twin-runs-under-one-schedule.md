# Twin runs under one schedule

[A new comparison](twin-runs-need-evidence.md) has replaced all of this but the one schedule.

## The problem

After [the excuses were removed](twin-runs-excuse-nothing.md), 12 of 14 harmless edits of the `discv5` crate had no answer, and the rules were then changed again without a measurement. Three bugs were open:
one more write brought other faults ([NM9](bugs/NM9-a-harmless-edit-gets-other-inputs.md)), a drawn value excused its neighbours in a list ([NM4](bugs/NM4-a-number-beside-a-key-counts-as-drawn.md)), and a short key was a word ([NM8](bugs/NM8-correct-code-is-not-green.md)).

## The same faults

| Option | Result |
| --- | --- |
| Each build under its own strategy, as before | One more write left 2.2% compared, with exit status 106 |
| The new build always follows the old one | Not built. No crash would keep an unsynced write that only the new build has, so what it does with one would be green |
| The old build always follows the new one | Not built. The same for a write that an edit removes |
| Both, in every run | Not built. It costs a further execution, for what more seeds give too |
| **A hash of the seed says which follows** | Chosen. It also keeps the votes symmetric |

Both builds still run under their own strategy first. A follower misses the faults of events that it does not have, so its measurements would flatter it.
The third execution is made only if the two schedules differ. On the crate it hardly raises the compared share, since a difference soon reaches every node. It costs up to 30% more there.

## Which values are drawn

The old rule asked about the first instant at which a detail differed, and wanted it to vary in a third of the runs. So a key in every run outvoted a wrong count in a few.

| Option | Result |
| --- | --- |
| Each value by its place | Not enough: a map's order is drawn, so all its places vary |
| Each value as a member of its list | Not enough: two values that change places stay members |
| Both, and none may stay the same | A coin falls alike in all eight salts once in 256 tosses |
| **Both, and as many may stay the same as varied only after four salts** | Chosen. Keys never do that, so they allow none. For a coin, 15 in 256 do |

Only the last was built. It has a price: a list of four coins was green, and now gives 106 for its order, since some redraws are the same coins in another order.
Excusing an order whose places vary would mend that, and would make a ranking of random tickets green when it is reversed. So it stays.

## Short keys

Reading every quoted string as a value would merge `Failed("timeout")` with `Failed("corrupt")`, and one entry would accept both. A stricter spelling alone still takes some keys for words.
So strings are values only at an instant whose outputs then agree, and at which one that differs is no plain word. By calculation, about one key of eight characters in 200 is plain, and both must be.

## Figures

The crate's `network`, with `--set checks=datagram-fits` and 60 seeds from 1,000. That the edits are harmless is model-labelled. The machine was overloaded, so costs are the twins' processor time, and noisy.

| Harmless edit | Before: status, compared, core-seconds | After | Entries | What gives the 106 |
| --- | --- | --- | --: | --- |
| `challenge-drawn-whole` | 0, 100%, 50 | 0, 100%, 40 | 0 | |
| `request-ids-drawn-twice` | 0, 100%, 45 | 0, 100%, 47 | 0 | |
| `counter-little-endian` | 0, 100%, 43 | 0, 100%, 50 | 0 | |
| `peers-pinged-backwards` | Not run | 0, 100%, 23 | 0 | |
| `request-ids-shorter` | 106, 98.2%, 31 | 106, 99.8%, 35 | 3, then 2 | One run, in which damage to a shorter datagram has another effect |
| `requests-reordered` | 106, 75.5%, 40 | 106, 75.6%, 52 | 3 | Requests to one peer leave in another order |
| `handler-yields` | 106, 77.1%, 35 | 106, 76.9%, 41 | 7, then 11 | Tasks take simultaneous inputs in another order, and then send other datagrams |
| `queue-sent-backwards` | Not run | 106, 13.9%, 45 | 8 | Not traced |
| `select-drawn-again` | Not run | 106, 60.8%, 57 | 12 | Not traced |
| `records-listed-backwards` | Not run | 106, 50.6%, 56 | 24 | Answers list their records in another order, and lookups then take other courses |

The regression `no-resend-under-new-keys` gives 105 in 40 seeds.
So edits that only shift random numbers were green already. Those that give 106 change what nodes send or report, and nothing that was observed tells them from a rare regression. None was reported as a change. **No edit had 5,000 runs,** and four of the 14 were not run again.
`counter-little-endian` also gave 0 in 100 seeds from 79,101,000 and from 79,103,000. With every check and the earlier rules it gave 106 there, for a reason that was not kept.

| Edit of a small node | Before | After |
| --- | --- | --- |
| Five voters: one more write | 106, 2.2% compared | 0, 100% |
| They ask last first | 106, 2.1% | 0, 100% |
| They set their timer earlier in the turn, and win with one vote | 106, 25 to 36% | 105, 87 to 89% |
| They set one more timer, before the other | Not run | 106, 2.1% |
| A wrong count in one run of twenty, beside a redrawn key in a list, a map or the same field | **0** | 106 |
| A redrawn key of eight characters in base64 | 106 | 0 |
| Four coins, tossed anew | 0 | 106 |

## Left

A timer's id counts the timers that its turn set before it, and latencies and draws are hashes of ids. So one more timer gives a node other inputs under any schedule. Other ids would break every stored schedule.

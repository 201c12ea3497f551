# Measuring the stock scenario with mutants

## The problem

At commit 62799eb the stock scenario caught 109 of 240 mutants of the reference node, or 45%. Many checks and the shapes of runs were added
after that. The goal is 90% of the mutants that change behaviour, within 30 core-seconds each.

## The method

`benches/mutants/run` shuffles 469 mutants with a seed and tries them in that order. They are those that `cargo mutants` 27 lists, and the
deletion of each one-line statement other than a report. Tests, the profile, the configuration and the defects' code are left out.
The deletions are there because `cargo mutants` alone lists only about 330 in that code, too few to draw 300 that compile.

| Choice | Why |
| --- | --- |
| Call rustc twice for each mutant, on libraries that cargo built once | With cargo, each job needs its own target directory and its own build of seedbed. That was not timed |
| Compile the real `network` scenario, without the modules of scripted tests | A copy of the scenario could drift from it |
| Stop at the first failure, with no replay or shrinking | The median catch takes 0.05 core-seconds, and a test that shrinks a failure takes seconds |
| Take coverage and log hashes from the unchanged node, seed by seed | A survivor is then compared on just the seeds that it finished |

Coverage is by line, so a line that ran may still hold a condition that was never evaluated. Equal hashes do not make a mutant equivalent
either: the mutants of `is_banned` have them only because no peer ever earns a ban.

## The result

This is sample 1, with the kit of commit b52ba2f. No check was changed because of it, so it is not a tuning sample. The first 325 mutants
gave 300 that compile, and took about 13 minutes with 8 jobs on an overloaded 32-core machine.

| Outcome | Mutants |
| --- | --: |
| Caught | 229 |
| Inconclusive | 0 |
| Survived, and is equivalent or only tuning or cost | 9 |
| Missed, though it changed a log hash | 48 |
| Missed: its line ran, but no run was a case in which it matters | 11 |
| Missed: its line never ran | 3 |

The raw rate is 229 of 300, or 76%. Without the nine excused it is 229 of 291, or 79%, **which falls short of the goal.** The earlier 45% came
from another set of mutants, so the two figures compare only roughly.

More running is unlikely to help. The first seed made 214 of the catches, and the slowest took 9.5 core-seconds. Each survivor passed 10 to 16 seeds.

The misses are mostly of five kinds.

- **A retry hides a forgotten step.** A node that sends no request until its first timeout passes, since each still succeeds in time.
- **A second way hides a broken first one.** Saved peers and rejoining go unnoticed while bootnodes and refreshes do the same work.
- **Peers keep the protocol.** None sends a record that was not asked for, repeats a distance, or gives a record without an address.
- **Little judges which peer or record is chosen,** for a ping, for a lookup's second try, or to leave the session cache.
- **Nothing judges what a node makes of a partial reply.**

## A rule that did not work

To close the first kind, a profile promised that an undisturbed request with no loss takes at most four round trips. The correct node broke
that in 124 of 320 runs. In the three that were read, a request overtook its handshake within the ordinary range of latencies, and needed a retry.

Judging only the calm tail left 2 failures in 103 runs. In the one that was read, a late handshake from an earlier boot had left a peer with
dead keys, which nobody found out until the next ping, five seconds later. Both are correct behaviour, so the rule was not kept. It would need
to know which keys each side holds. A narrower rule, that a request's first datagram leaves at once, was not tried.

## Plain `cargo mutants`

The command that the manual first gave had never been run. Its `--file 'src/**'` matches nothing in a workspace's member, because the pattern
starts at the workspace's root. It also shrank every catch. For three mutants the test took 8, 13 and 22 s with shrinking, and about 0 s, as
`cargo mutants` rounds it, with `SEEDBED_SHRINK=false`. Compiling a mutant, at 8 to 10 s, is now the larger cost. These runs used
`--in-place --profile release` on the same busy machine.

Setting the shrinker's budget to zero was not tried, since a failure would still be run to its end and replayed. The test instead stops
at the notice that a runner already gives before it confirms a failure.

## The survivors

The classes and reasons are model-labelled, from reading the source, and **no second reviewer has agreed to them.** A survivor counts as
missed unless its excuse is plain. Paths are in `examples/larkspur/src`.

| Place in the sample | Mutant | Line | Log hashes | Class | Reason |
| --: | --- | --- | --- | --- | --- |
| 4 | `node/handshakes.rs:130`: `replace != with ==` | Ran | Differ | Missed | Requests that waited for a handshake, or were sent under old keys, go out only at their retry |
| 5 | `lookup.rs:82`: `delete match arm 1` | Ran | Differ | Missed | A lookup for a peer's own id asks that peer for distance 0 in place of 3 |
| 7 | `node/requests.rs:307`: delete `self.transmit_each(cx, ended.peer, Request::is_waiting);` | Ran | Differ | Missed | Requests that waited for a handshake, or were sent under old keys, go out only at their retry |
| 8 | `node/requests.rs:166`: `replace > with >=` | Ran | Differ | Missed | A retry starts a new handshake at the wrong attempt, or never |
| 18 | `node/requests.rs:166`: `replace > with ==` | Ran | Differ | Missed | A retry starts a new handshake at the wrong attempt, or never |
| 20 | `table.rs:110`: `replace < with <=` | Ran | Same | Equivalent | `overwrite` ignores an equal sequence number |
| 26 | `lookup.rs:60`: delete `candidate.progress = Progress::Unasked;` | Ran | Differ | Missed | A lookup does not ask a failed peer again at its newer address |
| 27 | `node/upkeep.rs:52`: `replace & with \|` | Ran | Differ | Missed | Every refresh looks up the node's own id, so far buckets are not filled |
| 34 | `node/requests.rs:60`: `replace Request::adopts_challenge -> bool with true` | Ran | Differ | Missed | A challenge that matches no packet is answered at the wrong times |
| 36 | `node/requests.rs:154`: `replace == with !=` | Ran | Differ | Missed | Requests to other peers are sent again, or those to this peer are not |
| 40 | `lookup.rs:57`: `replace > with ==` | Ran | Differ | Missed | A lookup does not ask a failed peer again at its newer address |
| 44 | `node/requests.rs:64`: `replace == with !=` | Ran | Differ | Missed | A challenge that matches no packet is answered at the wrong times |
| 51 | `session.rs:140`: delete `self.by_peer.remove(&idlest);` | Ran | Differ | Missed | The session cache outgrows its limit, or forgets the wrong session |
| 53 | `signatures.rs:30`: delete `cx.supply(SIGNATURE_IS_VALID, &[&key.public(), digest, &signature], &[u8::from(true)]);` | Ran | Same | Tuning or cost | Only the memo of signatures is filled later |
| 64 | `node/upkeep.rs:58`: `replace == with !=` | Ran | Differ | Missed | The node fetches a record twice at once, or not while another request is open |
| 68 | `node/mod.rs:204`: `replace Larkspur::is_banned -> bool with false` | Ran | Same | Missed | No peer in the scenario earns a ban |
| 74 | `node/upkeep.rs:15`: `replace + with -` | Ran | Differ | Equivalent | The token is one that no run of fewer than 2^32 requests uses |
| 92 | `lookup.rs:95`: `replace match guard candidate.record.seq == asked.seq with true` | Ran | Differ | Missed | A lookup does not ask a failed peer again at its newer address |
| 93 | `node/mod.rs:197`: delete `learn(cx, &mut self.table, &self.config.stored);` | Ran | Same | Missed | The scenario configures no stored records |
| 95 | `node/mod.rs:204`: `replace < with ==` | Ran | Same | Missed | No peer in the scenario earns a ban |
| 96 | `node/requests.rs:260`: delete `cx.cancel_timer(request.timer);` | Ran | Differ | Tuning or cost | The timer fires and finds no request |
| 103 | `table.rs:120`: `replace \|\| with &&` | Ran | Same | Missed | No record in the scenario lacks an address, and none that is learnt is the node's own |
| 110 | `node/requests.rs:64`: `replace < with ==` | Ran | Differ | Missed | A challenge that matches no packet is answered at the wrong times |
| 116 | `node/lookups.rs:65`: `replace == with !=` | Ran | Differ | Missed | `Bootstrapped` is emitted, and peers are saved, after the wrong lookups |
| 117 | `node/requests.rs:51`: `replace Request::has_sent -> bool with false` | Ran | Differ | Missed | A challenge is answered only when it comes a second time |
| 119 | `node/answers.rs:74`: `replace match guard distances[..index].contains(&distance) with false` | Ran | Same | Missed | No request in the scenario repeats a distance |
| 122 | `table.rs:136`: `replace && with \|\|` | Ran | Differ | Missed | A failure at a peer's old address counts against its new one |
| 124 | `node/handshakes.rs:165`: delete `self.table.update(cx, &record);` | Never ran | Same | Missed | No handshake came from another address than the one in its record |
| 128 | `node/mod.rs:97`: `replace match guard !self.is_banned(source, cx.now()) with true` | Ran | Same | Missed | No peer in the scenario earns a ban |
| 139 | `node/upkeep.rs:52`: `replace == with !=` | Ran | Differ | Tuning or cost | It swaps two outcomes of a fair coin |
| 140 | `session.rs:99`: delete `self.out_of_sync = true;` | Ran | Differ | Missed | A retry starts a new handshake at the wrong attempt, or never |
| 158 | `node/requests.rs:148`: delete `self.transmit(cx, self.requests.len() - 1);` | Ran | Differ | Missed | A request goes out only at its retry, 500 ms late |
| 164 | `lookup.rs:57`: `replace > with >=` | Ran | Differ | Missed | A lookup asks a failed peer again with the same record |
| 168 | `node/upkeep.rs:43`: delete `self.start_lookup(cx, self.id, None);` | Ran | Differ | Missed | A node with no live peer does not rejoin at its next ping |
| 169 | `lookup.rs:67`: `replace > with >=` | Ran | Same | Equivalent | It differs only at one exact nanosecond |
| 178 | `session.rs:134`: `delete !` | Ran | Differ | Missed | The session cache outgrows its limit, or forgets the wrong session |
| 184 | `session.rs:143`: delete `session.used_at = now;` | Ran | Differ | Missed | The session cache outgrows its limit, or forgets the wrong session |
| 189 | `table.rs:89`: `replace > with >=` | Ran | Differ | Missed | An unchanged record is stored again at every reply |
| 196 | `parts.rs:89`: `replace Assembly::has_begun -> bool with false` | Ran | Differ | Missed | A partial reply counts as no reply |
| 197 | `session.rs:87`: delete `self.handshakes = self.handshakes.wrapping_add(1);` | Ran | Same | Equivalent | Only a defect reads the count |
| 205 | `node/requests.rs:327`: `replace + with -` | Never ran | Same | Missed | No peer in the scenario earns a ban |
| 208 | `own_record.rs:33`: `replace match guard stored.addr == Some(unmapped(cx.address())) \|\| defects.has(Defect::OldAddressPublished) with false` | Ran | Differ | Missed | Every restart raises the sequence number, so peers fetch an unchanged record |
| 209 | `table.rs:95`: delete `entry.checked_at = cx.now();` | Ran | Differ | Missed | A peer that has just answered is pinged as if it had been silent |
| 210 | `lookup.rs:67`: `replace > with ==` | Ran | Differ | Missed | A lookup does not stop asking before its deadline |
| 225 | `node/requests.rs:74`: `replace Request::is_waiting -> bool with false` | Ran | Differ | Missed | Requests that waited for a handshake, or were sent under old keys, go out only at their retry |
| 234 | `node/handshakes.rs:170`: delete `self.transmit_each(cx, peer, \|request\| request.is_waiting());` | Ran | Differ | Missed | Requests that waited for a handshake, or were sent under old keys, go out only at their retry |
| 237 | `node/lookups.rs:67`: delete `self.save_peers(cx);` | Ran | Differ | Missed | Peers are saved less often, or never, so a restart depends on the bootnodes |
| 239 | `outgoing.rs:39`: `replace label -> Label with Default::default()` | Ran | Differ | Missed | Datagrams that carry messages lose their labels |
| 242 | `node/requests.rs:155`: delete `self.transmit(cx, index);` | Ran | Differ | Missed | Requests that waited for a handshake, or were sent under old keys, go out only at their retry |
| 246 | `node/upkeep.rs:42`: `delete !` | Ran | Differ | Missed | A node with no live peer does not rejoin at its next ping |
| 249 | `session.rs:85`: delete `self.opening = None;` | Ran | Differ | Missed | Requests that waited for a handshake, or were sent under old keys, go out only at their retry |
| 254 | `node/requests.rs:64`: `replace < with <=` | Ran | Differ | Missed | A challenge that matches no packet is answered at the wrong times |
| 255 | `parts.rs:34`: delete `bytes += record.bytes.len();` | Ran | Same | Missed | Four records always fit in a part in these runs |
| 257 | `node/requests.rs:154`: `replace && with \|\|` | Ran | Differ | Missed | Requests to other peers are sent again, or those to this peer are not |
| 259 | `node/lookups.rs:29`: `replace < with <=` | Ran | Differ | Tuning or cost | The bootnodes are also asked when exactly 16 peers are live |
| 260 | `challenge.rs:48`: `replace Challenges::has_room -> bool with true` | Ran | Same | Missed | No run has 4,096 open challenges |
| 263 | `node/requests.rs:326`: `replace > with >=` | Never ran | Same | Missed | No peer in the scenario earns a ban |
| 276 | `node/mod.rs:204`: `replace < with >` | Ran | Same | Missed | No peer in the scenario earns a ban |
| 280 | `parts.rs:34`: `replace += with *=` | Ran | Same | Missed | Four records always fit in a part in these runs |
| 281 | `table.rs:84`: `replace \|\| with &&` | Ran | Same | Missed | No record in the scenario lacks an address, and none that is learnt is the node's own |
| 282 | `node/upkeep.rs:67`: `delete !` | Ran | Differ | Missed | Peers are saved less often, or never, so a restart depends on the bootnodes |
| 284 | `node/handshakes.rs:113`: `replace < with <=` | Ran | Differ | Tuning or cost | A handshake attaches a record that the peer already has |
| 299 | `table.rs:152`: delete `entry.checked_at = now;` | Ran | Differ | Missed | The same dead peer is pinged again and again, ahead of the others |
| 300 | `node/upkeep.rs:49`: delete `self.save_peers(cx);` | Ran | Differ | Missed | Peers are saved less often, or never, so a restart depends on the bootnodes |
| 301 | `lookup.rs:83`: `delete match arm 256` | Ran | Differ | Missed | A lookup asks for distance 257, which does not exist, in place of 254 |
| 303 | `node/upkeep.rs:68`: delete `cx.write(PEERS_FILE, &peers.concat());` | Ran | Differ | Missed | Peers are saved less often, or never, so a restart depends on the bootnodes |
| 305 | `node/handshakes.rs:130`: delete `self.transmit_each(cx, peer, \|request\| request.id != carried);` | Ran | Differ | Missed | Requests that waited for a handshake, or were sent under old keys, go out only at their retry |
| 314 | `node/requests.rs:51`: `replace && with \|\|` | Ran | Differ | Missed | A challenge that matches no packet is answered at the wrong times |
| 315 | `session.rs:86`: delete `self.out_of_sync = false;` | Ran | Differ | Missed | A session that works again is still taken to be out of step |
| 316 | `node/requests.rs:64`: `replace match guard unmatched == *nonce with true` | Ran | Differ | Missed | A challenge that matches no packet is answered at the wrong times |
| 319 | `session.rs:95`: delete `self.out_of_sync = false;` | Ran | Differ | Missed | A session that works again is still taken to be out of step |

## After the fixes of 0.3.0

The node now has 484 mutants, so the same seed shuffles them differently, and the figure for a sample cannot show whether a check went blind. The first try caught 226 of 300,
against the 229 above. So all 484 were tried at a4b9cde2, and each survivor was tried again on 4d099a0, with that release's node and kit.

| | Mutants |
| --- | --: |
| Compile | 447 |
| Caught | 343, or 77%. The sample's first 300 have 227 |
| Survive, in lines that this release added or changed | 21 |
| Survive in both releases | 80. For 18 of these, 4d099a0 used up its 30 core-seconds after 11 to 15 seeds |
| Survive now, and were caught by 4d099a0 | 3 |

Each of those three only makes a request use up a retry, so it is caught only in a run that needs every retry. The seeds give other runs than they did. Over 64 seeds, both releases catch all three:

| Mutant | 4d099a0 | a4b9cde2 |
| --- | --: | --: |
| The first handshake for a challenge is not sent | 2 | 2 |
| A session is never marked as out of step | 3 | 1 |
| A retry never starts a new handshake | 3 | 1 |

The last two fail on the same seeds, so they are one comparison, and one this small shows no difference. No check has lost a mutant outright.

The 21 in new code are in the filling of far buckets, the choice of bootnodes and the bound on resending, which no stock rule promises. The mutants that send no first datagram, or take a
partial reply for none, are now caught. One survivor that deserves a rule drops the request that a handshake carries, which the retry hides. That rule would fail a protocol whose
handshake carries none, so it needs a new promise in the profile, and was not added.

## With small runs first

At 3edb6862 the node has 654 mutants, and a default run costs about 0.04 core-seconds. Sixteen seeds no longer use the time, so each mutant now gets its 30 core-seconds,
or 500 to 800 seeds. Only the first 300 that compile were scored. **205 were caught, or 68%, against 227 in 0.3.0.** Sixteen seeds caught 176.

| Mutants | Caught | Survived |
| --- | --: | --: |
| The same change of the same line exists at 3d005244 | 130 | 48 |
| In lines that are new or changed | 75 | 47 |

The new survivors are mostly in rejoining, bans and limits for a subnet. Each of the 48 was tried at 3d005244, with that node and kit, which caught four and was inconclusive on one.
Of the 12 shared mutants that now need more than 16 seeds, it missed three. The other 118 were not tried there.

| Caught then, and not now | With `--set nodes=50 --set duration=60s` |
| --- | --- |
| A request never adopts a repeated challenge (three mutants) | The one that was tried fails at seed 1, as it did |
| A lookup goes on asking past its deadline | It fails at seed 5, where it was seed 4 |

So no check has gone blind to them, but the mix of sizes spends too little on large, long runs to meet them in 30 core-seconds.

# Places, and traffic that goes nowhere

## The problem

Every node was in 127.1.0.0/16, and only unicast UDP left it. Production code treats that network specially. We knew from running published crates in their production
settings, and from a pair of nodes whose second way to meet panics on first use: it passed 20 seeds of 20 over TCP, multicast, broadcast and IPv6, and when it skipped
loopback peers or interfaces.

## Addresses

| Option | Outcome |
| --- | --- |
| A table of all addresses | Simplest, but a datagram is resolved four times, and an address must exist before its node is declared. Not built |
| Arithmetic alone, as before | Cannot express a chosen address or a shared NAT |
| Arithmetic, with tables for the exceptions | Chosen. The tables are empty unless a scenario uses homes, subnets or chosen addresses |
| `11.h.l.1` for the Internet | The first design. 256 nodes would share a /16, which limits per /16 would notice |
| Scattering by an odd multiplier over 64 /8s | Chosen. It can be inverted, and gives 5,000 nodes a /16 each |

The documentation and benchmarking ranges would be nobody's, but filters for global addresses reject them. So the addresses are real ones, and need the filter below.

`view().address` answers for nodes that have yet to be declared, and a later `set_place` would make that answer quietly wrong. Keeping the promised address would instead
ignore the place. The run is rejected. A kit's default place yields to such a promise, so programs that ask before running the stock scenario keep working, on the `Lan`.

We first made an address that a node would get only by a later move belong to nobody. The model of scenarios disagreed on 343 seeds of 1,000, since it sends to such addresses and expects
patterns to name that node. A node therefore owns them, as before, and sends to them are only counted as unheard.

A home's NAT is an ordinary impairment that nothing ends. The log, the story and the discovery kit therefore know of it with no new code. `Nat` is stored by position and
built by users' literals, so keeping ports is a new `NatKind` and not a field. Making every cone keep ports would have taken away the changes of port that `nat` and `rebind` test.

## Stored failures

| Where to record the old addresses | Outcome |
| --- | --- |
| In the schedule | It is stored by position, and cannot gain a field |
| In `Run`, set when an old file is read | A coordinator compares that run with the planned one, and old builds refuse the field |
| A parameter that every scenario takes | Chosen. It is also the upgrade step. A trace says whether its build had places; if not, a newer build is given `default_place=loopback` |

## The filter

The seal's hooks and its trap already answered every socket call, but a kernel may withhold the trap, and then an inline `syscall` reached the real one. The fork server now installs a
seccomp filter once, and closes inherited sockets. The trap comes first, so trapped calls never meet it. The filter is written out, since `seccompiler` begins with a `prctl` that strict
containers refuse, and its lists of refused calls let x32's numbers through. A missing filter is not listed among the withheld guards: those only make runs repeat, and this one must
refuse. Falling back to loopback would make hashes depend on the machine.

## Traffic that goes nowhere

| Option | Outcome |
| --- | --- |
| Refuse every listener, join and dial | Fails a metrics port that nobody dials |
| The kernel tells the world of each listen, join and close | A second copy of the socket tables, with their rules for wildcards and families, which costs every bind |
| The world asks the receiving kernel, only when such traffic is sent | Chosen. Nothing is logged, so no hash changes |

Asking once, at the send, was wrong twice. Two nodes that boot at one instant dial before the other listens, so the question is repeated after each of the receiver's turns, for the longest
latency, or for 131 s if a dialled machine is off or cut off. And a node may listen, dial itself and close within one turn, or dial and then listen, so its own kernel answers that at the call.

At a NAT, asking for a listener was wrong both ways, as two Linux NATs showed: a lone dial times out at a listener, and two crossing dials connect without one. So the world
matches the dials of both sides, and asks no kernel.

A run that missed traffic goes on to its end, so its failures are still found. It is not tried again, since every try would end alike, and a verdict made of unfinished tries has no counts.

## What was checked

With `default_place=loopback`, both echo storms and the reference node under NATs, swaps and mapped addresses gave the hashes of 0.3.0 on four seeds each, and an artifact of 0.3.0 adapted to the same
log hash. On the `Internet` the reference node passed 180 runs of 180, of which 60 allowed those faults. The cost of resolving addresses was not measured by itself.

# The constructors of every process

## The problem

A build is one executable, so the scenario, every node and every rehearsal runs the constructors of every library. Since BH6's fix all of those run inside the seal. But only a node with a `main`
could wait, open a socket or sync, and the scenario had no disk. Libraries that 0.4.0 ran then hung or were refused (BO3, BO4, BO6), and sharing was lost (GH5).

## The options

| Option | Outcome |
| --- | --- |
| Undo BH6's fix | Rejected. No node could boot if a constructor started a thread, and the server's real thread raced with the swap of statics |
| Add a case for clocks, one for `prctl` and one for `fopen` | Rejected. A list of what else constructors do gave yields, `rdtsc`, syncs, sockets, mappings and locales |
| Run the constructors in a coroutine in every process | Not built. It would give each plain boot a stack and draw entropy, which changes every hash |
| While constructors run, any process may do what a node with a `main` may | Chosen. The kernel asks `can_wait` and `is_early` where it asked for the role |
| A library's fault counts only once the process uses the library | Chosen for the scenario, which cannot be given a file. Rejected for nodes, since a constructor that crashes on a node's own files would then pass |

## What it costs

- A constructor that makes a call which is not simulated gets `ENOSYS`, so a library that carries on without it is not reported.
- A plain node's clocks are ahead by the time that its constructors took, until the run catches up.
- A library that the scenario could not construct costs two calls of `mprotect` in each turn.
- As since AA8's fix, a node's constructors find no real file. One that needs a file must be given it through the node's `Setup`.

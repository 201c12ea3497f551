# Panic hooks, loggers and constructors belong to the node

The first seal took three places that a process has only one of: the panic hook, the `tracing` subscriber and the time before
`main`. Production code takes them too. Each time, the result was a pass on broken code.

## Panic hooks

A node that sent its panics to its log passed 100 of 100 seeds. Without its hook, 83 failed.

| Option | What it gives | Gap |
| --- | --- | --- |
| Put our hook back before each turn | Simple | A hook that is set in the turn that panics |
| Patch the standard library's panic entry | Everything | Needs symbols, and its private types |
| Our hook reinstalls itself when `set_hook` drops it | Exact message and line | A node that keeps what `take_hook` returned |
| Define `_Unwind_RaiseException` | Every panic that unwinds, and `resume_unwind` | A hook that exits first; the line comes from a backtrace |
| Ask `thread::panicking()` at each escape | A hook that exits or aborts | No message |

We use the last three, because each covers the gap of the one before. The second of them reads the message by calling the real
unwinder under `catch_unwind`, which needs no knowledge of the exception's layout.

## Logging

We had enabled every event and formatted only those that were printed. That is neither of the things that a real process does. A
`Display` that cut a name inside a character passed, unless `RUST_LOG=info` was set. And the filter itself, kept on the
simulator's heap, moved the addresses of what the scenario allocated, and so changed hashes.

Formatting every line would fail nodes on `trace!` lines that they never run. Hiding the effects of printing cannot work either,
since a line's arguments are arbitrary code. So attempts that decide get no subscriber and no filter, and `RUST_LOG` costs one more
execution, whose hash is compared.

That replay has to add lines without taking the global subscriber's place, or a node's `init()` would panic. Our printer is therefore the
thread's subscriber, and forwards to the global one. `tracing` has no call that returns it, and shows it only to a thread without a
subscriber, so the printer asks with the thread-locals from before it was installed. Its first version gave no level hint.
`tracing_subscriber::fmt().init()` copies the highest hint into the `log` crate, so every `log::trace!` was evaluated, and the
replay's own warning showed it.

## Constructors

The server let constructors run and then took its snapshot, so a `#[ctor]` that read a clock gave each server its own value.
Running them once inside the seal would have repeated, but every node would have shared the value, and also whatever the constructor had
allocated. They now run in each boot. Files are absent to them and not refused, because they belong to libraries that probe
the machine, and a user cannot take them out.

Listing a scenario's parameters is the user's code too, and ran before the snapshot. It now has a process of its own.

## The vDSO

`timespec_get` returned a date near the real one, and repeated, so no replay noticed. The C library calls the vDSO directly, and the
vDSO added our virtual `rdtsc` to the kernel's real base. Hooking more names would have left the next one open, so the server overwrites
the vDSO's entry points with system calls, which the trap answers. `ftime` has no hook, and shows in the canaries that this works.

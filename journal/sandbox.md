# Confining a submitter's code

## The problem

A sweep runs an arbitrary executable on every worker, next to the worker's key. With that key, a build could report any
verdict it liked for anyone's sweep. The seal inside a build is no help here: it guards against accidents, and it is part
of the submitter's code.

Workers are often root (containers, CI machines) and often not (a laptop's local cluster). Both must be safe without
set-up.

## Options

Only the last was built; the others were ruled out on their known limits, and not tried.

| Option | Why not |
| --- | --- |
| Switch to `nobody` | Only root can. An ordinary worker's runs would own its key, and either kind keeps the network |
| User, mount and network namespaces | Docker's default profile and Ubuntu's AppArmor policy refuse them, which covers most CI |
| bubblewrap, or a container for each build | The same refusal, and another program to install on 1,000 machines |
| **Landlock and seccomp, and `nobody` as well when root** | Needs no privilege or daemon, only Linux 5.13 |

Entering the sandbox adds 2.8 ms to a start (medians of 200). A slot pays it once for each build, since attempts are forks
of a process that is already inside.

## What shaped it

- **A list of allowed system calls, not of forbidden ones.** The first plan was to forbid `socket`. But `io_uring` opens
  sockets too, x32 numbers reach the same calls, and Landlock does not cover `chmod`, `utime` or extended attributes, so a
  run could have made its own user's key public. A datagram `socketpair` can also send to any named socket. The list of
  exceptions kept growing, while the list of what a build needs is short.
- **Unlisted calls fail with `ENOSYS`**, not `EPERM`. The C library then falls back, from `clone3` to `clone` for
  instance, whose flags seccomp can see.
- **A hidden command instead of `pre_exec`.** Code between `fork` and `exec` is unsafe and may not allocate. Running
  `seedbed sandbox -- BUILD` is ordinary safe code, and can be tested with a shell in place of the build.
- **The build is opened before privileges are dropped**, and executed by descriptor. A cache under `/root`, or in a
  directory from `mktemp -d`, cannot be reached by `nobody`. Builds must therefore find themselves through
  `/proc/self/exe`.
- **It checks itself.** Every start tries to open the worker's key after confinement and refuses to go on if it can. A key
  kept under `/usr/lib`, or a kernel without Landlock, stops the worker at start-up with a reason, instead of leaving it
  silently open.

## What is left open

- Before Linux 6.12, Landlock cannot stop signals, so a run on an ordinary user's worker can kill that user's processes.
  It costs time and changes no verdict.
- Runs can read `/proc`, and so other processes' command lines. Each fork has its own directory there, which rules out a
  narrower rule.
- A build enforces its own limits on time and memory. One that lies can hold a slot until its sweep is cancelled.

## Root that cannot become `nobody`

Such a worker now drops its capabilities and relies on Landlock, as an ordinary user does. We thought that emptying the permitted set was
enough, and it was in a process without a bounding set. Under `unshare -Ur` every build then spun at its start. Root is offered its bounding set at
each `exec`, which makes the kernel turn address randomisation back on, and a build executes itself again until that is off. So the
sandbox empties the bounding set too.

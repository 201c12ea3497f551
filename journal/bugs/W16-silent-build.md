# W16. No limit covered a build that never answers

Status: fixed

**Found by** a tester of dispatch and workers.

**How it showed.** With a constructor that waits, `run` and `build` were silent for good, and a sweep stayed pending.

**Cause.** The build enforces the limits itself, and the runner read from it with no deadline.

**Fix.** The runner talks to a build through sockets with timeouts. A build has 30 s to greet it, or `--wall-limit` but at least 10 s. During an
attempt it is given up after saying nothing for eleven times the attempt's time limit and 30 s more. Silence is counted in quarter seconds, so a frozen machine
is not charged. A thread that kills the build on time was rejected, since a child of the build could keep the pipe open. On a worker, a silent build
uses a try.

**Test.** `a_build_that_never_answers_is_given_up`.

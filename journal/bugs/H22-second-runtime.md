# H22. A thread's second runtime got no commands

Status: fixed

**Found by** a tester of hosted nodes.

**How it showed.** A thread awaited one command on a runtime that it kept, and the next on another. The second never arrived.

**Cause.** The link's descriptor was registered once for each thread, with whichever runtime came first.

**Fix.** Each wait registers the link with the present runtime. Keeping one registration for each runtime needs `Handle::id`, which older
releases of tokio lack. A loop that selects between commands and datagrams now makes three more simulated calls in each round, which was not
timed.

**Test.** `processes::each_of_a_threads_runtimes_gets_commands`.

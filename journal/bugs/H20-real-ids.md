# H20. The real thread id and core reached a node

Status: fixed

**Found by** a tester of hosted nodes.

**How it showed.** `pthread_getcpuclockid` made 20 of 20 runs `diverged`, and `cpuid` leaf `0x8000001e` 37 of 40.

**Cause.** The main thread's record kept the real id. Only three leaves had the core's id masked.

**Fix.** An attempt overwrites the id in that record, which also keeps it out of the owner fields of mutexes. Three more leaves are masked.
`lsl` and `rdpid` cannot be trapped, and the manual now lists them among the leaks that a repeat detects.

**Test.** `processes::no_address_or_id_of_the_real_process_reaches_a_node`.

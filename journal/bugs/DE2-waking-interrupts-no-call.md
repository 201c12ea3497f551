# DE2. Waking from sleep interrupts no call

Status: fixed

**Found by** a tester who retold public bug reports, a model. Class: wrong pass.

**How it showed.** A loop that gives up at any error of `epoll_wait` survived `suspend`. Linux gives it `EINTR`.

**Cause.** The end of a sleep was meant to go unnoticed.

**Fix.** It cuts `epoll_wait` short, and a call on a socket with a timeout. Unlike the end of a pause it sends no `SIGCONT`, and `sigtimedwait` goes on.

**Test.** `waking_cuts_some_calls_short`, which failed without the fix. `only_the_boot_clock_and_the_calendar_go_on` expected a `recv` to go on, and now uses `poll`.

**Cost.** Runs in which a node with threads is suspended can have other hashes.

# SL5. The simulator and the model of scenarios disagreed on two of 100,000 seeds

Status: fixed

**Found by** a developer, in the first run of the model's whole generator on 100,000 seeds. It disagreed on four.

| Seed | How it showed | Whose mistake |
| --- | --- | --- |
| 66499, 80683 | A declared restart of no length replaced a strategy's outage, and its node booted at once | The simulator's, since [TQ8](TQ8-departure-is-skipped.md)'s fix. Such a restart now keeps its node down for 1 ms, like any other |
| 48151 | A tokio timer of 9.64 ms fired 2.26 ms late, where the manual allows 2 ms | The kernel's |
| 91459 | Two commands had one moment while their nodes were down, and came in the other order | The model's |

## The late timer

**Cause.** tokio rounds a deadline up to its next millisecond, and the timeout of `epoll_wait` is rounded up again. That makes less than 2 ms. The kernel added a third: it kept a timer that was set already if that was
under 1 ms later than the wait asked, taking the two for one deadline. They could also be neighbouring milliseconds of the runtime. A search rules out orders by the bound of 2 ms, so it could have been complete without one. No such search was seen.

**Fix.** The kernel keeps the timer only if it lies in the same millisecond as the wait's deadline, counted from when the epoll instance was created. That is when tokio begins to count too. Keeping no later timer at all was weighed and not tried:
whether a node set its timer again would then hang on the microseconds of nearly every turn, which a search cannot bring about at will.

**Cost.** Such a timer now fires up to 1 ms sooner, so a long run of tokio nodes can have another log. The search of two `discv5` nodes still takes 426 attempts.

## The tie

**Cause.** The manual has the seed order things that are due in one nanosecond. A moment at the start of its span leaves no entry while its node is down, and the model then took the order of the script's lines.

**Fix.** The model reads that tie from the log, as it does others. It still demands the order of the moments if they differ by a nanosecond, or if both have entries.

## Test

`rounding::a_tokio_timer_is_less_than_two_milliseconds_late` in `crates/seedbed/tests/exhaustive`, which fails without the fix, at 2.13 ms. All four seeds are in `they_agree_on_rare_seeds_of_the_whole_generator` in `tests/scenario-model`.

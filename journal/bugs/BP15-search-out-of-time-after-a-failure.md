# BP15. A search that has found a failure is `inconclusive` if it then reaches `--wall-limit`

Status: not a bug

**Found by** a tester, a model.

**How it showed.** A search of 90,000 attempts failed a check in its first, and was stopped by `--wall-limit 3s`. After three tries it gave 106. The reasons named the check, and `replay` of its file showed the failure. With a limit of attempts it gives 100.

**Evidence.** The brief says that a run which did not finish is inconclusive and is tried again, and the manual says so of a search over its limit of time. A verdict of the failures so far would depend on the machine's speed, and would be final where another worker might have found them all.
An ordinary run that runs out of time behind its first failure is treated alike, as `a_machine_that_is_too_slow_to_go_on_gives_no_verdict_with_fewer_failures` demands. The limits of attempts and of memory stop a search at the same place everywhere, so they can give a verdict.

The manual did not say that the rule holds after a failure too, and now does.

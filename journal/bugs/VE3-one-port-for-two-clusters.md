# VE3. Two local clusters could choose one port

Status: fixed

**Found by** a lead of [CI4](CI4-ctrl-c-blamed-the-build.md): one of 24 sweeps that started together ended before its first verdict.

**Cause.** A launcher found free ports by binding them, and let them go before its coordinators had started. Two that start together share one with a chance of 9 in 22,768,
which is one in ten among 24. The port of a coordinator that is restarting was free to take too. That this was what CI4 saw is likely, and not confirmed.

**Fix.** A launcher holds the UDP port of each number for as long as it lives, and chooses only numbers whose UDP port it gets. Handing the listener to the child would not
have covered a restart by hand. Another program can still take the port, and the launcher then says which coordinator ended, and why.

**Test.** `two_launchers_that_try_the_same_ports_choose_different_ones`.

# NN3. `command_within` never reaches an overloaded slow plain node

Status: fixed

**Found by** a tester, a model. Class: wrong failure. It was in no release.

**How it shows.** A node takes 12 ms an input and gets one every 10 ms. A command within a second has not come a minute later. `sim.command` arrives.

**Cause.** A busy plain node is a paused one, and with a backlog `next_overdue_command` never finds it running. By the code, a strategy's pause and suspension never strike it either.

**Fix.** The command takes a place among the waiting inputs, and the scheduler keeps it until then, so a crash does not lose it. Drawn pauses and sleeps strike a busy node, and a signal does not wait for it.

**Tests.** `a_command_in_a_span_takes_its_place_in_the_queue`, `drawn_faults_strike_it_and_a_command_in_a_span_comes_once`.

# CI8. A test of replaced processes raced an edited address

Status: fixed

**Found by** `a_running_coordinator_that_is_led_to_a_replaced_process_stalls_and_never_goes_back_to_it`, which failed once at a load of 280.
Its message was lost.

**How it showed.** It did not fail in 72 runs of twelve at a time on one core, nor in six with slow syncs. Reading gave two races, and a pause of 3 s
was put into each. One made the last assertion fail.

**Cause.** The test was wrong. It mended coordinator 3's file and then restarted coordinator 2. In between, 3 could meet the old 2, and the new 2 then
replaced that one and not the impostor. So the impostor was a stranger, which is safe too, where the test expected it to be fenced.

The other race is at the start: if 3 calls the impostor by itself, it has stopped voting before the test's first call, and may answer that.
The pause did not show this, since 3 kept using its open connections. A call that times out would.

**Fix.** The test stops 2 before it mends the file. At the start it calls until it is answered, and requires that 3 has stopped voting by then. It passes
with both pauses. The product did not change.

**Test.** That test. It fails if a stranger is trusted, and if a replaced process is not remembered.

**Review.** A tester who did not write the change read it, and ran nothing. The old test was wrong, and the new one is stricter except in its first assertion. That read the phase only after
the answer, so a coordinator that answered a stranger and stopped voting a moment later could pass.

The first call must now go unanswered again, unless 3 has called the impostor by itself. The impostor's first request tells which: it is `Identify` only if the test's
call caused it, and it is noted before any reply. The later assertions stay. The reviewer has not read this change.
The restored assertion fails if a stranger's first call is answered. The test passed 80 times in 80 on a busy machine.
A developer who did not write that change has read it since, and found it as strict as the first form wherever that was right.

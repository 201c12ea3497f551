# TO6. A spin that counts its rounds took minutes of real time, since TM1's fix

Status: fixed

**Found by** a second tester of the fixes to hosting.

**How it showed.** A wait of 20 ms took 33 s, and one with crossbeam's `Backoff::spin` was nearly as slow.

**Cause.** Such a loop never repeats its state, or only seldom, so it paid up to 1,000 traps for each 17.5 µs.

**Fix.** A spinning thread's pause is now an eighth of the time for which its node has been busy, and at most 1 ms. A bounded loop of 30,000
rounds takes 2 ms, and one of 100,000 takes 65, where Linux needs 4. A wait that counts still costs a million traps for each virtual second.

**Test.** `busy_loops::a_spin_takes_as_long_as_it_would_on_linux`, with `count`. Without the fix it would only be slow.

# H19. Polling with short sleeps was a runaway

Status: fixed

**Found by** a tester of hosted nodes.

**How it showed.** A thread that slept for 1 µs at a time failed `no-runaway`. Linux woke it 6,900 times in 0.6 s.

**Cause.** There was no timer slack.

**Fix.** Every timed wait lasts at least 50 µs. Adding the slack to every wait, as Linux may, would have made exact sleeps inexact for no
gain.

**Test.** `on_linux::`, which also runs on the real kernel, has `short-sleeps`.

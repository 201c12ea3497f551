# TQ1. A true fix that ended a poll sooner was stale for ever

Status: fixed

**Found by** a tester of adapted replays.

**How it showed.** A scenario polled a published value. Its failure was a panic during the poll, or a window around or after it. The fix ended the poll sooner, and `--adapt` said that the check was no longer judged for long enough.

**Cause.** The only rule for a poll needed a plain `check` after it.

**Fix.** Fewer pauses excuse an earlier end if the scenario read its view between them, and the [transcript](TO2-shortened-before-a-wait.md) shows that the nodes did something else first. A window after the poll must keep its length, and
one around it must last until the run ends. The price is that a shortened loop which reads the view passes if the nodes have changed too, even with no wait after it. That is what is left of TO2. Files of earlier releases have no transcript, and stay stale.

**Test.** `edits::a_fix_may_meet_a_deadline_or_open_a_window_sooner`, with its three polls. It fails with the command of a4b9cde2.

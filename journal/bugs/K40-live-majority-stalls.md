# K40. A live majority can stop serving

Status: open

**Found by** a reading of the project's own journal and manual.

**How it showed.** One coordinator of three was killed, and another was restarted 3 s later. Nobody led until the dead one came back.

**Cause.** A coordinator that starts cannot tell that its disk is not an old copy, so it must ask every peer that has not been retired.

**Fix.** None. Skipping the dead peer could forget a vote or an acknowledgement, and lose saved verdicts; [the rule for
rejoining](../rejoin-rule.md) has the counterexamples. The stall costs time and no answer.

**Test.** The rejoin model's stories show the losses that each shortcut causes.

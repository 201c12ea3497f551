# YA8. A real node is refused beside a mount that it cannot read, and no upgrade step said so

Status: fixed

**Found by** a tester of the audits.

**How it showed.** With the default options, a node of an ordinary user did not start while an unrelated disk of mode 0711 was mounted. The error named the mount and the remedy.

**Cause.** The node could write beneath such a mount, and [could not learn whether a flush failed](TB1-sync-skips-files.md).

**Fix.** The refusal stays, and the changelog has the step.

**Test.** None, since no behaviour changed.

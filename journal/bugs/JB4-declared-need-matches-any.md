# JB4. A bug that needs no restart is taken for a stored one that needs a declared restart

Status: open

**How it shows.** Two bugs fail one of a scenario's own checks in the same words, and only the stored one needs the restart that the scenario declares. `--bisect` calls code bad that has only the other.

**Cause.** A declared fault stays in a found schedule, and nothing asks whether its failure could do without it. Near the stored schedule, the same words are enough.

**What failed.** Replaying the found schedule without the declared fault, in `same_group`. The case still failed. It is unsafe too: a missed wait may be a wait for the declared fault itself, so the stored bug would fail in the same words without it, and be taken for another. An artifact does not say whether its need was tried or assumed.

**Test.** `tests/open-bugs/ids/declared-need.sh`.

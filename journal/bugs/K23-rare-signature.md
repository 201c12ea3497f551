# K23. One bug has several ids, and a rare one turns a listed bug red

Status: limit

**Found by** a reading of the project's own journal and manual.

**How it showed.** One defect had up to five groups.

**Cause.** A bug is seen only through the checks that it fails, and it can fail several, in several circumstances.

**Fix.** [A follower's wide id](../followers-and-extent.md) shortens the tail. In the prototype's nights of 50 default runs of the `discv5` crate,
each listing what it found, five of ten were red by signature and one by check and cause. No more is possible without hiding bugs. A signature that no
earlier night had may be the listed bug or a new one, and by [K22](K22-alike-bugs.md) nothing in the run says which. Calling it known would make every
new bug green. A wide id for failures that stand alone was rejected for that reason. [Tried on 14 defects](../finer-and-coarser-ids.md), an id of the check alone
took the listed defect's red nights from 2 of 11 to none, and the green nights of other defects from 4 of 145 to 32.

The manual therefore promises only that [an entry lists a symptom](../an-id-names-a-symptom.md).

**Test.** None can pass, since the run of a second bug can be the same. Expected to fail: `tests/open-bugs/verdicts/rare-signature.sh`.

# NE4. A correct node that handles each datagram a moment after it arrives is never green

Status: open

**Found by** a tester, a model. Class: wrong failure, with a false remedy. The code is 0.5.0's.

**How it showed.** The scenario `variant` of `.ci/variants`, with `reports=tap profile=default manner=slow` and no defect, leaves "a valid handshake is accepted" unmet in 3,000 seeds. The report advises more seeds. Without `manner=slow` it passes.

**Cause,** by reading. The kit ties a handshake to its challenge only if it is sent while the node handles that challenge, and a timer ends that.

No case: the command above shows it, and has no script yet.

# TG6. Three more scripts pass without doing what they say

Status: open

**Found by** a tester of the fixes to searches, ids and shrinking.

**How it showed.** A plain `command` to a node that is left paused, a cloned watch that never held, and a `command_within` to a node that a
declared step has killed.

**Cause.** D1's and D3's fixes look only at uncloned watches, and at spans whose node the script itself has stopped.

**Fix.** None yet. A paused node's waiting commands could be looked at when the run ends.

**Test.** Expected to fail: `tests/open-bugs/searches/quiet-passes.sh`.

# DK3. In a long run, a random number "may hide others"

Status: fixed

**Found by** a tester of the clients at their limits, a model. Class: false 106.

**How it showed.** One redrawn number in a run of 2.3 million events gave 106, and advice to set `hides_rest`.

**Cause.** What lay beyond the millionth entry counted as hidden by any difference.

**Fix.** [The new comparison](../twin-runs-need-evidence.md) cuts nothing off, and a leaf hides nothing.

**Test.** `a_difference_after_a_million_events_is_seen_and_a_redraw_hides_none_of_them`, which fails on the old comparison.

# NM8. Small ways in which correct code was not green

Status: fixed

**Found by** a tester, a model.

## Twin runs

A short key in base64 was taken for a word, so one more random draw gave 106. In [the new comparison](../twin-runs-need-evidence.md) no spelling decides: a string is a leaf, which is excused if it is seen to be drawn.
`coins_and_short_keys_may_be_drawn_anew` shows that. Request ids that count from 1 and not from 0 are other values, and need an entry.

## Goals

| Correct code that was red | Cause | Fix |
| --- | --- | --- |
| A `sometimes` after `if !cfg!(feature = "x") { return … }` | Only a branch's own block was ruled out | So are the statements after a `return`, `break` or `continue` that `cfg` makes certain, and the scenarios that they call |
| A scenario that only calls one with `sometimes_if_reached` | It took on the callee's goals without its waivers | A goal stays waived if every way to it leads through a scenario that waives it |

Taking on every waiver of every callee was rejected, since one callee would excuse another's goal of the same name. For that reason a monitor's demand, which belongs to no function, is still waived only by the scenario that is run. `docs/internals/checks.md` says so.

**Tests.** `no_goal_is_demanded_after_an_exit_that_cfg_makes_certain` and `a_goal_that_is_taken_on_only_through_a_waiver_stays_waived`. Neither was run without its fix.

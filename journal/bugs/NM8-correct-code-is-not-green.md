# NM8. Small ways in which correct code was not green

Status: limit

**Found by** a tester, a model.

## Twin runs

Request ids that count from 1 and not from 0, and a key in base64 after one more random draw, each gave 106. With [the present rules](../twin-runs-excuse-nothing.md#where-the-comparison-gave-up) both pass in 20 seeds.

A short key could still be taken for a word. Now an instant's quoted strings are read as values if one that differs is no plain word, so [both builds' keys](../twin-runs-under-one-schedule.md#short-keys) would have to look like words.
`coins_and_short_keys_may_be_drawn_anew` failed without that.

## Goals

| Correct code that was red | Cause | Fix |
| --- | --- | --- |
| A `sometimes` after `if !cfg!(feature = "x") { return … }` | Only a branch's own block was ruled out | So are the statements after a `return`, `break` or `continue` that `cfg` makes certain, and the scenarios that they call |
| A scenario that only calls one with `sometimes_if_reached` | It took on the callee's goals without its waivers | A goal stays waived if every way to it leads through a scenario that waives it |

Taking on every waiver of every callee was rejected, since one callee would excuse another's goal of the same name. For that reason a monitor's demand, which belongs to no function, is still waived only by the scenario that is run. `docs/internals/checks.md` says so.

**Tests.** `no_goal_is_demanded_after_an_exit_that_cfg_makes_certain` and `a_goal_that_is_taken_on_only_through_a_waiver_stays_waived`. Neither was run without its fix.

**Limit.** Two very short keys can both be spelt as words, and then give 106.

No case: they cannot be told from one word in place of another, which must not be green.

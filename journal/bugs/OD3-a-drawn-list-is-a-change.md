# OD3. A harmless draw is a change if an instant has several drawn numbers

Status: fixed

**Found by** a tester of [the new comparison of twin runs](../twin-runs-need-evidence.md), a model. Class: false alarm. It was in no release.

**How it showed.** One more draw before a list of 32 random bytes gave 105, for both more and less of that number.

**Cause.** An instant's differences were sorted, less before more, and a seed's first one votes.

**Fix.** They keep the order of their leaves.

**Tests.** `a_leaf_is_listed_for_each_occasion_and_in_the_order_of_its_instant`, and the form `bytes` in `coins_and_short_keys_may_be_drawn_anew`. Neither was run without the fix.

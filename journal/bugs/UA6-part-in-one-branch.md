# UA6. A search is `inconclusive` if only some options of a choice lead to `search_within`

Status: fixed

**Found by** a tester of searches.

**How it showed.** After a `run_for`, one option of a choice led to a searched part and the other to none. The search was `inconclusive`, never searched the part, and blamed exact times.

**Cause.** An attempt that reaches a part makes all that came before one transition. One that reaches none is searched from its start. The two paths then share no prefix, so neither answers a question that the other raised.

**Fix.** A path says whether it reached a part. Once one has, the search takes every other path for one transition with its choices, as an empty part would have made it. If it had begun unconfined, it starts again.
If no attempt reaches the part after that, because only a varied order led to it, the search is `inconclusive`.

It had been thought that an attempt must be told to confine itself, but the runner can do that to the path. Taking the confined path as the answer *without* starting again would be unsound: its first transition would hide latencies that had been varied.

**Test.** `parts::a_part_is_searched_although_only_some_choices_lead_to_it` and `a_part_that_only_a_varied_order_leads_to_leaves_a_gap` in `crates/seedbed/tests/exhaustive`, which were not run without the fix. The case is right now.

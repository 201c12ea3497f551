# NV2. Twin runs are green when items move to another list

Status: fixed

**Found by** a tester, a model. Class: false green. It was in no release.

**How it shows.** `Buckets([[], [5]])` against `Buckets([[5], []])` gave exit status 0. So did any wrong index of a bucket or boundary of a shard that kept the flattened order.

**Cause.** The elements of all inner lists share one slot, and nothing compared the brackets between them.

**Fix.** A text's shape is a detail: its brackets and signs, with a mark for each word and value. It is a difference unless the number or the order of the values is one already, and like any detail it may be seen to be drawn.

**Test.** `an_item_that_moves_to_another_list_and_a_sign_are_differences`, which failed without the fix.

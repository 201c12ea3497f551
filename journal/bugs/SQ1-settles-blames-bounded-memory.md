# SQ1. The small kit's `settles` blames memory that is bounded

Status: fixed

**Found by** `suites/litep2p.toml`, at seed 131. Class: correct code fails. It was in no release.

**How it shows.** A node whose connections come and go is said to leak while another repeats slow lookups. So is a node whose cache fills in three minutes.

**Cause.** Samples were taken only between lookups, so a period could have a few, all at busy moments. And one spell of growth was taken for a leak.

**Fix.** Samples go on during lookups. A node that grows is watched for as long again, and fails only if it grows again. [The journal](../small-kit.md#a-false-alarm-of-settles) has the options.

**Tests.** `buffers_may_come_and_go_while_slow_lookups_are_repeated`, `a_bounded_cache_may_take_minutes_to_fill`, `a_leak_is_found_although_its_vector_only_doubles`.

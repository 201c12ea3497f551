# MF1. A lookup of the reference node gave up on a stale bucket

Status: fixed

**How it showed.** It was the one failure of 60,000 in 0.5.0's night: `lookup-recall`, for `network --seed 37749 --set nodes=465`. Two lookups of the batch returned nothing.

**Cause.** The node was at fault. The 16 entries closest to the target were old records from `Learn`, whose owners had all moved. The lookup asked them, and
ended after 9 of its 20 s without trying its other live peers.

**Fix.** When failures leave a lookup fewer than 16 candidates, it adds every live entry of the table, once. The old behaviour is the defect `stale-bucket-ends-lookup`.

**Test.** `a_lookup_gets_past_a_stale_bucket`. With the defect on, `lookup-recall` fails the same script.

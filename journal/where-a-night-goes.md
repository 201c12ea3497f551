# Where a night's time goes

## The question

One machine cannot show how long 1,000 machines wait for their build, for leases and for each other, or which of them ends last, and why.
The night has not run on 1,000 machines since 0.1.0. It was red in 0.4.0 and 0.5.0, for failures that only a whole night showed.

So one night runs at the brief's size, before any speed work is chosen. It also shows whether the new rules blame the correct node (AA32).

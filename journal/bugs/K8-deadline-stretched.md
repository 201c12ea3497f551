# K8. `within` accepts an answer after its deadline

Status: fixed

Found by a reader of the manual, which admitted it.

## How it showed

A node that always takes 3 s met `within(secs(1))` in 34 of 100 seeds. No fault had touched it, but a bystander had been paused earlier.

## Cause

After any node's long outage, the limit of a wait counted from as long again after that outage.

## Fix

No deadline is ever moved. It went with the default long outages, whose entry, [S5](S5-long-outages.md), has the cost.

## Test

`races::no_outage_moves_a_deadline` in `seedbed-sim`, with no stated limit and with two.

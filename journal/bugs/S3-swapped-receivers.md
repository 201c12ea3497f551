# S3. After a swap of addresses, `.to(node)` means another node

Status: fixed

Found by a tester of scenarios and searches.

## How it showed

After `swap_addresses`, `never(delivered!(Letter).to(bob))` passed although bob got one, a wait for the same delivery failed, and a gate dropped
another node's letter.

## Cause

Patterns, and the index that finds the monitors for an event, worked out the receiver from the address by arithmetic. That names the node that the
address was made for.

## Fix

Both use the datagram's own receiver, and the arithmetic only for a node that has not been declared. The other readers of an address were then listed.
The peer of `set_peer_timer` had the same mistake, so the story and `guided` named the wrong node, and it now goes through the routes too. Two readers
stay as they were: the numbering of sends, which needs only a stable key, and a hint that tells `guided` whose port was closed.

## Test

The three tests `hazards::after_a_swap_…` in `seedbed-sim`.

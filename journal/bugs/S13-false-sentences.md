# S13. Sparing a datagram did less than the manual said

Status: fixed

Found by a tester.

## How it showed

A datagram that was spared `mtu`, `nat` or `failed_send` was still lost to it, and one that was spared `delay` waited behind one that was not. Two
more sentences of the manual were out of date.

## Cause

Impairments did not look at what a datagram is spared, and a link had one queue.

## Fix

A spared datagram passes a strategy's MTU and NAT, and overtakes delayed ones. `failed_send` fails a node's call before there is a datagram, so
`spare` refuses it. The sentences are corrected.

## Test

`a_datagram_that_is_spared_an_mtu_or_a_nat_arrives` and `a_datagram_that_is_spared_delays_does_not_wait_behind_a_delayed_one` in
`tests/sim/kept_promises.rs` of `seedbed-sim`. They were not seen to fail without the fix.

# W1. One parameter's text aborted every leader

Status: fixed

Found by the tester of dispatch and workers.

## How it showed

A sweep with the parameter `18446744073709551615s 1000ms` was stored, and then aborted each coordinator that led, at each restart.
The same text panicked the client in `--wall-limit` and in a range.

## Cause

The dispatcher gives every value to `humantime::parse_duration` to estimate a run's cost. Version 2.4.0, the newest, panics when
the terms add up to exactly 2^64 seconds.

## Fix

`seedbed_format::parse_duration` first adds the terms up with a check, and every caller uses it. The tester's patch parsed only
texts of up to 16 bytes, which would have left the clients' panics. Catching the panic does not work in a coordinator, whose hook
aborts. A cluster that holds such a sweep opens it after the upgrade.

The rest of opening a sweep was read for other panics: a plan is validated when it is decoded, and estimates are clamped or
saturate. None was found.

## Test

`a_sum_that_just_overflows_is_an_error`, and `no_parameter_ends_or_holds_up_the_dispatcher`.

# W2. Leases with a long parameter exceeded a message

Status: fixed

Found by the tester of dispatch and workers.

## How it showed

A sweep with a parameter of 60 KB lost its worker 826 times in 75 s, and a small sweep beside it got no verdict.

## Cause

A worker's leases went in one message unless one was an audit, and each lease carries its run.

## Fix

Messages are split by their encoded size. Classing runs at the opening of a sweep had the like fault: it read 65,536 runs at once,
however long their parameters. It now counts their bytes too.

## Test

`leases_with_long_parameters_are_sent_in_messages_that_fit` and `no_parameter_ends_or_holds_up_the_dispatcher`.

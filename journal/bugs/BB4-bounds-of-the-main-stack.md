# BB4. A musl program that asked for its main thread's stack was refused

Status: fixed

Found by a tester of the clients and connectors.

## How it showed

`pthread_getattr_np` failed `no-escape`, for growing a shared mapping.

## Cause

musl measures the stack by asking `mremap` to grow its pages in place, and expects `ENOMEM`. The model refused that before it
looked for room.

## Fix

Any mapping that has no room to grow in place gets `ENOMEM`. It costs nothing.

## Test

`growing_a_page_of_the_stack_in_place`, which compares with Linux.

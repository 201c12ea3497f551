# T10. A local sweep never ended on a disk that was too small

Status: fixed

Found by the tester of the clients.

## How it showed

With room for five copies of the build, the workers failed to store it for ever, and the command waited.

## Cause

The command gave up only when processes ended. Its own cluster has no operator to wait for.

## Fix

It gives up once the cluster has had no leader, or only benched workers, for 45 s more than it has been well. It prints the free
space and each process's last warning. A file system that forbids executing, which since W6 would have waited too, is refused at
once.

## Test

`a_local_sweep_gives_up_on_workers_that_cannot_store_its_build`.

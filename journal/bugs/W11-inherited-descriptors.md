# W11. A build kept the descriptors that its worker inherited

Status: fixed

Found by the tester of dispatch and workers.

## How it showed

A confined process emptied its worker's log through stderr, and read a key that the worker had been given as an open descriptor.

## Cause

The sandbox closed nothing, and Landlock does not cover files that are open already.

## Fix

The sandbox closes every inherited descriptor from 3 up. A build's stderr is a pipe, whose lines the worker logs, and anything but
a pipe there is replaced by `/dev/null`. That also keeps a blocked log from blocking a build. A build is now killed when its
worker ends, even if it is stuck.

## Test

`a_build_has_none_of_the_files_that_its_worker_had_open`. The death with the worker has no test of its own.

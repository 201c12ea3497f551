# BB8. The command that `verdicts` printed for a failure passed

Status: fixed

Found by a tester of the clients and connectors.

## How it showed

A suite had `no-default-features`. The printed `seedbed run` lacked that, and exited 0.

## Cause

For a failure whose file is not on this machine, the report offered to run the seed on whatever the project compiles to.

## Fix

It offers to fetch the file with its build, and to replay that. The reader fills in the sweep and the cluster's file.

## Test

`a_failure_whose_file_is_elsewhere_is_not_offered_to_another_build`.

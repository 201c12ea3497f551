# AP1. After an error of the command, the page, `summary.md` and `report.json` said that it passed

Status: fixed

Found by a tester of the pages.

## How it showed

With `--json >/dev/full` the command exited 1, and only `junit.xml` was red.

## Cause

Each file decided its own status.

## Fix

An error of the command is one of the objections, from which every file takes its status (AE5). It costs nothing.

## Test

`every_interface_agrees_on_every_pair_of_objections`.

# T16. A renamed artifact lost its build

Status: fixed

Found by the tester of the clients.

## How it showed

An artifact that was renamed to `report.seedbed.keep` could not be replayed after the next command.

## Cause

Artifacts were known by their extension.

## Fix

Before other builds are removed, each file of the folder is read to see whether it is an artifact. That costs reading them once.

## Test

`an_artifact_keeps_its_build_whatever_it_is_renamed_to`.

# O7. `cluster up` stopped a working cluster if the first submitter's key was revoked

Status: fixed

Found by the tester of the operator's tools.

## How it showed

The launcher said after 120 s that the cluster was not ready, and ended it, although sweeps with a new key passed.

## Cause

It asked for the status with `client.toml`.

## Fix

It asks with the first coordinator's key, and coordinators may now ask for the status. They hold the whole ledger already, so that
shows them nothing new.

## Test

`a_cluster_comes_back_after_its_first_key_was_revoked`.

# AH6. A worker asked for a deleted pack for ever

Status: fixed

Found by a tester of the operator's tools.

## How it showed

One build was submitted by two releases, and the older sweep was deleted during its download. The newer sweep got no verdict.

## Cause

A download is kept while its build is needed, and it asks for the pack of the first lease. Leases that named the other pack kept
it alive.

## Fix

Only a lease that names its pack keeps a download alive. The stale one expires after 10 s, and the other pack is then fetched.

## Test

`a_download_gives_way_once_no_lease_names_its_pack`.

# BC4. A worker whose cache reached a disk quota never made room

Status: fixed

Found by a tester of the fleet.

## How it showed

With room for two and a half builds, the third sweep never ended. A preloaded library gave the error.

## Cause

The cache made room only after `ENOSPC`.

## Fix

It does after `EDQUOT` too. It costs nothing.

## Test

`a_quota_is_a_lack_of_room_like_a_full_disk`. No real quota was tried.

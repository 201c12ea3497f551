# D2. A field that serde skips reaches a check with its default value

Status: open

Found by a developer who read the closing notes of earlier work.

## How it showed

A node emits an event whose `#[serde(skip)]` field is 3, and a `never` of a value above 0 passes.

## Cause

Events cross the node's boundary as postcard bytes, and serde tells nobody what it skips.

## Fix

None. Comparing an event with its round trip would find it, but would also fail correct code that skips a cache or a handle. The manual says what
happens.

## Test

None.

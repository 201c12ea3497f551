# TU3: Two small faults of the named spare room

Status: fixed

**Found by** a tester of [LA12](LA12-spare-room-was-invisible.md)'s fix, which caused them.

**How it showed.** A second process, started by mistake on a running coordinator's data, removed its file, so the room had no name again. And a coordinator no longer started on a disk without a free inode.

**Cause.** Opening the store removed and made the file before it took any lock, and failed if it could not.

**Fix.** The file stays, and is only emptied, by the process that holds its lock. A store opens without it, and keeps trying.

**Test.** `the_room_that_is_held_back_shows_in_the_data_directory_and_never_outlasts_its_store` and `a_store_opens_although_it_cannot_hold_room_back`. They were not seen to fail.

# TJ1. Files whose removal was synced came back after a crash

Status: fixed

**Found by** a tester of the clients and connectors.

**How it showed.** A spool that delivers by `link` and `unlink` removed 6,000 messages and synced their directory. After a crash, 335 were
back.

**Cause.** [TD3](TD3-rename-made-durable.md)'s fix forgets the changes that named a file which came and went. It took a file for one with a
single name if no *unsynced* operation linked it. Here the link was durable, and had left the list. So the removal of that name was
forgotten, and no sync could save it.

**Fix.** A removal is forgotten only if it takes the name that the file was last seen to get. A rename had the same fault, which the tester
had not met, and has the same rule. Such files now stay in the log until they are synced.

**Test.** `a_synced_removal_holds_although_the_file_was_made_under_a_name_that_was_never_synced`, which fails without the fix.

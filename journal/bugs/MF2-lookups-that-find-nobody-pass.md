# MF2. Lookups that find nobody passed the stock checks

Status: fixed

**Found by** a model that tried seedbed as a newcomer would, on `litep2p`. Class: wrong pass.

**How it showed.** A node whose lookups ask nobody and find nobody passed 100 stock runs. Its profile had the default `lookup_recall` of 25, and the check was only "never exercised".

**Cause.** There were two. A recall that did not exceed the default was no promise, so it needed no events. And no rule outside the first dozen checks was demanded, so a
node that said it reported its table, and stored nobody, was owed nobody.

**Fix.** Any recall above 0 is a promise. It needs `Reports::table`, and each type of node must be seen to keep it. [Each other promise is demanded too](../demanding-promises.md),
where a run has room for it. What no run has room for is [MF3](MF3-promise-without-room.md).

**Test.** `lookups_that_find_nobody_are_green_only_if_recall_is_given_up` has both causes, and fails without the fix.

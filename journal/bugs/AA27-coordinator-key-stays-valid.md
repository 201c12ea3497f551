# AA27. A coordinator's key cannot be revoked

Status: fixed

**Found by** a reader of the journal, and shown by a tester of suspected losses in the fleet.

**How it showed.** `cluster revoke` refused a coordinator's file, so a leak needed a new cluster.

**Cause.** Coordinators pass revocations on, so one could have shut out the others.

**Fix.** Such keys have a list of their own, which each process takes only from its own file. It then neither serves nor calls the
key's holder, and coordinators end the connections that they have. `revoke` fills in that list and gives the coordinator a new key.
Revoking by a majority was not chosen, since a leaked key can lead and write the ledger. Certificates still do not expire, so that a
wrong clock shuts no machine out.

**Test.** `a_coordinator_whose_key_is_revoked_is_neither_served_nor_called_until_it_has_its_new_one`, which failed before.

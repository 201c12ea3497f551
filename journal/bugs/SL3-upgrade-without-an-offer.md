# SL3. A second `upgrade` with one offer only restarted its node

Status: fixed

**Found by** a tester of the core, as a lead.

**How it showed.** Only by reading. A script that upgraded a node twice, and had offered one version, passed without the second upgrade.

**Cause.** `upgrade` only restarts once faults have used up the offers, and it could not tell that from the script's own mistake.

**Fix.** It counts the script's offers and its upgrades, and fails the run if there are more of the second.

**Test.** `a_script_cannot_upgrade_a_node_more_often_than_it_has_offered` in `seedbed-sim`. It was not seen to fail without the fix.

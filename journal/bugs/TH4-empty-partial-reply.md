# TH4. A node that discards a partial reply's records passes, if it calls the reply partial

Status: open

**Found by** a tester of the fixes to the discovery kit.

**How it showed.** A node that ends such requests as `Partial([])` passed 16 of 16 seeds.

**Cause.** The rule fails only `Reply::Missing`.

**Fix.** None yet. Compare the records with the parts that were delivered.

**Test.** Expected to fail: `tests/open-bugs/variants/partial-empty.sh`.

# BB2. Pointing a scenario at another type of node was confirmed as a fix

Status: fixed

**Found by** a tester of the clients and connectors.

**How it showed.** `Sim<Tokio<Broken>>` became `Sim<Tokio<Stub>>`. `--adapt` passed, and the kept regression was green.

**Cause.** The hash of the source left out the function's signature.

**Fix.** The signature counts. The simulator also notes the full names of the types that it starts, since an import or a parameter can change them too. Files of 0.4.0 are compared by their former hash.

**Cost.** Renaming or moving a node's type makes its regressions stale.

**Test.** `the_signature_and_every_mark_that_means_something_count` and `false_fixes::neither_a_weaker_check_nor_another_type_of_node_is_a_fix`.

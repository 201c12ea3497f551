# BB7. Changing `vec![0; 8]` to `vec![0, 8]` in a scenario was confirmed as a fix

Status: fixed

**Found by** a tester of the clients and connectors.

**How it showed.** `--adapt` passed with the node untouched.

**Cause.** The hash of the source left out every comma and semicolon, and took all brackets for one kind.

**Fix.** It leaves out only a last comma or semicolon, and the braces around a body of one statement.

**Test.** `the_signature_and_every_mark_that_means_something_count`.

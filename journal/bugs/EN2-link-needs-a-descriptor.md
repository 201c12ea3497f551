# EN2. A node that has used up its descriptors panics when it waits for a command

Status: fixed

**Found by** the developer of [AD4](AD4-accept-misses-emfile.md)'s test, a model.

**How it showed.** A correct node at its limit failed `no-panic` inside `Link::blocking_command`.

**Cause.** Each wait opens a descriptor for the link, and at the default limit the table had no place for it.

**Fix.** The table grows for the link.

**Test.** `accepting_needs_a_descriptor_even_if_nobody_has_dialled`, seen to fail.

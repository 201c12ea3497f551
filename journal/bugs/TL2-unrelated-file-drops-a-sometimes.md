# TL2. A word in an unrelated test file turned an unmet `sometimes` green

Status: open

It can no longer be green. It can still be red, until the target is next compiled.

**Found by** a tester of the fixes, in K47's.

**How it showed.** A field of another test target had the name of a private helper, whose `sometimes` was then no longer demanded.

**Cause.** The attribute read every file of the folder, and took any mention of the name for a use.

**Fix.** It follows the crate's own `mod` items from its root. A private function can be used only by its module's descendants, and in another file only a call or a path counts. Another target is heard only about
a public function of a file that both include.

Cargo does not compile a target again when another one changes, so a target whose helper had lost its other user was still not held to its `sometimes`. The attribute now names, by `include_bytes!`, the files of each target that shares a file with a `sometimes` in it. The cost is that
editing one of those targets compiles the others again.

**Still open:** a target that is new, or that only now includes the shared file, cannot have been named. The first then keeps its demand until it is next compiled. Stable Rust gives a macro no way to watch a folder. Ignoring other targets would fail correct tests whose helper has a branch
for them, and ignoring shared files would undo K47's fix where it matters most.

**Test.** `a_field_or_a_variable_of_another_file_is_no_use` and `another_target_is_watched_only_if_it_shares_a_file_with_a_check`. Expected to fail: `tests/open-bugs/ids/helper-gains-a-user.sh`, whose control is that a helper which loses a user is demanded at once.

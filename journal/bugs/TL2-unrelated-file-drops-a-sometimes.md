# TL2. A word in an unrelated test file turned an unmet `sometimes` green

Status: open

**Found by** a tester of the fixes, in K47's.

**How it showed.** A field of another test target had the name of a private helper, whose `sometimes` was then no longer demanded.

**Cause.** The attribute read every file of the folder, and took any mention of the name for a use.

**Fix.** It follows the crate's own `mod` items from its root. A private function can be used only by its module's descendants, and in another file only a call or a path counts. Another target is heard only about
a public function of a file that both include.

**Still open:** cargo does not compile a target again when another one changes. So when a second target begins or ceases to use a helper in `tests/common`, the first keeps its old demand until it is next compiled. Ignoring other
targets would fail correct tests whose helper has a branch for them, and ignoring shared files would undo K47's fix where it matters most. `include_bytes!` could track the other targets' files, but not a new one.

**Test.** `a_field_or_a_variable_of_another_file_is_no_use`. Expected to fail: `tests/open-bugs/ids/helper-gains-a-user.sh`.

# TG5. An event can still be misread after a field that serde left out

Status: open

**Found by** a tester of the fixes to searches, ids and shrinking.

**How it showed.** `Status { error: None, term: 1, leaders: vec![3, 0] }` was read as having no leaders, so a `never` of two passed.

**Cause.** M14's fix compares bytes, and the misread value encodes to the very same ones.

**Fix.** None yet. Serde calls `skip_field` for such a field, so the serializer could refuse it.

**Test.** Expected to fail: `tests/open-bugs/searches/left-out.sh`.

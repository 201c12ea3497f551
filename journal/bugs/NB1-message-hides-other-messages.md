# NB1. An entry with `message` excused failures whose messages did not match

Status: fixed

**Found by** a tester of the fixes to ids, a model. Class: wrong pass. No release had it.

**How it showed.** An entry had `message = "the store answers: Timeout"`. Runs that later panicked with `Corrupt` at the same `expect` were green. So were runs whose `Corrupt` the shrinker had turned into `Timeout`.

**Cause.** A run reports the first failure of each signature, and the shrinker keeps only the signature. The pattern saw one message of many.

**Fix.** The key is [gone](../an-id-names-a-symptom.md#the-pattern-was-a-mistake), and a list that has it is refused. The two panics are one symptom, which an entry lists as a whole ([K22](K22-alike-bugs.md)).

**Test.** `an_entry_cannot_tell_apart_the_messages_of_one_group`, which exited 0 before, and the generated cases of `symptoms.rs`.

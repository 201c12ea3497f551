# BY6. A tapped node whose keys changed between the parts of an answer was blamed for ignoring the request

Status: fixed

**Found by** a tester, a model. Class: wrong failure.

**How it showed.** With the shipped list of known failures, seed 150 of 200 of the `discv5` crate had the unlisted group `aa7d2a79e3`. The node had sent both parts at one instant, under different keys, while it read a batch.

**Cause.** The tap kept parts under different keys apart, since those that arrive may come from different boots. Those that one boot sends do not.

**Fix.** A part that leaves continues the latest unfinished answer with its id, whatever its key. The exception is a request that has arrived again since that answer began: the node may have lost its session in the middle, and begun afresh.

**Test.** `an_answer_is_whole_although_its_sender_changes_keys_in_the_middle` failed without the fix. The tester's script is right on the tester's commit with this tap. [BU5](BU5-lists-of-five-forms.md) has since changed what that seed gives.
The crate passed 600 more runs with the list.

# NT1. A story hides the late arrival of a duplicate that it marks

Status: open

**Found by** a tester, a model. Class: a story that leaves out the cause. The verdict is right.

**How it shows.** A lease server on tokio frees a lease when the copy of an old `Release` arrives, two seconds late and after a restart. A `never` on the published values of two workers then fails. The story marks the duplication, but neither shows the copy's arrival nor says how late it is. It also hides the event with which the first worker began, and its note gives only the second one's value. `seedbed log --shrunk` has them all.

**Cause.** Not traced.

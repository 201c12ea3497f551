# GH5. Nothing that a build shares is spared if a library's constructor starts a thread

Status: fixed

**Found by** the developer who fixed BH6, a model. Class: lost speed.

**How it showed.** Every function of such a build was warned of as not shared. 0.4.0 shared them.

**Cause.** Since BH6's fix a rehearsal runs the libraries' constructors, and it can have no threads.

**Fix.** A rehearsal leaves out each library whose constructors waited, started a thread or failed in the scenario, and closes its statics. A function that uses such a library is still not shared, and is warned of. That costs time and no answer.

**Test.** `a_constructors_thread_stops_only_the_sharing_of_calls_into_its_library`. It was written first, but the old build hung before it reached it (BO3). There was no earlier case.

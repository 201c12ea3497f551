# K4. `--adapt` confirmed a fix while the bug was there

Status: fixed

**Found by** a reading of the project's own journal and manual.

**How it showed.** A greeting before an unlabelled question made 5 of 5 shrunk schedules pass. A failure that was found with `--features` passed
on unchanged code.

**Cause.** A named datagram was compared only by its ends and label, and an original schedule not at all. No file recorded features.

**Fix.** A schedule is stale if a named datagram's turn now sends more datagrams with that label on that link. Without a label it is also
stale if its length changed while the link gained datagrams, or while another has the old length. A changed length alone is a change of
format, and stays a pass. An original schedule that passes is checked through its shrunk one. Datagrams with no label and one length that trade places
across turns cannot be told apart: an artifact keeps no payloads, and a fix changes payloads too. Only the search near the schedule covers those, and the manual says so.

The commands give their flags for features to the build as it is compiled, so that they travel with it to a fleet, and each failure's file has
them as its *recipe*. A file beside the build was the plan, but a sweep of `--build FILE` would have had none. A file without a recipe confirms nothing in a
workspace that has features, until the user names the build. [TB2](TB2-other-features.md) has the recipe of `cargo test`.

**Test.** `trials::a_decision_that_now_names_another_thing_confirms_no_fix` and `recipes::a_pass_confirms_nothing_while_the_features_of_the_failure_are_unknown`.

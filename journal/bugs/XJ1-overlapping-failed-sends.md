# XJ1. A correct node failed when two spells of failing sends overlapped

Status: fixed

**Found by** listing how each kind in the table of disturbances begins and ends. Overlapping pauses were counted, and failing sends were not.

The kit took the end of any `FailedSends` for the end of all. If a scenario declared two, or impaired a node that a strategy had
impaired already, the node was blamed for sending nothing while its sends still failed. Counting would not do, since a spell that
another replaces has no end in the log. The kit now asks the simulator whether sends still fail.

**Test.** `failed_sends_excuse_a_node_until_the_last_spell_ends`, which failed with "a request was not sent", and `a_node_is_judged_again_once_its_sends_work`.

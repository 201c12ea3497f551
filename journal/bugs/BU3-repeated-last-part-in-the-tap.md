# BU3. Through a tap, a correct node that sends each part of an answer twice is blamed for a record that is not in its table

Status: fixed

**Found by** a tester of the fixes to the discovery kit, a model. Class: wrong failure.

**Promise.** "A part that leaves twice counts once" (internals/stock-checks.md, added with the fix of BN4). A correct node passes the stock scenario.

**How it showed.** A copy of the reference node sends parts 1, 1, 2, 2 of each answer. With `reports=tap`, 8 of 40 seeds failed. The first, seed 6, is `answer-true`: "an answer holds a record that is not in the table".
In its story the request is retried 0.4 s later, after the table has changed, and the tap reports an answer that the node never gave: the first answer's last part, joined to the second's first.

**Control.** The plain node passes through the tap (25 seeds). The same node passes with its own events (24 seeds), also if its replies leave late.

**Cause.** `Replies::add` in the tap of `seedbed-discv5` forgets a reply once it is whole. The second copy of the last part opens a new unfinished reply, which the first part of the next answer with that id and key completes.
The tap also labels that copy "part 1/2".

**Did the fix cause it?** No. The kit before it fails this node in the same way. The fix made only the kit's own count safe against repeats.

**Fix.** A part that leaves after its reply is whole belongs to no later answer. The tap knows such a part in two ways, since neither covers every node:

- If the first part left several times, as many copies of the last are expected. That holds however late they leave.
- When a request arrives, and each earlier copy of it has had a whole reply, the unfinished replies with its id are dropped. That holds whichever parts are repeated.

Taking every repeat of a later part for a copy was rejected, since a node may shuffle the parts of its second answer. The tap now decodes the requests that arrive, and that cost was not measured.

**Test.** `a_spare_copy_of_a_part_is_not_joined_to_the_next_answer` has fourteen orders, and failed without the fix. The tester's node is `parts_twice_through_a_tap` in `.ci/variants`.
It passed 200 runs, and 150 in which its replies leave late. The tester's script was run again, and is right.

# ME6. A loss was marked on the lane of a node that took no part

Status: fixed

**Found by** a tester of the pages, a model.

**How it showed.** The mark was two thirds of the way to the receiver, which is exactly on a lane if the two are three lanes apart. A datagram without a receiver was drawn towards the last lane.

**Fix.** The mark is a third of a lane short of the receiver, or beside the sender if there is none.

**Test.** "a loss is marked between its ends, on no lane", in `truth.test.mjs`.

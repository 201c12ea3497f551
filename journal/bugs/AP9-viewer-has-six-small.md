# AP9. The viewer has six small faults in its walls, marks and titles

Status: fixed

**Found by** a tester of the pages, a model.

**How it showed.** A partition had no wall if it isolated a node of the shared lane. TCP's news had no mark. A one-way partition looked like any other. An arrow whose send was off the page took no time. A known failure's title said `FAIL`. The command on a known group's card replayed as another group.

**Cause.** The first five were omissions in the page. In the last, the example had only been counted, and shrinking moved it.

**Fix.** A wall runs through the shared lane, news and printed lines have marks, a one-way wall is dotted, such an arrow comes from the top, and the title says `KNOWN`. No example is counted any more ([AB10](AB10-known-failures-are-sampled.md)).

**Test.** Five browser tests in `truth.test.mjs`, which all failed without the fix, and `listing_a_group_does_not_make_it_grow`.

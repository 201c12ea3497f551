# An id names a symptom

No function of one run names its bug ([K22](bugs/K22-alike-bugs.md), [K23](bugs/K23-rare-signature.md)). Five releases tuned the ids of panics all the same, and 0.5.0 still had these:

| Bug | What happened |
| --- | --- |
| AC4 | `panic!("lost {name}")` had an id for each name, so no list could cover it |
| EI1 | A listed panic in a macro hid the others in that macro |
| GV3 | Indenting with tabs changed an id |
| TL5, AA4 | A true failure could not be listed at all |

Each is a question that the process cannot answer: is this word a value, and is this one place? So the user now answers it, with a site's id and `wide`, and the manual promises only that an entry lists a symptom.

## Words

The plan was to take every word out of a panic's id, and have each entry give a pattern. These forms were weighed by reasoning. Only the last was built.

| Form | Why not |
| --- | --- |
| One id without words, and a pattern is optional | An entry without one hides every caller of a helper, which is more than it hid in 0.5.0 |
| One id without words, and a pattern is needed | `group` and `reason` alone would list no panic. That is the published form of an entry, and scripts write it from a `group` line. Every suite that lists a panic breaks |
| The same, but no pattern is needed if the message has only its own statement's words | The build must carry every literal, and the standard library's messages need a list. It is the old guess again |
| The group keeps its id. A second id has no words, and counts only with a pattern | Chosen at first. No suite breaks, and no entry hides more than it did. The pattern was then [removed](#the-pattern-was-a-mistake) |

The plan also expected to delete the code that tells words from values. That was a wrong guess. A run reports only the first failure of each signature, and the shrinker keeps the signature.
Without words in it, a listed "lost carol" would hide a later "table corrupt" from the same helper in the same run, and the shrinker could turn the second into the first. Comparing whole messages instead
gives a failure for every number, and a run is cut short at 64. The list cannot decide it either, since a list never changes a log.

The price is that a report still shows a group for each name, and that a run with 64 such names is cut short.

A run is given each entry's `wide` with its id. With ids alone it would take a failure for listed that the report does not, and would skip polishing a follower.

## The pattern was a mistake

A tester found three bugs in `message` within an hour: [NB1](bugs/NB1-message-hides-other-messages.md), NB4 and [NB8](bugs/NB8-listed-message-brings-a-regression-back.md). They had one root.
A run, the shrinker, the search for a kept failure and `compare` all keep a signature. A pattern divided a signature, and saw whichever of its messages was left. These forms were weighed by reasoning, and the last was built.

| Form | Why not |
| --- | --- |
| A run keeps every message of a signature, and the shrinker keeps the pattern | Messages have numbers, so there is no bound. Each search would need the list, and the list would decide what a run reports |
| The pattern is matched against the cause, which the signature has | Exact, but it cannot tell `Timeout` from `Corrupt`, which is what people write one for. Each part that judges by id would still need to learn it |
| No pattern. A site's id covers every panic at its place | Chosen. It is one more covering id, like a follower's wide one |

The price is that a helper whose messages have names can be listed only for all its callers, unless it gets `#[track_caller]`. Two entries for the `discv5` crate had patterns, and so had NB1.
One now has a cause of its own ([MF7](bugs/MF7-unlisted-neglected-peer.md)), and the other is wider ([MF8](bugs/MF8-storms-miss-their-recall.md)).

## Places

0.5.0 read each of the user's macros, and guessed whether its body could fail twice in the same words. It could not read downloaded or procedural ones. Now the call of any macro that is not named like one of the standard library's is shared ([NB2](bugs/NB2-an-import-renames-every-assert.md)).
So is a location at which no token begins, one behind characters of uncertain width, and one that may be either of two tokens behind tabs ([GV3](bugs/GV3-tabs-in-generic-code.md)).

A site in a downloaded crate is not called shared, although it may be a macro's call. Most entries are for bugs upstream, and each would have needed `wide`, which would then have said nothing.

## Generated cases

24 generic functions of a library had two panics each, in one statement or in one macro. They were built at five indentations, with and without line tables.

| Result | With line tables | Without |
| --- | --: | --: |
| Two panics with one id that a plain entry would list, apart from one `assert!` of two conditions | 0 | 0 |
| Of the 24 panics outside macros, those whose site became shared behind one to four tabs | 0 | 3, 9, 10 and 8 |
| Ids that changed in any other way | 0 | 0 |
| Panics that were red in some build although their wide entries were listed | 0 | 0 |

So GV3's remainder is common in stripped builds, and one wide entry ends it.

## What was deleted

| What | Lines |
| --- | --: |
| Making `Former`, in the simulator, the protocol and the lists, and reporting old ids | about 150 |
| The older scheme of sites: the column and the number of a panic, from the executable's own locations | about 120 |
| Guessing what a macro's body can do | 77, for 46 new ones |
| The salts of old builds | 8 |

These are shares of the commit's diff, counted by file. With tests inside `src/`, it deletes 618 lines there and adds 653, of which 186 are the new forms of an entry and their messages.

Stored verdicts and artifacts keep their `former` field, and the list of a stored sweep still applies to it. A stored cause is compared with a present one without its column and number, so kept regressions of every release are recognised.
The exception is an unnamed wait that 0.2.0 kept, and whose name has changed since: if its bug is back, the regression is red as "fails in another way".

Like waits keep their numbers. Those are no part of an id, but people read them, and `fails = "…"` names them.

# The site of a panic or a wait

Release 0.6.0 deleted the numbering of panics and the making of `Former`, and added shared sites: see [an id names a symptom](an-id-names-a-symptom.md).

Release 0.3.0 told like panics apart by their function, their column, and their number among the places that the optimiser kept. So one panic had two ids
([TL4](bugs/TL4-ids-differ-by-profile.md)), and two `expect`s in the same words had one. Unnamed waits were numbered, so a new one took the id of the next.

An id must meet five cases. The first row and the last were run. The others follow from their definitions, and were not built.

| Id from | Two `unwrap()`s, or two `expect`s in the same words, differ | Same in both profiles | Outlives an edit above | A new line above cannot take it | Stored lists work |
| --- | --- | --- | --- | --- | --- |
| What the optimiser kept (0.3.0) | Not the `expect`s | No | Yes | Only for stock messages | Yes |
| Line and column | Yes | Yes | No | No: it lands on the old line | No |
| The same, with entries that match check, file and message | No: one entry covers every `unwrap()` of a file | Yes | Yes | No | No |
| The line's text | Not if the lines are identical | Yes | Yes | Not if it is identical | If the old id is kept |
| The line's text, its function, and its number and count among identical lines there | Yes | Yes | Yes | Yes | Yes |

The second and third would have deleted about 400 lines, but each gives a wrong pass. The last adds about 200, and was chosen.

## Where the text comes from

A worker has no source, and a verdict may depend only on the build. `cargo test` passes through no command of seedbed's. That leaves the scenario's attribute. Once in a crate
it digests each line of its package and of those that it depends on by path, at five bytes a line. Cargo compiles the target again whenever one of those changes.
Downloaded code never changes, so there the line's number serves. In any other file that the table lacks the site is unknown, and no list excuses it ([YB5](bugs/YB5-sites-without-tables.md)).

The function's name is taken from the latest line that begins like one. If that is wrong, lines are numbered over a wider stretch, and still never share a digest.

## Like lines

A line such as `.unwrap();` or `assert!(` says nothing, and numbering such lines let two statements exchange their ids ([WB5](bugs/WB5-moved-statements-exchange-ids.md)). So could two arms of a `match`.
These were weighed by reasoning, and the last was built.

| Tell them apart by | Why not |
| --- | --- |
| The fewest preceding lines that differ | A line of logging that moves to another arm takes the id along |
| All the code from the first like line to the last | Any edit between them turns a listed failure red |
| The statement, then the heads of its blocks, and only then that code | Chosen |

## Why the site is a circumstance

Putting it in the cause would have renamed every panic, and a kept regression knows its failure by the cause. An edit of the panicking line, which is the usual
attempt at a fix, would then have hidden the bug from `--adapt`. So the check and the cause are as before, and the site is added beside them.

- Within a build, the whole signature counts. A listed panic hides no like one later in its run, and shrinking stays at its site.
- The id has the site, and leaves out the function, column and number.
- Across builds, the same site is the same failure. With only the same cause, seedbed cannot tell an edited line from a like one, and says so.
- The signature without its site is exactly 0.3.0's, so that id still covers the failure, and the report names its successor.

The price is that the numbering of panics and waits stays, as does `Former` for the ids of 0.2.0. An id is a hash, so an old list cannot be rewritten without computing the old id.

What is left is a call into the standard library that the optimiser merges with another ([TL5](bugs/TL5-ids-are-still-shared.md)).

# Fields that serde skips

## The problem

A check reads a decoded copy of a published value, in which a `#[serde(skip)]` field has its default. The reader saw only that copy, and guessed from
`Debug` which words were defaults: one of eight texts, a name in camel case, an acronym of up to four letters. Each rule had counterexamples
([TL6](bugs/TL6-skipped-fields.md), [TQ5](bugs/TQ5-skipped-enum.md), [TX4](bugs/TX4-capital-letter-is-a-variant.md)). In 0.3.0, `always(errors == 0)` passed
while the node published 9, a default of 64 passed for a computed field, and a marker or a tag in capitals was refused.

## Options

The cases are the two wrong passes, the two wrong refusals, and a key in projective coordinates, which reads differently after a round trip and is intact.
Only the first and last rows were run; the others were scored on paper.

| Option | Right of 5 | Why not |
| --- | --- | --- |
| Guess from the copy | 1 | |
| Check nothing, and document that checks see what serde writes | 3 | The least code, but both wrong passes stay |
| Refuse every type whose `Debug` shows more than serde writes | 3 | Refuses markers and computed fields |
| Send one digest of all the original's words | 4 | Refuses the key, and a reader's own copy of a private type, whose name differs |
| Send a digest of each part that only `Debug` shows | 5 | Chosen |

## The design

The writer lays the value's `Debug` text beside what serde writes, and keeps a digest of whatever has no counterpart, under its place. The reader does the same for
its copy, and refuses it if a place shows something else. Nothing decides whether such a part is skipped, computed or a marker. Where the two views cannot be matched, the
whole part is compared. Events and commands use the same code.

It is no smaller than the guesses were: about 250 lines in place of 150. It has no list of defaults and no rule about names of values.

Three wrong turns showed in the test, which puts 18 types in 7 surroundings. A map's key of several lines was taken for part of its value, and so was one on the same line. And a renamed variant with no
written field was taken for a number or a text, whose inside is not compared. Reading the first version showed two more: a `Debug` that leaves out one field and shows a skipped one
looked like a renamed field, and one that shows a field only while it is set looked like another type.

## What it costs

`publish` needs `Debug`, which reading did already. In the simulator each `publish` formats its value twice, and twice more if the texts differ. That was not measured. Real UDP does none of it.

## What is left

`Debug` is the only witness, so a field that it hides is not compared. That is also the way out for a cache. And a type that encodes itself as a number, a text or bytes may lose what it
likes: nothing tells a fraction that was reduced from one that was damaged.

One intact value is still refused: a struct that skips a field, and also renames one that holds a key which reads differently after a round trip, as `ed25519-dalek`'s do. Nothing says which of
the two fields was written. Keys of that crate and of `k256` were accepted in 11 other surroundings.

# LR3. A name that is given to a helper was still lost in several ways, and an imported helper demanded a computed name

Status: fixed

**Found by** a developer, a model, who tried variants of [BX8](BX8-second-name-of-a-helper.md) and [BX9](BX9-closure-among-the-arguments.md) on their fix. Class: wrong pass, and wrong failure.

**How it showed,** in the attribute's unit tests. Nothing was demanded for a name that went through over four helpers, for a call with a turbofish, for the second of two methods of one name, for a helper that was both called and passed on,
or for `Sim::sometimes` as a value. A helper with a pattern among its parameters had the wrong argument taken for its name. And since BX8's fix a `use` of a helper counted as passing it on, which demanded a computed name of a correct scenario.

**Cause.** A helper's own code demands nothing for a name that is its parameter, and relies on its callers. Wherever the search from a caller gave up, it said that there was no name.

**Fix.** The rule is that each use of such a helper accounts for its names: a call by its arguments, and any other use as computed. The search has no greatest depth, takes every meaning of a name, and follows imports and constants.
It costs a computed demand, which can be waived, where the variable of a closure or a pattern has such a helper's name.

**Test.** `a_name_that_reaches_a_helper_is_demanded_by_its_text_or_as_computed` in the macros. Eleven of its rows failed without the fix. The demands of this repository's 696 scenarios are the same as before.

# TL5. Two merged panics of the standard library share a group, which cannot be listed

Status: fixed

**Found by** a tester of the fixes, in TG2's and TG3's.

**How it showed.** Messages that differed in a capitalised word, a quoted name, a symbol or a word such as "dead" had one id. So had two waits for conditions in variables, if the run skipped the first. And so have two subtractions of durations
in one function.

**Cause.** Only words in lower case counted as a template's, and any that could be hexadecimal as a value. Waits were compared by their source, in which the variables differ.

**Fix.** Any word without a digit continues a stretch of the template, if the executable has the whole stretch. Only words of up to three letters are taken for hexadecimal. An earlier wait for a variable counts as a like one unless the run has shown
otherwise, so a wait can have two ids where it had shared one.

Every panic and unnamed wait now has [a site](../sites.md), so those of different lines differ whatever their words.

**The limit:** a panic inside the standard library has no location of the user's. Its place comes from the stack, where the optimiser may have merged the two calls into one instruction. The case's function was compiled by itself: at levels 1 and 3 its two
subtractions share their calls, so the two panics have the same stack and the same message, and no fix is possible inside the process.

Stopping the merge was tried. `-C llvm-args=-enable-tail-merge=false` does keep the calls apart. But cargo's stable profiles cannot hold that flag, so seedbed could give it only to its own builds, and every such panic would then have another id under `cargo test`, where the two would
still share one. It was not kept.

Calls that are not merged have the site of the user's line. A merged call has no line, so its site is [unknown](YB5-sites-without-tables.md): the two still share a group, which is [K22](K22-alike-bugs.md). It is listed with [`wide = true`](../an-id-names-a-symptom.md), and in no other way.

**Test.** The two tests of `panics::ids` in the canaries have these pairs, and `known::sites` has more, such as `an_id_that_cannot_tell_calls_apart_excuses_only_if_it_is_wide`.

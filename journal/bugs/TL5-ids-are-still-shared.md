# TL5. Plainly different panics and waits still shared ids

Status: open

**Found by** a tester of the fixes, in TG2's and TG3's.

**How it showed.** Messages that differed in a capitalised word, a quoted name, a symbol or a word such as "dead" had one id. So had two waits for conditions in variables, if the run skipped the first. And so have two subtractions of durations
in one function.

**Cause.** Only words in lower case counted as a template's, and any that could be hexadecimal as a value. Waits were compared by their source, in which the variables differ.

**Fix.** Any word without a digit continues a stretch of the template, if the executable has the whole stretch. Only words of up to three letters are taken for hexadecimal. An earlier wait for a variable counts as a like one unless the run has shown
otherwise, so a wait can have two ids where it had shared one.

**Still open:** a panic inside the standard library has no location of the user's. Its place comes from the stack, where the optimiser may have merged the two calls into one instruction, and then nothing in the process tells them apart. Two unmerged calls in one column of one
function are not numbered either.

**Test.** The two tests of `panics::ids` in the canaries have these pairs. Expected to fail: `tests/open-bugs/ids/library-panics.sh`.

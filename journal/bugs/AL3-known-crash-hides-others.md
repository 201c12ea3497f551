# AL3. One known crash of an executable hid every other inside the same function of the C library

Status: fixed

**Found by** a tester of executables.

**How it showed.** Two functions each passed a null pointer to `fclose`, and were one group.

**Cause.** The innermost symbol was taken for the site.

**Fix.** The site is the whole stack outside the C library, with the program's name and the place in each function. If the stack cannot be followed or named, the site is unknown. A Rust node's crash was grouped by its function's bare name, and has its statement's site too. See [the design](../sites-from-tokens.md).

**Cost.** The id changes when a function on the stack is compiled to another length. A stack overflow of an executable cannot be listed.

**Test.** `crashes_inside_one_function_of_a_library_have_the_ids_of_their_callers`.

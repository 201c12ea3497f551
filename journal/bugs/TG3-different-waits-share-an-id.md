# TG3. Two waits with different texts shared an id, since U10's fix

Status: fixed

**Found by** a tester of the fixes to searches, ids and shrinking.

**How it showed.** A wait for `*n == acknowledged` in some seeds came before one for `*n == committed` in all. Listing a bug of the second
hid a new bug of the first.

**Cause.** U10's fix erased the names of captured variables as well as bound ones, and numbered like waits by those that the run had reached.

**Fix.** The names that the pattern does not bind stay, which mends that pair. Waits that differ only in a count or a node would still have had it, so the
scenario's attribute now lists the waits of its function, and like ones are numbered as they are written. That closes the third kind that U5 left.
Renaming a captured variable now changes the id, as it did in 0.2.0.

Waits in other functions are still numbered as they are reached, and one wait in a helper that is called twice has one id. The attribute gets no lines for
code outside its function, and the stack would make the id depend on the optimiser. `#[track_caller]` on the helper, or a name, tells them apart. [K22](K22-alike-bugs.md) has these.

**Test.** `panics::ids::each_wait_of_a_scenario_has_one_name_whichever_others_a_run_reaches` in the canaries. The outline's own test expected captured names to go, and now expects them to stay.

# TG2. Plainly different panics shared an id, and an edit elsewhere could change one

Status: fixed

**Found by** a tester of the fixes to searches, ids and shrinking.

**How it showed.** `assert_eq!` in `evict` and in `compact` had one id, and deleting one changed the other's. So did `unwrap()`s in two `async fn`s
or in two methods of one name, two messages that begin with a capital after a colon, and two `unreachable!`s with different words.

**Cause.** Once both functions are inlined, the compiler merges their calls of the panic function. That call has no line, so U5's fix found
no function on the stack and left it out. Line tables have no type for a method and no name for an `async fn`. The reading of messages also dropped too much.

**Fix.** Each of these tells apart what the others do not.

- The function is looked up by the panic's own line in the whole executable, and no longer on the stack.
- The executable holds a `std::panic::Location` for every place that can panic. Places with one file name, function name and column are numbered
  from those. So no two of those share an id, even in a build without debug information. This also closes the first of the three kinds that U5 left.
- A message keeps every word that is not a value. The executable's strings say which those are: "peer 3 lost its key" differs from "peer 3 answered twice",
  and `expect("step 1")` from `expect("step 2")`, while "of ada" and "of bob" stay alike. `unwrap()` of an error keeps the error's name.
- A panic inside the standard library or tokio, such as that of subtracting durations, had the library's place wherever it came from. It now has the user's call.

The last two were found by looking for the same mistake elsewhere.

**Rejected.** Full debug information would name types and `async fn`s, but a build with line tables would then have other ids than `cargo test`. The source
is not on a worker. Taking any word that follows a space in the executable's strings was dropped before it was run: " to 1" is in most builds, and would split a bug by its values.

**Cost.** Adding a place that can panic, above a listed one and in its function and column, changes that one's id. Closures and `async` code count as one
function in each file. That makes a known bug red. The optimiser may remove such a place in one profile only, and the id then differs between profiles, which is [TL4](TL4-ids-differ-by-profile.md). An id of 0.2.0
for a panic in the node's own words still counts, and covers all messages that open alike, as it did.

Reading debug information in every attempt had made shrinking slow: ten seeds of a scenario took 5.6 processor seconds with a stock panic, and 0.24 with another
failure. A server's attempts now share the answers through one page of memory.

**Test.** `panics::ids::each_panic_of_a_node_has_a_cause_of_its_own_whatever_its_values` in the canaries, and `words_tell_panics_apart_and_values_do_not`.

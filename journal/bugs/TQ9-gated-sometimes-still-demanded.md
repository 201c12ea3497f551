# TQ9. A `sometimes` behind a feature that is off was still demanded

Status: fixed

**Found by** a tester of the core, in TL3's fix.

**How it showed.** A correct test was red if the gated statement had a type with a comma, as in `let counts: BTreeMap<u8, u8> =
helper(sim)`, or if the call was under `if cfg!(feature = "off") && ready`.

**Cause.** Any comma ended a statement's `cfg`s, and only a bare `cfg!` counted as a condition.

**Fix.** A comma ends nothing in a `let`, a signature or a turbofish. Each `cfg!` among terms that `&&` joins counts, unless the condition
has `||`. Counting every `<` was not done, since a comparison would then carry a `cfg` into the next arm and drop its demand.

**Test.** `a_cfg_outlasts_the_commas_of_a_type_and_counts_among_other_terms`. Its arm that compares after a turbofish caught the first
version.

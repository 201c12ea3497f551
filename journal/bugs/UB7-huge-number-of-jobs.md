# UB7. A huge `--jobs` panicked

Status: fixed

**Found by** a tester of the clients.

**How it showed.** `run -j 18446744073709551615` panicked.

**Cause.** The number sized a channel.

**Fix.** `--jobs` and `SEEDBED_JOBS` refuse more than 65,535.

**Test.** `a_bad_value_is_bad_input_and_not_a_verdict` and `a_bad_variable_is_red_and_a_misspelt_one_draws_a_warning`. The command of db79ef47 panics on the first.

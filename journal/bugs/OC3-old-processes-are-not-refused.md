# OC3. Processes of 0.6.0 and 0.7.0 accept each other

Status: fixed

**Found by** a tester, a model, before 0.7.0 was released.

**How it showed.** A worker of 0.6.0 joined upgraded coordinators, could not read their traces, and used up the tries of its audits.

**Cause.** The files' format had been raised, and neither the protocols that carry those files nor the data format that stores them.

**Fix.** They are raised. It costs nothing beyond the usual upgrade.

**Test.** `the_protocols_and_the_data_format_rise_with_the_version_of_the_files_that_they_carry`.

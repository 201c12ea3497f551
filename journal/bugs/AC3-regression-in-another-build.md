# AC3. A kept regression was green, with its bug untouched, in tests with another profile or other features

Status: fixed

**Found by** a tester of a team's first week.

**How it showed.** The regression of an overflow passed `cargo test --release`.

**Cause.** The file's recipe was used only if the regression was stale, and profiles were never compared.

**Fix.** A trial in another kind of build is stale, in every command. A test then compiles the right kind and tries the regression there, and is red if it cannot.

**Cost.** A second build and a second trial, where the kinds differ.

**Test.** `recipes::a_regression_that_passes_in_another_kind_of_build_is_tried_in_its_own`.

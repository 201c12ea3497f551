# XH6: A package that depends on its own older release could not be built

Status: fixed

**Found by** a trial of a rolling upgrade.

**How it showed.** `seedbed build` and `run` failed, since cargo called the package ambiguous.

**Cause.** The package was chosen by its name, which the dependency shares.

**Fix.** It is chosen by cargo's id for it.

**Test.** `a_package_may_depend_on_its_own_older_release`.

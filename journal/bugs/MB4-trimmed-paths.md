# MB4. With cargo's `trim-paths`, a dependency's panic has an unknown site

Status: fixed

**Found by** a reader of what 0.5.0 assumes of other people's code, a model. Class: a failure that cannot be listed.

**Cause.** A dependency was known by the folders of cargo's cache. That setting gives `/cargo/registry/ID/` and `/cargo/git/ID/` in their place.

**Fix.** Both forms are known. A package from a registry has the same site either way. One from git has another, since its trimmed path lacks its name.
A form that is still unknown gives an unknown site, which no list excuses.

**Test.** `a_dependency_is_known_whether_or_not_cargo_trims_its_paths`. Its paths follow the source of cargo 1.101, which could not be run here.

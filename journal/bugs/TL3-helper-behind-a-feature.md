# TL3. A `sometimes` in a module whose feature is off was demanded

Status: fixed

**Found by** a tester of the fixes, in K47's.

**How it showed.** A correct test was red without the feature.

**Cause.** Only a helper's own `cfg`s were kept, and not those of its `impl`, its modules or its call.

**Fix.** A helper carries the `cfg`s of everything around it, and is read where it is called, under that statement's.

**Test.** `a_helpers_name_is_demanded_only_where_it_and_its_call_are_compiled`. It was not run against the code before.

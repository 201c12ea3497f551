# ER8. After the upgrade from 0.4.0, `compare` calls a listed panic `NEW`, and no report names its new id

Status: open

Found by a tester of the fixes to ids, a model.

The ids of panics changed. With unchanged code, a listed one is red, and the warning advises removing its entry. `compare` of a
night from each side exits 100. The changelog gives the step. No fix has been tried.

Class: wrong failure.

A case with the canaries' `sessions` and `bug=crossed`, without a list, did not show it: `compare` of a night from each side did not exit 100.

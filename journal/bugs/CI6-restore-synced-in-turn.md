# CI6. A restore onto five coordinators took minutes on a busy disk

Status: fixed

**Found by** `a_backup_taken_under_load_from_three_coordinators_restores_onto_five`, which ran out of its 120 s once at a load of 280.

**How it showed.** Two other tests of restoring took over a minute in the same run, and one of those uses no network.

**Cause.** Making one coordinator's data takes about 450 syncs in a row, nearly all of them the library's, and the five were made in turn. With
50 ms added to each sync, the two other tests took 60 and 74 s, and this one 107 s. With 100 ms it failed as it had.

**Fix.** The coordinators' data is made side by side. With 100 ms added, the test now passes in 88 s. A restore reads the backup that many
times at once, and its memory grows with that; this was not measured. A disk that is slower still would fail the test again.

**Test.** That test, unchanged.

# AF9. A matrix of 100 combinations is refused as having over 10,000, if its seeds are listed

Status: fixed

**Found by** a tester of bad input and large sizes, a model.

**How it showed.** A table with 101 listed seeds and a matrix of 100 values was refused: "the matrix has too many cells".

**Cause.** The limit counted each cell once for each listed seed, and earlier tables' listed seeds too.

**Fix.** It counts cells. Over 100,000 pairs of a cell and a listed seed are refused in words that name the seeds. A worker may hold ten times as many series.

**Test.** `listed_seeds_do_not_count_as_a_matrixs_cells`, which was not run without the fix.

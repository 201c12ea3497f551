# NB5. A comment above a listed unknown site turned it red

Status: fixed

**Found by** a tester of the fixes to ids, a model. Class: wrong failure.

**How it showed.** A panic in derived code was `at site unknown, near s.rs:13:10`. A new line above it gave it another id.

**Cause.** The site's name had the line and the column.

**Fix.** It has only the file's name. So the unknown sites of one file share an id if they have the same words. An entry accepts that with `wide = true`, which it needed before too.

**Test.** `an_unknown_site_keeps_its_id_wherever_it_moves_in_its_file`.

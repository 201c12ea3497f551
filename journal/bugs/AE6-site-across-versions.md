# AE6. After an update of a dependency, a new panic took the id of a listed one on its line

Status: fixed

**Found by** a reviewer of the design.

**How it showed.** A later revision of a git dependency had another `unwrap()` on line 2, and it counted as known.

**Cause.** The site had only the file's name, the line and the column.

**Fix.** It has the package, its version or revision, and the path in it.

**Cost.** Such ids change with each update of the dependency.

**Test.** `a_downloaded_line_has_an_id_for_each_package_version_and_file_wherever_cargo_keeps_it`.

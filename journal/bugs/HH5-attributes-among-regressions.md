# HH5. A file `._x.seedbed` among kept regressions turned the tests red

Status: fixed

**Found by** a tester of 0.5.0, a model, who left it as a lead. Class: wrong failure.

**How it showed.** macOS puts such a file beside each one that it archives, and it was taken for a damaged regression.

**Cause.** Only the extension was looked at.

**Fix.** A file whose name begins with `._` is passed over, unless it is a trace.

**Test.** `kept::the_file_of_attributes_that_macos_puts_beside_a_regression_is_none`, which failed without the fix. The lead had no case of its own.

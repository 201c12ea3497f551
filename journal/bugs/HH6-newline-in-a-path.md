# HH6. A newline in `--out` gave a wrong path in the line `replay`

Status: fixed

**Found by** a tester of 0.5.0, a model, who left it as a lead. Class: small.

**How it showed.** The offered command named `a\nb/…`, which does not exist. A tab, or bytes that are not UTF-8, did the same.

**Cause.** The path was quoted for a shell, and then its control characters were spelled out for the terminal.

**Fix.** Such a path is written as `"$(printf '…')"`, with octal escapes. `$'…'` is shorter, but older releases of dash lack it.

**Test.** `out::the_command_to_replay_names_the_file_whatever_its_folder_is_called`, which failed without the fix. The lead had no case of its own.

# BE7. `cluster revoke` turns a file's access list into a right of its group, and the key goes on working

Status: fixed

**Found by** a tester of the fleet's recent fixes, a model. The fix of AQ3 caused the first half, and left the second.

**Promise.** "Each file holds its private key and is readable by its owner alone", and after `revoke` a coordinator "needs no restart" (docs/operations.md).

**How it showed.** A coordinator ran as `nobody`, and read its file, of `root:staff` and mode 600, by `setfacl -m u:nobody:r`. `revoke` exited 0. Members
of `staff` could then read the coordinator's private key, which they could not before, nor after the `revoke` of 0.4.0. The coordinator could not: it logged
`ignoring an edit: ... Permission denied`, and the revoked key still worked 15 s later. It showed at every try.

**Control.** If it reads the file through its group, the key is refused and nobody gains anything.

**Cause.** `config/keys.rs`, `replace`, copies `mode & 0o060` and not the list. With a list, those bits are its mask and not the group's rights.

Class: hole. A configuration file with an access list.

**Fix.** The new file gets the old one's access list, or loses the one that it inherited if the old one had none.

**Test.** `a_file_that_is_replaced_keeps_its_access_list`. The tester's case is right now.

# DD6. A roam announces that the default route has gone

Status: fixed

**Found by** a reader of other software's documents, a model. Class: wrong pass.

**How it showed.** A node that waits for that notice worked only in seedbed.

**Cause.** Every route that went was announced.

**Fix.** The default route of IPv4 goes in silence. Linux 7.3 does tell of one that names its source, as our comparison found, so a correct node must do without the notice and may get it.

**Test.** `sockets_answer_as_on_linux_once_their_address_has_gone`, against the real kernel. It failed without the fix.

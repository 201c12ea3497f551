# AG4. Deleting sweeps of a similar build makes a slow submission exit 2

Status: fixed

**Found by** the tester who checked clients' records, a model, in 0.4.0.

**How it showed.** One client uploaded at 500 KB/s, while another submitted and deleted a similar build every 4 s. The first exited 2 after 47 s.

**Cause.** Nothing held the chunks that an upload had sent, or had been told not to send. A deletion freed them at once, and the client gave up after five uploads.

**Fix.** The leader remembers the parts that each session has asked about, until its sweep exists or it ends, and each collection of garbage spares them. Giving
every chunk its hour back was not chosen, since a deletion must free space in seconds. It costs 32 bytes a part in each collection meanwhile. A failover can
still cost one of the five uploads.

**Test.** `a_deletion_leaves_the_parts_of_an_upload_until_that_is_given_up`. It was written with the fix, and seen to fail with that switched off. The tester's case is right now.

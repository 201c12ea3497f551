# O1: Two empty disks do not stall if the third is a copy from a time of retirement

Status: fixed

**Found by** a tester of the operator's tools.

**How it showed.** One disk was a copy from when coordinator 3 was retired, and the other two were empty. All three served the old
history, and no operator was asked.

**Cause.** The old copy rejoined beside two blank disks, and then vouched for its old retirement. One blank coordinator so skipped
the other.

**Fix.** A coordinator that saw two blank disks as it rejoined never vouches for the roster that it had then. Both blank ones then
see each other, and stall. The price is that its peers cannot restart beside the retired one until the roster has changed.

**Test.** `two_empty_disks_stall_beside_a_copy_from_a_time_of_retirement`. The model has the rule too.

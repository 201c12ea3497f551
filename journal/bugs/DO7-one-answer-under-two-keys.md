# DO7. The repaired crate took one answer under two keys for two

Status: fixed

**Found by** the same sweep as DO1, which a model read. Class: an incomplete repair of the `discv5` crate.

**How it showed.** Seed 917002358, with 60 nodes, failed `delivery-handled`: a whole reply was ignored.

**Cause.** After crossed handshakes a sender can change keys between two parts, and the repair counted each key's parts apart.

**Fix.** Other keys begin another answer only if the request has left under more than one: `one_answer_taken_for_two`.

**Test.** That seed failed before, and passes. Only `suites/sigp-repaired.toml` guards it.

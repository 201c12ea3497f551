# BM4. `cluster status` with an old file mostly believes a revoked key's holder, although both other coordinators tell it of the revocation

Status: fixed

**Found by** a tester of the fixes to the fleet, a model. Class: small.

**Promise.** operations.md: coordinators pass a revocation on "to every worker and client that calls them". Only "one that can reach only the leaked key's holder" needs the line (FF2).

**How it showed.** The leader's key is revoked in both other coordinators' files, and it keeps running with the old key. In 27 of 40 calls, `cluster status` showed its answer as a sound coordinator's. In the others it said `it answers with the revoked key ...; restart it with its new file`. This is the command with which an operator checks a revocation.

**Control.** With the client's new file, 0 of 40.

**Cause.** `hear_another_than` (wire/endpoint.rs) leaves out `Service::Status`, and the command does not check the answers' keys again once all are in, which would need no wait. It depends on which handshake ends first.

**Fix.** The keys are checked again once every answer is in.

**Test.** `a_status_from_a_revoked_key_is_refused_whichever_coordinator_answers_first`. It was written with the fix, and seen to fail with that switched off. The tester's case is right now.

# EK1. A node that never checks the signature in a handshake passes the stock scenario

Status: fixed

**Found by** a tester of the discovery kit, a model.

**How it showed.** A copy of the reference node without that check passed every run.

**Cause.** No peer ever signed wrongly, and a damaged handshake already fails to decrypt.

**Fix.** A bad peer with `Misconduct::WrongSignatures` signs with another key, and labels the handshake `FalseHandshake`. The rule `sessions-sound/signature` fails a node that accepts it as it arrives. A node that acts later is not judged. With one more misconduct to choose from, seeds with bad peers give other runs.

**Test.** `a_wrongly_signed_handshake_must_be_refused`.

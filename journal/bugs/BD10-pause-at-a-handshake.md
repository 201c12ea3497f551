# BD10. A script that pauses or crashes a correct node as a handshake reaches it fails `valid-handshake-accepted`

Status: fixed

**Found by** a tester of the fixes to the discovery kit, a model.

**Promise.** "To crash or pause a node at an event, wait for the event and then act: nothing else happens in between. A crash drops the rest of that node's turn, and a pause keeps it for the resumption" (`docs/scenarios.md`). With `Kit`, "gates, waits and windows work as usual" (`docs/discovery.md`).

**How it showed.** Two unchanged reference nodes. The script waits for `delivered!(Handshake).to(bob)`, and pauses Bob for 100 ms. All 16 runs fail at that instant, with no fault of the strategy's: "bob refused ada's answer to the challenge". With a crash in place of the pause, under random drops and delays, 370 of 400 runs fail. So a restart at this point of a handshake cannot be scripted. Release 0.4.0 fails alike.

**Control.** With the pause 1 ms later, 16 of 16 pass. A pause or a crash at an opener or a challenge passes too.

**Cause.** `ValidHandshakeAccepted::see` settles what a plain node owes (`self.owed`) at the instant of delivery. A pause or a crash that cuts the node's turn neither defers nor drops it: only `self.deferred` is excused.

**Fix.** A pause puts the duty off until the instant of resumption, and a crash ends it.

**Test.** `a_pause_in_mid_turn_puts_the_acceptance_off_and_a_crash_excuses_it`.

Class: wrong failure. It takes plain use of a script.

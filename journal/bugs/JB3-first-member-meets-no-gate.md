# JB3. A gate for a home's first member misses a datagram that left before its mapping

Status: fixed

**Found by** reading. Such a datagram is delivered although a gate holds all that is for the member.

**Cause.** Only a datagram that changed links met its receiver's gates, and this one is on the first member's link already.

**Fix.** Every datagram that does not name the port's new user meets them.

**Test.** `the_first_member_and_a_former_user_meet_their_gates_when_they_take_a_port`.

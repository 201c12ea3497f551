# T8: `wait` never ends on a slow link that freezes now and then

Status: fixed

**Found by** a tester of the clients.

**How it showed.** A client moved between the leader and a follower every few seconds, and no reply of 4 MiB ever arrived whole.

**Cause.** It moved back as soon as a direct connection opened, and each move began the reply again.

**Fix.** A client moves back only once its present session has delivered a reply. It still loses part of a reply at each move.

**Test.** `a_client_leaves_a_follower_for_the_leader_only_after_a_whole_reply`.

# AJ14. A node whose `main` has returned keeps its TCP connections and takes new ones

Status: fixed

**Found by** a tester of the simulated network.

**How it showed.** Ten seconds after a server's `run` had returned, one peer wrote to it and another connected. The run passed.

**Cause.** Where no exit is allowed the node stays up, and fails only once that makes a difference. Its machine's answers were not counted as one.

**Fix.** A node that leaves a TCP socket listening or connected fails `no-escape`, since its exit is one that peers would see. With `allow_exits` the sockets are closed, as before.

**Test.** `returns::no_tcp_socket_outlives_the_return`, and `a_server_may_return_once_it_has_closed_its_sockets`.

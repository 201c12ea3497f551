# AJ13. A home's NAT slows down with each closed connection

Status: fixed

**Found by** a tester of the simulated network, a model.

**How it showed.** Ten members that each made five short connections a second had no verdict after twenty virtual minutes.

**Cause.** Closed connections kept their mappings ([AJ3](AJ3-dial-keeps-a-nat-open.md)), and each segment scanned them all. A full table lost any mapping, even that of a live connection.

**Fix.** Mappings are found by their local port, and forgotten in the order of their ends. A full table loses the one that would have ended first.

**Test.** `a_crowd_of_brief_mappings_does_not_displace_a_lasting_one`.

# WC7. A datagram for a home's NAT can travel on the wrong member's link

Status: open

**Found by** punching a hole to a home's second member. A datagram gets its link, its gates and its fate when it is sent. If the mapping is made only while it travels, those are the ones of the port's last user, or of the first member. So it escapes a gate for its real receiver, and a later datagram overtook it in 50 of 100 runs with no fault.

A fix must keep order for each port of the NAT as well as for each link, in the search too, and apply gates again on arrival.

**Case.** `tests/open-bugs/searches/before-a-mapping.sh`.

# RE5. A gate for one member of a home catches a datagram for another

Status: fixed

**Found by** dropping all that is sent to one member, whose mapping has expired. A datagram for that port is dropped, although another member takes the port before it arrives.

**Cause.** A datagram names the last user of its port as its receiver, however long ago that mapping ended, and gates act when it is sent.

**Fix.** It names a receiver only if the NAT has a mapping at that port when it leaves. That covers a mapping that was forgotten, too.

**Test.** `a_port_whose_mapping_has_ended_is_not_its_former_users`.

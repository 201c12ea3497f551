# ER6. A steady flood of new connections with no key can still keep clients out

Status: open

Found by a second reader of the fixes, a model. It was only read.

AQ10's fix closes a handshake that stands still for 50 ms while others wait. A caller that opens connections faster than that
fills the queue. What is left to try is a share for each source address.

Class: hole.

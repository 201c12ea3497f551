# FR2. A node without request numbers is held to no id in its answer to a handshake's request

Status: open

**Found by** a reader of the fixes and their entries, a model. It is what is left of BD3, and has no case of its own yet. No fix has been tried.

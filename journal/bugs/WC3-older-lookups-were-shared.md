# WC3. Nodes shared the state of `gethostbyname` and `getnameinfo`

Status: fixed

**Found by** calling them on two nodes at once. The second waited for ever for glibc's lock, or asked the first one's name server. They are now answered from the node's own files and sockets. `gethostbyaddr`, `res_query` and their like are refused.

**Test.** `examples/canaries/tests/scenarios/names.rs`.

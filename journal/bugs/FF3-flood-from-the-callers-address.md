# FF3. A flood of connections from a client's own address, or from very many, can keep it out

Status: limit

**Found by** the developer who fixed ER6, a model.

**How it shows.** The client's connections get a place only as often as the flood's do, and are otherwise hung up on. It keeps trying, but `cluster status` does not.

**Why no fix exists.** Before a handshake, an address is all that tells callers apart, and the places are finite. It takes a firewall. Having `cluster status` try again
would only raise the rate that a flood needs, and was not built.

**Test.** The expected failure `ledger/flood-from-the-callers-address.py`.

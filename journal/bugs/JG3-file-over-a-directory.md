# JG3: an upgrade left out a file where the old image had a directory

Status: fixed

It removed the old image's files but not its directories. It also replaced a node's own file where the new image had a directory. No release had this.

Directories that are left empty now go too. If something of the node's is still in the way, the boot fails and names it.

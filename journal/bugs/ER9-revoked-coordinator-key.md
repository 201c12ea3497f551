# ER9. A coordinator's revoked key is still trusted by any process whose own file does not list it

Status: open

Found by the developer who fixed AA27, a model.

That list is taken only from a process's own file, since a leaked key can lead and could otherwise revoke the others. A worker or
client that has not been given its new file still calls the key's holder. No fix has been tried.

Class: hole.

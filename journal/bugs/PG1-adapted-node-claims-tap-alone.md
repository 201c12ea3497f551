# PG1: a node with an adapter could switch off 20 rules

Status: fixed

`Profile::tap_alone` is public, so that a tapped executable's profile can end in `..Profile::TAP_ALONE`. A node with an adapter could set it too.
It then got no commands, 20 rules did not judge it, and nothing said so. No release had this.

The kit now refuses that profile, at a start or an upgrade, unless the configuration's type is that of a tapped executable.
Making the field private would have broken every literal that ends in `..Profile::DEFAULT`.

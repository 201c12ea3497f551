//! A discv5 node with defects that can be switched on.

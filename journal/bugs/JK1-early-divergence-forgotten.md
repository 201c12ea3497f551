# JK1: a divergence that early polishing saw was forgotten

Status: fixed

A client replays each group's example while the sweep runs. If one had another log, the client said so only after the last verdict, so Ctrl-C dropped it. It now goes to the report at once.

What is left is that only this client knows. If a smaller example has replaced that run, a later `wait`, or a `sweep` with the same key, does not replay it, and can pass.
The leak must have escaped the worker's repeat and the audits too. Storing a client's finding would need a new message, and a new entry in the ledger.

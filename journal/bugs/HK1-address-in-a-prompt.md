# HK1. A failure is `diverged` if a prompter puts an address in a command (what is left of K14)

Status: open

**Found by** a developer who checked AB16, a model. Class: small. It is never a pass.

**How it showed.** A prompter names each command by the address of a block. All 8 failing runs are `diverged`. With a count in its place, all 8 are failures.

**Cause.** `Prompter::command` shares a heap with `invent`, which runs in a search and not in a replay.

**Fix.** None was built. The heap of the checks would not do: a prompt that makes no command is not stored, so a replay makes fewer calls, and would move the monitors' addresses too.

**Test.** Expected to fail: `tests/open-bugs/HK1/address-in-a-prompt.sh`.

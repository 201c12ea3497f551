# Ids from tokens and words, and not from finished sentences

**The problem.** Seven bugs let two failures share an id, or gave one failure two (AE4, AE6, AL3, JI1, JI3, JI4, AC5). The id parsed the sentence that people read, and a site was read from the layout of lines. All the repairs change ids, so they were made together.

**The decision.** The build makes the id's parts where it knows them: a site, and a digest of the words. The cause is only for people. The old parser stays for what 0.4.0 stored.

| Question | Options | Chosen |
| --- | --- | --- |
| Keeping the place out of the words | Drop only the exact forms that seedbed writes; a digest of its own | The digest. A user can write any form |
| Reading statements | `syn` with places, which needs a feature of `proc-macro2` that changes every user's build; the weekly releases of the compiler's lexer; its frozen release | The frozen one. Ids must not change with an update |
| Heads of blocks | Only while a twin exists; always | Always. An edit of a condition then renames a listed panic, which is red and so is safe |
| A macro's body | Always unknown; unknown if it may fail twice alike | The second, so that a macro around one `panic!` can still be listed |
| An executable's crash | The first caller outside libraries; the names on the stack; the stack with places | The last. A static program has no boundary, and inlining takes names away |

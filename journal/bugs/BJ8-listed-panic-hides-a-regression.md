# BJ8. A kept regression was green once a listed panic in the same words came before it

Status: fixed

**Found by** a tester of the clients, a model.

**How it showed.** The second of two assertions with one message was kept. The first began to fail, and was listed. No run reached the second, and the test passed.

**Cause.** That branch took nearly every error of the search for "not found".

**Fix.** Every error and doubt is red there, as elsewhere. A true fix behind such a panic needs `keep --confirm`.

**Test.** `a_listed_panic_in_the_same_words_does_not_hide_a_regression`, which was not run without the fix. The tester's script was.

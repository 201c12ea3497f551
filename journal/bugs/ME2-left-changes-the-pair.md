# ME2. Left changed the pair after a choice in a menu

Status: fixed

**Found by** a tester of the pages, a model.

**How it showed.** The menu kept the focus, and took the key.

**Fix.** Left and Right leave the menu, and act on the diagram. Up and Down stay with the menu, so that it can be used from the keyboard.

**Test.** "Left goes to the cause after a node is chosen in a menu", in `moving.test.mjs`.

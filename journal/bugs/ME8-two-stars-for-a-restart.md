# ME8. One restart had two stars

Status: fixed

**Found by** a tester of the pages, a model.

**How it showed.** A page said "3 decisions" and had four stars, since a wipe had one beside its crash. A kill had a second star in the story too, where `--without` counts them.

**Fix.** The page and the story share one rule, which gives the star to the crash.

**Test.** "a restart has one star, whatever it does to the disk", in `truth.test.mjs`.

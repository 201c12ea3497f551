# FR3. The stock checks miss the stray of a peer that sends late, and a tapped node that gives up early

Status: open

**Found by** a reader of the fixes and their entries, a model. It is what is left of K50, and has no case of its own yet. No fix has been tried.

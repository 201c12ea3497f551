# FR6. Pages that were only read can still count as held, up to the attempt's peak

Status: open

**Found by** a reader of the fixes and their entries, a model. It is what is left of AL9, and has no case of its own yet. No fix has been tried.

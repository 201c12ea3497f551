# FR1. A runtime that exits hides its endless task

Status: open

**Found by** a reader of the fixes and their entries, a model. It is what is left of BH3, and has no case of its own yet. No fix has been tried.

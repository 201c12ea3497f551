# FR7. A story leaves out Node.js's line of error, and once left out a failure's three decisions

Status: open

**Found by** a reader of the fixes and their entries, a model. It is what is left of AL11 and BI3, and has no case of its own yet. No fix has been tried.

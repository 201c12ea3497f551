# FR5. After a failover, a long run may be stopped for small sweeps near its end

Status: open

**Found by** a reader of the fixes and their entries, a model. It is what is left of AG9, and has no case of its own yet. No fix has been tried.

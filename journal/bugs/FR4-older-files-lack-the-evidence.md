# FR4. Files of 0.4.0 record neither a strategy's source nor a lowered limit, so an edited strategy can confirm their fix, and a replay can pass

Status: open

**Found by** a reader of the fixes and their entries, a model. It is what is left of BJ6 and AP8, and has no case of its own yet. No fix has been tried.

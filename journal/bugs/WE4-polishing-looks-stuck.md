# WE4. Polishing looked like a run that was stuck

Status: fixed

While examples were polished, the line of progress went on naming a seed and its virtual time. It now says what is happening.

The cost stays. For seeds 0 to 149 of the `discv5` crate with its list, the verdicts took 27 core-seconds and the command 180. Most went to two counted
examples, of 22 and 46 nodes, each of which gets a whole budget. A smaller budget was not tried.

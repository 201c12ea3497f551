# JG6: an executable's memory was partly uncounted, and had no bound

Status: fixed

The limit on memory missed pages of an image that the program had written, and written pages that it had made inaccessible. And a program that held over 1 GiB passed.
No release had this.

Every page that has been writable now counts. Beyond the bound the run is `inconclusive`, and says so. It cannot fail `no-runaway`: what is resident depends on the machine,
and what is mapped would blame a sound runtime for its reserves.

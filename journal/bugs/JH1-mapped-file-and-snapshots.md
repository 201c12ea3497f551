# JH1: a boot that mapped one of its own files could not use a snapshot

Status: fixed

The bytes of a privately mapped file went straight to the process, and not through the boot's transcript. While a trial followed a snapshot, its
process had no such mapping yet, so it died and the trial was lost. No release had this.

They now go through the transcript, like all else that a program can notice.

# JH2: an executable read zeros beyond the end of a mapped file

Status: fixed

Linux raises `SIGBUS` there. So a program that trusts a stored length, and maps a file that a crash has cut short, passed here and would die in
production. No release had this.

Those pages now raise `SIGBUS`, and give a system call `EFAULT`.

# JL1: a program in the package's own directory could not be packed

Status: fixed

`.file("/bin/node", "node")` failed the build, since the loader that lists a program's libraries searches for a name that has no slash. It is now given `./node`.

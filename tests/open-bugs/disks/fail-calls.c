// fail-calls DIR FIRST COUNT KINDS NOTE COMMAND...
// Runs COMMAND, and fails with EIO its calls FIRST..FIRST+COUNT on files under DIR, counted over all threads.
// KINDS has r (read), w (write), s (sync), o (open), l (look up, list), m (make, rename, remove). NOTE gets each failed call.
// Counting begins at once, or if ARM names a file, while that exists.
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <signal.h>
#include <stddef.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/prctl.h>
#include <sys/ptrace.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <sys/user.h>
#include <sys/wait.h>
#include <unistd.h>
#define C(name, kind, form) {SYS_##name, #name, kind, form}
static struct { int nr; const char *name; char kind, form; } calls[] = {
    C(read,'r','f'), C(pread64,'r','f'), C(readv,'r','f'), C(write,'w','f'), C(pwrite64,'w','f'), C(writev,'w','f'), C(ftruncate,'w','f'),
    C(fallocate,'w','f'), C(fsync,'s','f'), C(fdatasync,'s','f'), C(openat,'o','a'), C(open,'o','p'), C(statx,'l','a'), C(newfstatat,'l','a'),
    C(stat,'l','p'), C(getdents64,'l','f'), C(statfs,'l','p'), C(mkdir,'m','p'), C(rename,'m','p'), C(renameat,'m','a'), C(renameat2,'m','a'),
    C(unlink,'m','p'), C(unlinkat,'m','a'), C(rmdir,'m','p'), C(linkat,'m','a')};
#define N (int)(sizeof calls / sizeof *calls)
static pid_t child;
static void pass_on(int number) { kill(child, number); }
int main(int argc, char **argv) {
    long first = atol(argv[2]), count = atol(argv[3]), seen = 0;
    if (!(child = fork())) {
        struct sock_filter code[N + 3] = {BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(struct seccomp_data, nr))};
        for (int i = 0; i < N; i++) code[i + 1] = (struct sock_filter)BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, calls[i].nr, N - i, 0);
        code[N + 1] = (struct sock_filter)BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW);
        code[N + 2] = (struct sock_filter)BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_TRACE);
        ptrace(PTRACE_TRACEME, 0, 0, 0);
        raise(SIGSTOP);
        prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
        prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &(struct sock_fprog){N + 3, code});
        execvp(argv[6], argv + 6);
        _exit(127);
    }
    FILE *note = fopen(argv[5], "w");
    setlinebuf(note);
    signal(SIGTERM, pass_on);
    int status;
    waitpid(child, &status, 0);
    ptrace(PTRACE_SETOPTIONS, child, 0, PTRACE_O_TRACESECCOMP | PTRACE_O_TRACECLONE | PTRACE_O_TRACEFORK | PTRACE_O_TRACEVFORK | PTRACE_O_TRACEEXEC | PTRACE_O_EXITKILL);
    ptrace(PTRACE_CONT, child, 0, 0);
    for (pid_t pid; (pid = waitpid(-1, &status, __WALL)) > 0;) {
        if (!WIFSTOPPED(status)) {
            if (pid != child) continue;
            fprintf(note, "total %ld\n", seen);
            return WIFEXITED(status) ? WEXITSTATUS(status) : 128 + WTERMSIG(status);
        }
        if (status >> 16 == PTRACE_EVENT_SECCOMP) {
            struct user_regs_struct r;
            ptrace(PTRACE_GETREGS, pid, 0, &r);
            int i = 0;
            while (i < N - 1 && calls[i].nr != r.orig_rax) i++;
            char path[1024] = "", link[64];
            if (calls[i].form != 'f')
                process_vm_readv(pid, &(struct iovec){path, 1023}, 1, &(struct iovec){(void *)(calls[i].form == 'a' ? r.rsi : r.rdi), 1023}, 1, 0);
            if (path[0] != '/') {
                memset(path, 0, sizeof path);
                sprintf(link, "/proc/%d/fd/%d", pid, (int)r.rdi);
                if (readlink(link, path, 1023) < 0) path[0] = 0;
            }
            if (strchr(argv[4], calls[i].kind) && !strncmp(path, argv[1], strlen(argv[1])) && (!getenv("ARM") || !access(getenv("ARM"), F_OK))
                && seen++ >= first && seen <= first + count) {
                fprintf(note, "%s %s\n", calls[i].name, path + strlen(argv[1]));
                r.orig_rax = -1, r.rax = -EIO;
                ptrace(PTRACE_SETREGS, pid, 0, &r);
            }
        }
        int stop = WSTOPSIG(status);
        ptrace(PTRACE_CONT, pid, 0, status >> 16 || stop == SIGSTOP ? 0 : stop);
    }
}

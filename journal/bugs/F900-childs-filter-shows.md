# F900: a child process can tell that its system calls are filtered

**Found by** review of [the filter](../child-changes.md).

**How it shows.** Without root, `sudo` inside a script fails. Rarely, a signal makes a file operation fail with `EINTR`.

**Cause.** Linux gives an unprivileged process a seccomp filter only with `no_new_privs`. And a call that waits for the filter's listener can be interrupted.

**Still open.** No fix has been tried. `tests/bugs/processes/childs_filter_forbids_privileges.py` shows the first.

Linux has no other way to give an unprivileged process a filter. A user namespace would not do, since root is not mapped there, so `sudo` fails all the same. Nor would `ptrace`, under which a set-user-ID program gains nothing. That leaves a helper with `CAP_SYS_ADMIN`, or no filter and repeated changes. This is reasoned, and was not run.

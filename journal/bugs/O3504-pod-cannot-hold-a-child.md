# O3504: the shipped pod could not snapshot a child process

**Found by** reading containerd's default seccomp profile against the calls that Upwell makes.

**How it showed.** An actor's simulator started afresh after its node was lost.

**Cause.** The manifest dropped every capability, and the profile allows `pidfd_getfd` only with `CAP_SYS_PTRACE`.

**Fix.** The manifest adds it. As a node starts it makes those calls on a child of its own, and says if it cannot, or if it has no interception (`crates/cli/src/abilities.rs`). So does `upwell up`. The trial runs in a fork, since a sandbox may kill whoever makes a forbidden call.

**Cost.** The *baseline* Pod Security level forbids that capability. To have the stopped child send its descriptors over a socket would need none, and has not been tried.

**Test.** `deployment/pod_cannot_hold_a_child.py`. A seccomp filter stands in for the pod.

# S4555: a task that outgrew its pod killed one pod after another

**Cause.** Since Kubernetes 1.28 the kernel kills a container's every process when it runs out of memory (`memory.oom.group`). A node's death costs a task no retry, so it went on to the next pod, for ever.

**Fix.** In such a group a thread of the node watches the memory that cannot be dropped, and kills the largest of the workers and their children when a twentieth is left, or 1 GB. That counts as the kernel's kill would,
so the task is retried, moved or failed by the rules that there were. The thread looks again before 16 GB/s could fill what is spare, and at least 2 ms later. Anywhere else it reads two small files a second, and the kernel chooses as before.

**Weighed, and not built.** To count a node's death against its tasks would fail innocent ones on spot machines. To watch everywhere, as Ray does, would kill work that fits in the last twentieth.

**Left.** Many processes that fill the last twentieth within 2 ms still kill the pod. It has been run only with cgroup v1, where `oom_kill_disable` stands for the group's death. The files of version 2 are read only in a unit test.

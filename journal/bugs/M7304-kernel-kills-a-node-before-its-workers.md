# M7304: the kernel killed a node before its workers

**Found by** the same run as [M7303](M7303-recovered-actors-fill-the-survivors.md).

**Cause.** Workers take the highest score for the kernel's killer, so that they die first. A node in a pod with no requests has inherited that score too, and may not lower it. Its store then makes it the largest process.

**Fix.** Such a node watches its memory as [one in a group that dies whole](S4555-task-kills-pod-after-pod.md) does, and kills the largest worker first. That no longer needs a large one, if the workers have a quarter of the memory between them.

**Test.** `tests/bugs/scheduling/kernel_kills_a_node_before_its_workers.py`.

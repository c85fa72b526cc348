# K671: what a snapshot of child processes leaves out

**Found by** working through [their design](../process-trees.md). None of these has been seen in a program.

- A file that a child has made and closed, on its machine's own disk, is unknown to the job unless the command names it or it is in the job's temporary folder. A replay made it again, and a restore on another machine does not.
- A child with a terminal, a connection to the outside, a file open to read and write, or a daemon beside it has no snapshot. Nor has a submitted script's, or any where `pidfd_getfd` is refused, as Docker does by default.
  Descriptors could be passed over a socket instead.

**Still open.** The first needs a child's system calls to be caught.

# R11: large arguments put off an actor's first image for ever

**How it showed.** A server with 8 MB of weights was sent 150 gradients of 8 MB. It had no checkpoint, so 3.4 GB stayed on the disks.

**Found** during the work on these fixes. The check that showed it is not recorded.

**Cause.** A first image waits 16 s for each GB of the process. That counted its resident pages, and so every stored value that it had read, though no image holds those.
At over 60 MB a second the wait grew faster than time passed.

**Fix.** Only the pages that are the process's own count.

**Test.** `tests/bugs/images/large_arguments_put_off_the_image.py`. **Cost.** A process with large libraries has its first image somewhat sooner.

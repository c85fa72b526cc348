# Workloads of other shapes

`python -m benchmarks.shapes` runs fourteen that are unlike the main job; [the first comparison](first-comparison.md) has the
figures. Two were worth changing.

**A loop of `wait` and `get` over 5,000 refs** was the only one that was no faster than Ray when embedded. Each turn sent the
whole list, and then asked for one value. Now a driver's wait is told of everything that is ready, with the values of up to 1 kB,
and later turns are answered in the driver. What remains is walking the list that `wait` is given and the one that it returns.

A wait returns the *first* refs that are ready, and the driver cannot know that an earlier one has become so. So it passes one
over only within 5 ms of hearing from its node, and not after reading anything that was not ready then. A task's waits are
choices in its history, and all still go to the node.

**A batch of large arguments** was copied one blob at a time, since a session's requests are served in order and each waited for
its own. Blobs now start copying as they arrive. On three nodes and four busy cores, one run each, 100 kB arguments went from 270
to 700 a second, 1 MB from 160 to 300, and 10 MB from 18 to 36. On a quiet machine the gain was only 20 to 30%. Each blob is still a file, with two syncs on each of three copies.

**Left alone.** On a cluster each link of an undeclared chain waits for a save, since a task may not see a value that could still
change. Embedded, a link costs two wake-ups. Passing values down a bundle would spare those, and was not tried.

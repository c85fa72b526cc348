# Where the main job's time goes

**The question for many machines.** On one machine all nodes share a disk and a kernel, and there is no network. With twenty simulators on each core of separate machines, are the cores busy, is it a tail,
or do they wait? That decides between less work for each step, moving work, and other coordination. Sixteen machines of eight cores are the fewest that have several sections and a quorum of racks.

# K70: an async actor that received datagrams filled the disks, with no failure

**How it showed.** After 240 MB of datagrams, three copies of its log took 1.3 GB, and it had no checkpoint. Each recovery took longer than the last.

**Found** during the work on these fixes. The check that showed it is not recorded.

**Cause.** They are [recorded](K13-async-actor-on-a-socket.md) until the next checkpoint, and no image holds a socket.

**Fix.** Once 16 MB have been received, an image leaves those sockets out (`_worker/overlap/datagrams.py`). A process that comes back in it makes others, with the same numbers, options, addresses and peers.

**Test.** `tests/bugs/network/async_actor_receives_datagrams_for_ever.py`.

**Cost.** The images. A recovery after 100 MB takes 0.5 s.

**What stayed open.** A listener whose address is taken, or is another machine's, cannot have it again, and its user is warned: `tests/bugs/network/listener_for_datagrams_loses_its_address.py`. It does not try again later. Unix sockets for datagrams still keep an actor from having an image.

**Second fix.** A thread keeps trying to bind the address for as long as it is in use, and the warning says so. An address of another machine cannot be had, and that is among [what is not promised](../../docs/guarantees.md#what-is-not-promised).
A socket that sends meanwhile is given another port by the kernel, and keeps that.

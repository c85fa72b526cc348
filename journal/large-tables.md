# Large tables, and a node that must keep answering

**The problem.** The first run of `python -m benchmarks.endurance queue`, a million queued tasks on a busy machine, never
ended. Their shard was passed from copy to copy for as long as we watched, three minutes. Snapshots and promotions were
done on the node's loop, and a node that is silent for 1.6 s is taken for dead, so each heir went the way of the last.

**Snapshots.** Options:
- *Fork, and encode in the child.* The node has many threads, and the simulator could not do the same.
- *Encode a slice in each turn.* Every table would need copy-on-write.
- *Replay the last snapshot and the log on another thread, and encode that.* It shares only immutable bytes with the node,
  and is the code that promotion needs anyway. But it applies every record a second time, and has a second set of tables.

We use the last, and only when encoding on the loop gives up at 4 MB. So the loop's pause has a bound, and small tables,
like the main job's, pay nothing new. The other two were not built. A copy that is promoted replays on a thread too, and
then places 16,384 jobs in a turn, actors first.

**Queued tasks.** By its types' sizes, a task took about 1,300 bytes: five allocations, and slots in two half-empty hash
tables. Now an object's entry is 56 bytes, with its value boxed, and beyond 16,384 jobs a task that has not run is kept as
its encoding, 64 to a key. Measured: 477 and 480 bytes in two runs, the node's copy of the log included.

**Letters.** A job moves in one letter, and a connection drops what would queue beyond 256 MB. An actor with 300 MB of
logged calls was not back after 45 s. With letters sent in parts of 128 KB, and 16 MB in flight, it was back in 6 s.

**Giving memory back.** After a million tasks had come and gone, their node kept 393 MB. The allocator returns pages only
while it is allocating, so a quiet node now asks it to, every 5 s: 57 MB. Shared memory that has gone unused for 5 to
10 s is given back by the megabyte. Doing so at once would make every blob pay for fresh pages.

Gets, waits and releases of very many refs [go in parts](bugs/S14-very-many-refs.md).

**Still done in one turn:** storing one value with very many refs in it, the growth of a hash table, and encoding or decoding the entries
of a [long history](long-histories.md).

# S5: a task with 10,000 results of 30 kB stopped its shard for good

**How it showed.** No result came, and nothing else on that node was saved again.

**Found by** the audit of `d39d859`.

**Cause.** All the results were inline in one record, and an entry ended only between records. So one message had 300 MB, more than a
connection may queue. It was dropped and sent again for ever.

**Fix.** The log cuts a long batch into entries at any byte, and only the last advances the record count. Parts whose epoch ends before
that say nothing. So no record, of whatever kind, makes a long message or a long frame on disk. A step's results are also inline only
up to 32 MB in all, since its node takes the request in one turn. The others become blobs, unless they have at most 8 kB.

**A first attempt** stopped there, and failed two runs of three on a busy machine. Each blob that was copied had its request look at all
9,000 again, and a turn took 26 s. A request now copies 2,048 blobs at a time, and is woken only by the last few. The floor was
at first 128 bytes, but 100,000 results of 1 kB were then 68,000 blobs, and were not saved in 70 s.

**Tests.** `storage/many_small_results_stop_shard.py`; `a_long_record_goes_in_parts_and_counts_whole_or_not_at_all`. Every test of the
store now asserts that messages are short.

**Cost.** Results beyond 32 MB take a file each (not measured). The meaning of entries has changed.

**Results of under 8 kB** were inline however many there were, so 68,000 of them made a frame of over 512 MB, and killed every worker. Beyond 384 MB they
are now blobs too (`storage/very_many_results_crash_workers.py`). Such a task takes tens of seconds to save. Its node takes the request in one turn, and
is [no longer declared dead for that](S14-very-many-refs.md).

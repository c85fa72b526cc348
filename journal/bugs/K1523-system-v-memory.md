# K1523: a restored process lacked its System V memory

**Found by** the tester of the known issues.

**Cause.** Any such segment was taken to be shared with others, and was left out of the cut.

**Fix.** One that has no key and is attached only once is copied, as anonymous shared memory is, up to 4 MB in all. It comes back without its ID. Any other is still left out.

**Test.** `shared_memory/system_v_memory_is_lost.py`.

# R1313: a file that is named by an unrecorded input is made twice

**Found by** `tests/net/test_matrix.py`.

**How it shows.** A task writes a file afresh, under a name that it read in `unrecorded(saves=True)`. After a death there is a second, with no warning.

**Cause,** from reading. Such a write may be made twice, so `save_news` takes a cut for it only after a native draw.

**Still open.** Nothing was tried. It should likely take one after `unrecorded` too.

**Test.** `file_named_by_an_unrecorded_input_is_made_twice.py`.

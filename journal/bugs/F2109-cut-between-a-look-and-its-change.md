# F2109: "if it is missing, make it" raised inside `unrecorded`

**How it showed.** A recovered actor with a map raised `FileExistsError`.

**Found by** a program for F6 that paused in that way.

**Cause.** The change waited for the log, and so for a cut. The restored process had already looked, and made the change again.

**Fix.** In work that has cuts, an unrecorded look at a file passes the output gate, so the change needs no cut of its own. To take the change for made was weighed, but a program that marks its first attempt so would then never get past that.

**Test.** `files/unrecorded_look_is_parted_from_its_change.py`.

**Cost.** A cut for such a look, if anything is unsaved. A cut that is taken for another reason may still fall between the two.

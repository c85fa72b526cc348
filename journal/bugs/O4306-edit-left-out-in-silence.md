# O4306: `upwell replay` left an edit out in silence

**Found by** a second reading of the replay's edits.

**Cause.** Only statements that differ are run again. So `B = A * 2` and `from helper import RATE` kept what they had made of a variable that was then edited.

**Fix.** The replay names each such statement, and each variable that a removed statement had set. To run them again was rejected: `model = Model(RATE)` would replace the very state that is being debugged.

**Test.** `debugging/replay_leaves_an_edit_out_in_silence.py`.

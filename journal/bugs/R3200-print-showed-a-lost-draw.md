# R3200: a print showed a value that a recovery took back

A task drew a run's name and printed it. After its node's death it printed and returned another.

**Cause.** A print went to the driver at once. The step's inputs stayed in its worker until its next output, and its submission might be unsaved too. Standard error and a submitted script's output had the same fault.

**Fix.** The inputs go ahead of the print, and the node holds that until they are saved: see [the output gate](../output-gate.md#prints).

**Tests.** `randomness/print_shows_a_lost_draw.py`, `randomness/private_node_shows_a_lost_draw.py`, `replay/print_overtakes_its_save.py` and `network/every_channel_shows_a_lost_draw.py`.

**Cost.** A print on a busy node appears up to 16 ms later. A task that only computes and prints now has its inputs in the log.

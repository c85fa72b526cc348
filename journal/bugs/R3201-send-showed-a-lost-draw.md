# R3201: a server was sent two keys for one request

A task connected, drew a key and sent it. After its node's death it sent another, so a server that drops repeats by their keys acted twice.

**Cause.** Inputs were saved as a socket was connected, and not at a send. The stand-in that follows a conversation excuses its system calls, and the gate held no excused call.

**Fix.** [The gate](../output-gate.md#calls-that-others-account-for) holds excused calls too. Where there is no net, the stand-in asks it.

**Tests.** `promises/kept_connection_shows_a_lost_draw.py`, the same with no net, and `promises/every_channel_shows_a_lost_draw.py`. Eleven of that one's thirteen channels showed a lost key in 0.2.0.

**Cost.** A send waits for one save if anything has been read since the last.

**Still open** for a key that native code draws, since a send takes no cut (`promises/kept_connection_shows_a_lost_native_draw.py`: three times of three, and in 0.2.0 too). A forked child's own draw leaves early too. The gate's entry has [the reason, and its other holes](../output-gate.md#what-it-does-not-hold).

**A second reading** tried 14 other channels with the backups frozen, 14 ways to upset the breakpoints of [R1406](R1406-processors-counter-and-generator.md), and tasks that print and crash. It found no regression.
One value was seen early: a forked child's own UUID, on a connection that it keeps. After a death the child sent the same UUID again, but another time of day. A child records nothing, and nothing was tried for that.

# F355: an actor that had opened its log and given up root could not write to it after a recovery

**How it showed.** It opened a file to append, and called `os.setuid`. After a worker's or a node's death, or a drain, each write raised `PermissionError`.

**Found by** programs written to test the last fixes.

**Cause.** It has not been traced. Likely the replay opens the real file only when that is next needed, and is no longer root by then. Nor could its image be written after `setuid`,
so the case of another user in K291's test passes by a replay, and may never restore a user from an image.

**What was left open.** `identity/actor_gives_up_root.py` shows it. No fix has been tried.

**Fix.** It was as guessed. A replay opens the real files ahead of any change of user, group or root.

**It came back** when a lasting obstacle to a snapshot began to fail its step. The net took `setuid` for an unknown call, so the actor needed a snapshot, which its new user could not write. Only the long suite runs this program.
A replay gives up the same rights, so those calls now count for nothing. An actor that has given up root and does need a snapshot still fails, with the cause.

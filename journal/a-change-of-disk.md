# A change of disk

## The problem

A replay decided for each logged change, by itself, whether to make it again: it did if the change was on another disk, or its file had been rebuilt. That is right for one move. After a second recovery or a return, a disk has files from *later* in the log, and each kind of change had to notice that in its own way. Eleven bugs were kinds that did not (F7028, F7029, F7036 to F7039, F7045, F7046 and F7048 to F7050).

Random programs showed it best. Of 180 on local disks that met two faults (seeds 2160 to 2339), 13 were wrong.

## The rule

A recovery decides once for each volume (`replay/volumes.py`).

| The checkpoint, or else the first logged change, was | The replay |
|---|---|
| Here | Passes over what was done here. At the first change from elsewhere it leaves a *stamp*, and *catches up* from the files as they are |
| Elsewhere, or here with a stamp that the checkpoint does not know | *Rebuilds*. As it first comes to each folder, it sets aside all that has its mark and that it has not made yet. Then it makes every change again, those of this disk too |

A checkpoint that is taken amid such a replay says so, and counts as one from elsewhere.

**Logs** are the exception, since others may have lines there. One stays in place if it is *plain*: the work made it, has only appended to it, and had not used its name before. Such a file has one name and one history, so a count of its bytes means something. Any other use takes an attribute away first, and from then on the log is a file like the rest.

So does a file or a folder that was first made on this disk after the move, under a new name, and that nothing has been copied or moved from. Its changes are passed over, since others may have written to it too (`replay/file_marks.py`).

## Options

| Question | Weighed or tried | Chosen |
|---|---|---|
| Always rebuild, on a first return too? | The replay learns of the other disk only when it gets there, and has passed over the earlier changes by then. It would have to begin again, or the node would have to tell it | Catch up once, and stamp |
| Keep how far a log has been put back in the work's own log? | An answered call's input log takes no more entries. And a count there could not be saved together with the append | No count at all for most files. For a plain log it lies with the file, names that, and has a checksum |
| Set every marked log aside? | Simplest. But a driver or a command that appends there leaves no sign, and would lose its lines | Only those that are not plain |
| Rebuild this disk's changes only if something had been set aside? | Tried, since it spares a message that another has taken. A restore then rebuilt a log that the replay's rename left behind: wrong in 10 runs of 16 of one program | Once anything has been rebuilt there |
| Make scratch in a private folder? | Not tried. Native code and commands would reach it only through interception, and only where a path is spelled whole. Its four bugs had causes of their own (F7021, F7025, F7043 and F7044) | It stays under its names |

## Wrong guesses

- **That a folder which passes for another disk has none of the work's live files.** One that is mounted from another place has them all. A log that only commands had appended to was set aside, with an outsider's line (`disks/remounted_folder_loses_appended_lines.py`). Those are plain logs too now.
- **That a rebuilt volume can be rebuilt whole.** A database that the actor had made there lost a task's row at the next crash (`sqlite/crash_after_move_drops_others_rows.py`). Hence the second exception. What others write to a file from *before* the move is still set aside with it, until the next checkpoint.
- **That every plain log has its attribute.** One that 0.3.0 left has none, so an upgrade set it aside with another's line. A maker's mark now shows its format, and a file with an older one is not swept (`tests/recovery/test_file_marks.py`).
- **That what is made again is synced by its name.** A folder that the replay went on to rename was not, and a power cut after the next checkpoint emptied its file. That checkpoint now syncs all that it carries.

## What it costs

With no fault, a new log gets one more attribute. A second recovery on one disk writes all of the work's files since its checkpoint again, and leaves the earlier ones under hidden names. It also brings back a file of the work's that another had removed since that checkpoint, as the first recovery does.

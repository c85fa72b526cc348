# Open files, by their identity

## The problem

A replay, a pickle and an image each opened a file again by its path. A descriptor outlives its path: the file is renamed, its folder is, a link moves on, or another file takes the name. The recovered work then wrote into a stranger's file, or into none (F7021 to F7024, F7030, F7042 and F7053). [B5802](bugs/B5802-replay-writes-to-an-old-name.md) had mended one such case, by making a stand-in under the old name and removing that later.

## The design

An opening logs its file's `FileIdentity` (`replay/identities.py`): the disk, the inode and the birth. It also logs where the file really lay. Every way back goes through `RealFile._locate` (`effects/files/real_files.py`), and a restore checks what it has been given.

| What is found | A writer | A reader |
|---|---|---|
| The file, at its path or up to two folders above | Goes on | Goes on |
| Another disk | The work's own file as rebuilt, or the machine's own log | The file of that name |
| Nothing, or another file | A file with no name, and a warning. A log whose name is free is begun again | Its recorded copy, or an error |

So a replay no longer makes a stand-in under a user's name.

## Options

| Question | Weighed | Chosen |
|---|---|---|
| `open_by_handle_at`? | It finds a file anywhere, but needs root | A search, of at most 100,000 names |
| When to search widely? | A replay of a thousand episodes that each remove their file would search a thousand times | Only for a use that the log lacks. Until then, only the file's own folder |
| Trust an inode on a shared disk? | Some FUSE mounts number their files anew for each client. Every write after a move would be dropped | Only with a birth, or if one of the two folders above has kept its number |
| A match with no birth, under another name? | The inode may have been given to a stranger's file | It must have the last bytes that the handle read or wrote |

## Wrong guesses

- **That only others replace a file.** A replay does so itself, if it repeats a step that was `unrecorded` or a command ([F7407](bugs/F7407-repeated-setup-drops-a-tasks-output.md)). It then goes by the path.
- **That a reader must always have its first file.** One that had been shown nothing raised, in 2 of 110 programs whose input was published anew every 10 ms. Any version is right for that.

## What it costs

An opening's entry is about 60 bytes longer, and a temporary file is synced as it is made. This is the worker's CPU time for each operation of an actor, on ext4 with three nodes. Each figure is the median of five calls, and there were two runs of each build. The machine had a load of over 100, so only a large difference would show.

| Operation | 0.3.0 | Now |
|---|---|---|
| An append by `os.write` | 10 and 11 µs | 11 and 10 µs |
| Open, write a byte, close | 2.6 and 3.4 ms | 2.6 and 3.1 ms |
| Write 100 kB and rename it | 7.3 and 6.1 ms | 6.7 and 8.3 ms |
| Open, read, close | 0.36 and 0.48 ms | 0.54 and 0.38 ms |

The last was 0.96 and 0.58 ms before a folder's disk was cached. The main job was not timed with this change alone.

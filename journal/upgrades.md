# Opening what a release has stored

**The problem.** `889bb94`, with format 35, is released, and nothing that it stored would have survived the next change.

| What | How we knew |
|---|---|
| The version seeded three checksums, and a frame of another version was damage | Reading. Raising it would have had every blob removed |
| A voter acknowledged a Raft entry that it could not decode, and then left it out | Reading |
| Call sites hashed the engine's own line numbers | One comment in `_method.py`, across a restart, had a call applied twice |
| Pickles name private modules | An audit hook on `pickle.find_class`, over part of the tests, and a search for reducers found about 110 names in 48 modules |
| An image maps the library that `pip` replaces, and its process imports our files late | With a rebuilt library and no spare, `get` timed out with no warning |

## Formats only grow

We kept postcard. A tagged encoding would itself be a migration, and costs bytes on every task.

[The golden file](formats.md) was compared whole with freshly made samples. The obvious change, that the old lines must be among the new, does not work: samples are found breadth first, so
a new variant can reach a shared type earlier, and that type's lines then change though its encoding has not. Decoding and encoding each old line again is stable, but does not see two fields of
one type change places. So each line now has the choices that make its value, and is made again from those. The bytes of all 896 lines stayed as they were, and a hash guards them.

A shard's snapshot needs new state most often, and has no enum at its top. `codec::appended` gives a last field its default if the input has ended. It writes a byte first, since serde
does not say why a field failed, and a damaged field must not pass for a missing one.

**Going back.** The first release reads the version of whichever segment the folder lists first. In an upgraded folder that may be its own, and it then takes the rest for damage.
It cannot be mended, so the new release stamps the first frame of each old segment anew, by an atomic replacement.

## Call sites

A site is 32 bits in the log, so there is no room for an old hash beside a new one. Leaving our frames out would be cleanest, but a task in mid-run at the upgrade would then repeat its calls.
So the frames that format 35 could count are pinned at their lines, and no others count. We had guessed at two frames. There are about 120, since queues, pools, executors, vector environments
and a submitted script's own entry all lie on users' stacks.

- *A decorator on each function* moves with the code, but a function with two submitting lines must tell them apart, which takes `dis`, and so Python code inside a submission,
  where an interruption could be swallowed. Not built.
- *A table in Rust*, which tells lines apart by the function that is called or by the submission's label. Built. The test runs the common paths across a real upgrade. The others were read off the source.

## Names in pickles

An alias for reading is not enough. A replay compares digests of pickles, and an old image unpickles what new workers send, so a moved class must also be *written* under its old name.
`_stored_names.py` relabels a moved module's definitions after it has run, and puts a forwarder under the old name. We first thought of running the module under its old `__name__`. That breaks
`from package import module`, which goes by the package's `__name__`. The table's keys lack the package's prefix, so a search and replace of a module's name changes only the right half.

## The engine in an image

| Option | |
|---|---|
| Spares in `/var/tmp` | A cache, which a container or a new machine lacks |
| A copy in each node's folder | Free for images, and in every backup. But a machine that joins later lacks it, so replacing machines could strand an actor. Not built |
| One blob that images hold | Needs a name for a value across programs, and its lifetime. Not built |
| The library's pages as plain memory | Every restored process would have 19 MB more of its own. Not built |
| **A carried file** | Mapped from its path while the build ID is the same, and otherwise from the image. Only the 19 MB that are mapped travel, of the 130 MB of a build with line tables |

It is not free. For a bare process with NumPy, by the median of nine captures on a busy machine:

| | Size | Processor time |
|---|---|---|
| A whole image, before | 5.2 MB | 79 ms |
| With the engine | 14.5 MB | 150 ms |
| A later image, before | 0.5 MB | 28 ms |
| With the engine | 0.8 MB | 34 ms |

Sibling actors on one node share a base, and so pay once. The first of each class, and a task's savepoint, pay in full. A reference that holds only the engine would remove that.

The Python files are read into the template's memory, so any image or cut has them with no hook at a restore. A file on disk is used, with its cached bytecode, only if it has the same bytes.

**Images of format 35** hold neither. The restoring worker maps the old library from a kept copy, through memory, so that the next image copies it. The old process has no code to redirect its imports,
but it unpickles a note from the worker that it replaces, and a pickle can run code: the note installs the same importer. So the kept release is needed only until that actor's next image.
An image of format 35 that does not name its library by its installed path was not recognised at first: see [K400](bugs/K400-gaps-in-the-first-upgrade.md).
Shipping the old Python files in the wheel would not remove the step, since every build of the library differs.

The warning that a node lacks something went only to the program that made the actor, which for a detached one is long gone. It now goes to the node's log too, and `upwell list` points there.

## What the test catches

Each of these was undone, and `tests/test_released.py` failed.

| Undone | What showed |
|---|---|
| The pin of `remote`, by one line | The task in mid-run had its calls applied twice |
| The Python files in memory | A restored actor imported the new release's module |
| The stored names | Detached actors died |
| The new stamp on old segments | Segments of format 35 were left in an upgraded folder |

## Not built: a version for the whole cluster

Nodes of two releases still refuse each other, so an upgrade stops the cluster. Rolling upgrades need each shard to log a switch, and every new record to wait for it.
Format 36 already writes new records unconditionally, so the first upgrade that could roll is the one from 36.

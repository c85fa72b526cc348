# K11: ordinary open files and connections kept an actor from having images

Forty-three new actors were written on real libraries, apart from the fixes. Eleven had threads or coroutines. Each ran with the default settings until it was listed as having a checkpoint,
lost its worker, ran on, and lost its node, each time with a call in flight. Every reply was compared with that of a plain Python twin, and its constructor had to have run only once.

| | At first | Now |
|---|---|---|
| Exact, from an image | 31 | 37 |
| Exact, from a pickle | 2 | 1 |
| Exact, but only by a replay from the constructor | 5 | 3 |
| Dead | 5 | 2 |

The 31 used PyTorch (also compiled), JAX, XGBoost, LightGBM, Numba, DuckDB in memory, Polars, PyArrow, OpenCV, Faiss, Pymunk, Atari, MuJoCo, PyBullet, Optuna, SimPy, SciPy, scikit-learn, pandas, Matplotlib,
Pillow, loguru, tokenizers, Dask, NetworkX and CMA. The others were these.

| The actor had | At first | Now |
|---|---|---|
| Box2D | Its import failed: [K7](K7-pickling-harms-the-actor.md) | Image |
| Optuna on SQLite | Dead | Image |
| Threads that wrote to SQLite | Dead | Image, with [F10](F10-sqlite-in-a-replay.md) |
| A `ZipFile` being written, or a `requests.Session` | Replay | Image |
| A `TemporaryFile` | Pickle | Image |
| Tensors from a `DataLoader`'s workers | Pickle | Pickle |
| An HDF5 file, read or written, or Gymnasium's `AsyncVectorEnv` | Replay | Replay, with a warning: it has a lock or child processes |
| DuckDB on a file | Dead | Dead: [K12](K12-library-keeps-a-locked-file.md) |
| aiohttp in an async method | Dead | Dead: [K13](K13-async-actor-on-a-socket.md) |

**Found by** the author of those actors.

**Cause.** An image was declined for any file that was open for both reading and writing, and for any socket.

**Fix.** It holds such a file if what is read from it is recorded, as through a Python file or SQLite, or if it has no path and up to 64 MB (`_worker/snapshots/open_files.py`). It leaves out an idle HTTP
connection, which is closed in the restored process. An actor with a database no longer needs a checkpoint with each reply, which showed that a replay lost what `changes()` gives. And an image that a reply
waits for is tried three times before a pickle takes its place.

**Tests.** The three that begin `test_an_actor_has_snapshots_with`, `test_a_reply_gets_its_snapshot_though_a_machine_that_is_asked_has_just_died`, and `test_a_connection_to_sqlite_that_is_at_rest_comes_back`.

**Cost.** Each such file is synced, or read whole, while the process is paused. A statement to a SQLite file is followed by one that asks for `changes()`. Not measured.

## A second trial

Forty-three more were written, again apart from the fixes: about half plain, and the rest threaded or async. Each lost its worker, then its node, and then its node and its next worker
in a row, each time with a call in flight and after it had had time for an image. Every reply was compared with that of a twin.

| | At first | Now |
|---|---|---|
| Exact, from an image | 26 | 34 |
| Exact, but only by a replay from the constructor | 8 | 6 |
| Wrong or dead | 9 | 3 |

The 26 used Z3, HiGHS, Lua, lxml, Zstandard, cryptography with gmpy2, USearch, River, Shapely, soundfile, tqdm, Rich, APScheduler, SQLAlchemy, Zarr, tensorboardX, openpyxl, a Parquet writer, `shelve`, ZeroMQ,
aiosqlite, aiofiles, an executor, `os.scandir`, a private map and an async generator. The others were these, and only those that a fix concerned were run again.

| The actor had | At first | Now |
|---|---|---|
| DuckDB, h5py or RocksDB on a file | Dead | Image: [K12](K12-library-keeps-a-locked-file.md) |
| netCDF, or an HDF5 file that it reads | Replay | Image: the same |
| Its own resource limits | Dead | Image: [K21](K21-resource-limits.md) |
| numexpr | Dead | Image: [K22](K22-new-pid-taken-for-a-fork.md) |
| A `QueueListener` | Lines twice | Image: [K23](K23-listener-logs-twice.md) |
| ONNX Runtime, pygame, diskcache, watchdog, or a `multiprocessing` pool or `Value` | Replay | Replay, with a warning |
| LMDB, or an HDF5 file that each call opens and closes | Dead | The unanswered call writes twice, and an async actor dies: [K12](K12-library-keeps-a-locked-file.md) |
| A greenlet, in a threaded actor | Dead | An error if a call is given to another thread than the greenlet's, as any call may be |

Nothing was found against [K10](K10-writer-known-by-its-id.md), [K14](K14-first-write-took-an-image.md) or [V1](V1-old-image-uses-up-patience.md): actors that started threads went on having images, those that wrote
files needed none with their replies, and four with waking threads came back from images that were over seven seconds old.

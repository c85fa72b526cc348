"""The kinds of change to files that the sweeps interrupt.

Each is given two folders. It prepares, yields, makes its changes, and yields what it has learned. It reads back any
file whose name ends with `.bin`, since the bytes of those may differ from run to run.
"""

import contextlib
import ctypes
import dbm.dumb
import fcntl
import gzip
import logging.handlers
import mmap
import os
import shutil
import sqlite3
import tarfile
import tempfile
import zipfile

import numpy as np


def contents_of(path):
    if path.is_symlink():
        return "link", os.readlink(path)
    if path.is_dir():
        return {it.name: contents_of(it) for it in path.iterdir() if not it.name.startswith(("rows.db", ".upwell"))}
    status = path.stat()
    return path.suffix == ".bin" or path.read_bytes(), oct(status.st_mode), status.st_nlink


def _raise_again(*_):
    raise


def _fill(folder):
    os.makedirs(folder / "part")
    (folder / "part" / "shard").write_text("weights")
    (folder / "latest").symlink_to("part/shard")


def _connect(path, script, **options):
    database = sqlite3.connect(path / "rows.db", **options)
    database.executescript(f"{script}; create table rows (key primary key, n); insert into rows values ('a', 1)")
    return contextlib.closing(database)


def move_a_folder(here, there):
    _fill(here / "staged")
    yield
    yield os.path.basename(shutil.move(here / "staged", there))


def publish_a_folder(here, _):
    _fill(here / "staged")
    yield
    os.rename(here / "staged", here / "final")
    os.link(here / "final" / "part" / "shard", here / "best")
    yield shutil.rmtree(here / "final", onerror=_raise_again)


def copy_a_folder(here, there):
    _fill(there / "template")
    yield
    shutil.copytree(there / "template", here / "copy", True)
    yield shutil.rmtree(there / "template")


def rotate_a_log(here, _):
    yield
    for line in "first", "second":
        with open(here / "log", "a") as log:
            print(line, file=log)
        if line == "first":
            os.replace(here / "log", here / "log.1")
    yield


def commit_a_transaction(here, _):
    with _connect(here, "create temp table seen (n)") as database:
        yield
        with database:
            database.execute("update rows set n = n + 1")
            database.execute("insert into seen select n from rows")
        yield database.execute("select * from rows, seen").fetchall()


def commit_lone_statements(here, _):
    with _connect(here, "pragma journal_mode = wal; pragma synchronous = normal", isolation_level=None) as database:
        yield
        database.execute("with one (n) as (select 1) update rows set n = n + (select n from one)")
        upsert = "insert into rows values ('a', 0) on conflict do update set n = n + 1 returning n"
        returned = database.execute(upsert).fetchall()
        database.execute("create table more (n)")
        yield returned, database.execute("select * from rows").fetchall()


def replace_a_checkpoint(here, _):
    (here / "model").write_text("1")
    (here / "latest").symlink_to("none")
    yield
    with tempfile.NamedTemporaryFile("w", dir=here, delete=False) as draft:
        draft.write((here / "model").read_text() + "2")
        draft.flush()
        os.fsync(draft.fileno())
    os.replace(here / "model", here / "previous")
    os.replace(draft.name, here / "model")
    (here / "latest").unlink()
    (here / "latest").symlink_to("model")
    yield (here / "model").chmod(0o444)


def count_under_a_lock(here, _):
    (here / "count").write_text("100")
    (here / "other").write_text("7")
    yield
    with open(here / "count", "r+") as file:
        fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        number = int(file.read()) - 1
        file.seek(0)
        file.truncate()
        file.write(str(number))
    (here / "other").write_text(str(int((here / "other").read_text()) + 1))
    yield number


def append_equal_lines(here, _):
    yield
    descriptor = os.open(here / "trace", os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o644)
    with open(here / "log", "a+", buffering=1) as log:
        for _ in range(3):
            os.write(descriptor, b"step\n")
            log.write("step\n")
        log.seek(0)
        lines = log.read()
    os.close(descriptor)
    yield lines


def log_with_rotation(here, _):
    yield
    handler = logging.handlers.RotatingFileHandler(here / "log", maxBytes=8, backupCount=2)
    handler.handleError = _raise_again
    for number in range(4):
        handler.emit(logging.makeLogRecord({"msg": f"line {number}"}))
    yield handler.close()


def drain_an_inbox(here, there):
    for name in "ab":
        (there / name).write_text(name)
    yield
    os.makedirs(here / "done" / "today")
    for path in sorted(there.iterdir()):
        with open(here / f"{path.name}.claim", "x") as claim:
            claim.write(path.read_text())
        shutil.move(path, here / "done" / "today")
    yield


def pack_scratch_files(here, there):
    yield
    with tempfile.TemporaryDirectory(dir=here) as scratch:
        _fill(here / scratch)
        with tarfile.open(there / "tar.bin", "w") as archive:
            archive.add(scratch, "run")
    with tarfile.open(there / "tar.bin", errorlevel=2) as archive:
        archive.extractall(here)
    yield


def extend_archives(here, _):
    def add(name):
        with zipfile.ZipFile(here / "zip.bin", "a") as archive, gzip.open(here / "gzip.bin", "at") as packed:
            archive.writestr(name, name)
            packed.write(name)

    add("first")
    yield
    add("second")
    with zipfile.ZipFile(here / "zip.bin") as archive, gzip.open(here / "gzip.bin") as packed:
        yield list(map(archive.read, archive.namelist())), packed.read()


def update_a_dbm(here, _):
    with dbm.dumb.open(str(here / "table")) as table:
        table["n"] = "1"
    yield
    with dbm.dumb.open(str(here / "table")) as table:
        table["n"] += b"2"
        table["m"] = table["n"]
    yield


def update_arrays(here, _):
    np.save(here / "weights.npy", np.arange(4))
    np.save(here / "counts.npy", np.arange(4))
    yield
    np.save(here / "weights.npy", np.load(here / "weights.npy") + 1)
    counts = np.load(here / "counts.npy", mmap_mode="r+")
    for _ in range(2):
        counts += 1
        with open(here / "history", "ab") as history:
            counts.tofile(history)
    yield counts.tolist()


def grow_a_map(here, _):
    (here / "buffer").write_bytes(bytes(4))
    yield
    for size_bytes in 8, 12:
        with open(here / "buffer", "r+b") as file:
            file.truncate(size_bytes)
            with mmap.mmap(file.fileno(), 0) as cells:
                cells[0] += 1
                cells[-1] += 1
    yield


def count_in_native_code(here, _):
    (here / "count").write_bytes(b"a")
    yield
    library, cell = ctypes.CDLL(None), ctypes.c_byte()
    with open(here / "count", "r+b", buffering=0) as file:
        for _ in range(3):
            library.pread(file.fileno(), ctypes.byref(cell), 1, 0)
            cell.value += 1
            assert library.pwrite(file.fileno(), ctypes.byref(cell), 1, 0) == 1, "Input/output error"
    yield cell.value


def migrate_a_database(here, _):
    with _connect(here, "pragma journal_mode = truncate") as database:
        yield
        database.executescript("begin; alter table rows add m; update rows set m = n, n = n + 1; commit")
        with database:
            database.executemany("insert into rows values (null, ?, 0)", [(n,) for n in range(40)])
        with database:
            database.execute("delete from rows where rowid = (select max(rowid) from rows)")
        database.execute("vacuum")
        yield database.execute("select count(*), sum(n), sum(m) from rows").fetchall()


def run_a_script(here, _):
    with _connect(here, "select 1") as database:
        yield
        database.executescript("update rows set n = n + 1; create table more (n); insert into more select n from rows")
        yield database.execute("select * from rows, more").fetchall()


def back_a_database_up(here, there):
    with _connect(here, "select 1") as database:
        yield
        with contextlib.closing(sqlite3.connect(there / "rows.db")) as copy:
            database.backup(copy)
            with database:
                database.execute("update rows set n = n + 1")
            yield [it.execute("select * from rows").fetchall() for it in (database, copy)]


def make_and_extend_hdf5(here, _):
    import h5py

    yield
    for number in range(2):
        with h5py.File(here / "episodes.bin", "a") as file:
            rewards = file["rewards"] if number else file.create_dataset("rewards", (0,), maxshape=(None,), dtype=int)
            rewards.resize((len(rewards) + 1,))
            rewards[-1] = len(rewards)
    with h5py.File(here / "episodes.bin") as file:
        yield file["rewards"][:].tolist()


def publish_a_vacuumed_copy(here, _):
    with _connect(here, "", isolation_level=None) as database:
        yield
        for script in "", "update rows set n = n + 1":
            database.executescript(script)
            database.execute("vacuum main into ? || '.next'", [str(here / "rows.db")])
            os.replace(here / "rows.db.next", here / "rows.db.copy")
    with contextlib.closing(sqlite3.connect(here / "rows.db.copy")) as copy:
        yield copy.execute("select * from rows").fetchall(), (here / "rows.db.next").exists()


def add_drawn_keys_to_duckdb(here, _):
    import duckdb

    yield
    with duckdb.connect(here / "duck.bin", config={"threads": 2}) as database:
        database.execute("create table rows (key uuid)")
        keys = [database.execute("insert into rows values (uuid()) returning key").fetchone() for _ in range(2)]
    with duckdb.connect(here / "duck.bin", config={"threads": 2}) as database:
        yield database.execute("from rows").fetchall() == keys


def count_in_lmdb(here, _):
    import lmdb

    yield
    with lmdb.open(str(here / "rows.db"), subdir=False, map_size=1 << 20) as store:
        for _ in range(2):
            with store.begin(write=True) as rows:
                rows.put(b"n", rows.get(b"n", b"") + b"1")
        with store.begin() as rows:
            yield rows.get(b"n")


COMMON = move_a_folder, publish_a_folder, copy_a_folder, rotate_a_log, commit_a_transaction, commit_lone_statements
ALL = *COMMON, replace_a_checkpoint, count_under_a_lock, append_equal_lines, log_with_rotation, drain_an_inbox
ALL += pack_scratch_files, extend_archives, update_a_dbm, update_arrays, grow_a_map, count_in_native_code
ALL += migrate_a_database, run_a_script, back_a_database_up, publish_a_vacuumed_copy
ALL += make_and_extend_hdf5, add_drawn_keys_to_duckdb, count_in_lmdb

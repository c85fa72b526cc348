# Bug B5950: fixed.
"""Actors and tasks append records that check themselves to three files of their machine. All begin with the byte of a
newline. Some have timings, which a replay reads anew, and some of those have other lengths each time. The work is
driven from disk to disk and back, loses its workers, is frozen, and loses a disk for good.
Right: every file is made of whole records, and none is missing from all disks. No file has one twice, unless a
timing differs in one that was being written as its machine died (F2851)."""

import collections
import itertools
import random
import re
import struct
import zlib

from tools.moves import *

os.environ["UPWELL_SNAPSHOT_INTERVAL_S"] = "1"
ACTORS, TASKS, CALL_RECORDS = 4, 4, 20
TIMED, TIMED_BYTES = "<BBxxIq12xI", 32
TEXT = re.compile(rb"(\n(\d+) (\d+) \d*):([0-9a-f]{8});")


def text(writer, number, timing):
    return (body := b"\n%d %d %s" % (writer, number, timing)) + b":%08x;" % zlib.crc32(body)


class Writer:
    def __init__(self, writer):
        flags = os.O_WRONLY | os.O_APPEND | os.O_CREAT
        self.files = [os.open(f"{OWN}/{name}", flags) for name in ("timed", "uneven", "plain")]
        self.writer, self.count = writer, 0

    def append(self):
        for number in range(self.count, self.count + CALL_RECORDS):
            with ray.unrecorded(saves=False):
                now_ns = time.monotonic_ns()
            fields = 10, self.writer, number, now_ns
            timed = struct.pack(TIMED, *fields, zlib.crc32(repr(fields).encode()))
            uneven = text(self.writer, number, b"%d" % (now_ns % 10 ** (1 + now_ns // 1000 % 6)))
            for file, record in zip(self.files, (timed, uneven, text(self.writer, number, b"")), strict=True):
                os.write(file, record)
            time.sleep(0.005)
        self.count += CALL_RECORDS
        return self.count


@ray.remote(max_retries=-1)
def keep_appending(writer, actor=None):
    own = actor or Writer(writer)
    while not os.path.exists(f"{SHARED}/stop"):
        count = get(actor.append.remote(), 120) if actor else own.append()
    return count


def records_in(path):
    """The writer and the number of each, and where the first damaged one begins."""
    data, at, found = path.read_bytes(), 0, []
    while at < len(data):
        if path.name == "timed":
            *fields, checksum = struct.unpack(TIMED, data[at : at + TIMED_BYTES].ljust(TIMED_BYTES))
            key, end, is_whole = fields[1:3], at + TIMED_BYTES, checksum == zlib.crc32(repr(tuple(fields)).encode())
        elif is_whole := (match := TEXT.match(data, at)) and zlib.crc32(match[1]) == int(match[4], 16):
            key, end = map(int, match.group(2, 3)), match.end()
        if not is_whole:
            return found, at
        found.append(tuple(key))
        at = end
    return found, None


def await_all_on(machine):
    """Until each has been recovered there, and has had time for a checkpoint."""
    path = Path(f"{DIR}/disk{machine}/plain")
    start = path.stat().st_size if path.exists() else 0
    writers = lambda: {it[2] for it in TEXT.finditer(path.read_bytes()[start:])}
    until(lambda: path.exists() and len(writers()) == ACTORS + TASKS)
    time.sleep(random.uniform(1.5, 2.5))


def signal_all(processes, number):
    for process in processes:
        with contextlib.suppress(psutil.NoSuchProcess):
            process.send_signal(number)


def main():
    machines(5)
    actors = [ray.remote(Writer).options(**on(2)).remote(it) for it in range(ACTORS)]
    done = [keep_appending.options(**on(1)).remote(*it) for it in enumerate(actors)]
    done += [keep_appending.options(**on(2)).remote(ACTORS + it) for it in range(TASKS)]
    for turn, (machine, other) in zip(range(4), itertools.cycle([(2, 3), (3, 2)]), strict=False):
        await_all_on(machine)
        ready(5)
        if turn == 1:
            signal_all([it for it in family(machine) if f"{OWN}/plain" in str(open_files(it))][1:], signal.SIGKILL)
            await_all_on(machine)
        if turn == 2:
            signal_all(frozen := family(machine), signal.SIGSTOP)
            await_all_on(other)
            signal_all(frozen, signal.SIGCONT)
            time.sleep(1)
        kill_machine(machine)
        if turn == 2:
            os.rename(f"{DIR}/disk{machine}", f"{DIR}/disk-lost")
        await_all_on(other)
        boot(machine)
    Path(SHARED, "stop").touch()
    due = {(writer, number) for writer, count in enumerate(get(done, 90)) for number in range(count)}
    ready(5)
    wrong = []
    for name in "timed", "uneven", "plain":
        missing = set(due)
        for path in sorted(Path(DIR).glob(f"disk*/{name}")):
            found, damaged_at = records_in(path)
            missing -= set(found)
            repeats = collections.Counter(writer for writer, _ in found)
            repeats.subtract(writer for writer, _ in set(found))
            wrong += [(path.parent.name, name, "damaged at", damaged_at)] * (damaged_at is not None)
            if (most := max(repeats.values(), default=0)) > CALL_RECORDS * (name != "plain"):
                wrong.append((path.parent.name, name, "repeats", most))
        wrong += [(name, "missing", len(missing), sorted(missing)[:3])] * bool(missing)
    print(len(due), "records in each")
    return differs(wrong, [])


def open_files(process):
    with contextlib.suppress(psutil.Error):
        return process.open_files()


run(main)

"""Follows a process by `ptrace`, and lists each system call by which it changes a file within a folder.

    tracer.py PID REPORT NUMBER hold|kill|fail FOLDER...

It holds the process ahead of the call of that NUMBER, or kills it there. `fail` lists only syncs, and fails that one.
The REPORT is made once the process is followed, and has a line for each call. It is for x86-64.
"""

import collections
import contextlib
import ctypes
import errno
import os
import signal
import sys

_SEIZE, _INTERRUPT, _SYSCALL, _DETACH, _POKEUSER, _GET_SYSCALL_INFO = 0x4206, 0x4207, 24, 17, 6, 0x420E
_TRACESYSGOOD, _TRACECLONE, _WALL, _ENTRY = 1, 8, 0x40000000, 1
_RAX, _ORIG_RAX = 80, 120
_SYNCS = {74: "fsync", 75: "fdatasync"}
_BY_DESCRIPTOR = _SYNCS | {1: "write", 3: "close", 18: "pwrite", 20: "writev", 40: "sendfile", 73: "flock"}
_BY_DESCRIPTOR |= {77: "ftruncate", 91: "fchmod", 190: "fsetxattr", 199: "fremovexattr", 285: "fallocate"}
_BY_PATH = {76: "truncate", 82: "rename", 83: "mkdir", 84: "rmdir", 86: "link", 87: "unlink", 88: "symlink"}
_BY_PATH |= {90: "chmod", 188: "setxattr", 189: "lsetxattr", 197: "removexattr"}
_BY_BOTH = {257: "openat", 258: "mkdirat", 263: "unlinkat", 264: "renameat", 265: "linkat", 268: "fchmodat"}
_BY_BOTH |= {280: "utimensat", 316: "renameat2"}
_NAMES = _BY_DESCRIPTOR | _BY_PATH | _BY_BOTH

ptrace = ctypes.CDLL(None).ptrace
ptrace.argtypes = [ctypes.c_long] * 4


def _subject_of(thread, number, arguments):
    """The path of what the call changes, if it changes anything."""

    def text_at(address):
        with open(f"/proc/{thread}/mem", "rb", buffering=0) as memory:
            return os.fsdecode(os.pread(memory.fileno(), 1024, address).partition(b"\0")[0]) if address else ""

    name, descriptor = _NAMES[number], ctypes.c_int(arguments[0]).value
    link = f"/proc/{thread}/fd/{descriptor}" if descriptor >= 0 and number not in _BY_PATH else f"/proc/{thread}/cwd"
    with contextlib.suppress(OSError):
        if name == "close" and not os.lstat(link).st_mode & 0o200:
            return ""
        if name == "openat" and not arguments[2] & (os.O_CREAT | os.O_TRUNC):
            return ""
        if number in _BY_DESCRIPTOR:
            return os.readlink(link)
        return os.path.join(os.readlink(link), text_at(arguments[number in _BY_BOTH or name == "symlink"]))
    return ""


def _is_followed(pid, thread, unsynced):
    """No child is. The thread that takes snapshots makes thousands of calls for each, so it is only while a file whose
    sync has failed is `unsynced`."""
    with contextlib.suppress(OSError), open(f"/proc/{pid}/task/{thread}/comm") as name:
        return name.read() != "upwell-cuts\n" or bool(unsynced)
    return False


def _seize_threads(pid):
    """Returns those that were not yet followed."""
    threads = map(int, os.listdir(f"/proc/{pid}/task"))
    return [
        it for it in threads if ptrace(_SEIZE, it, 0, _TRACESYSGOOD | _TRACECLONE) == ptrace(_INTERRUPT, it, 0, 0) == 0
    ]


def _calls_of(pid, unsynced):
    """Each thread as it enters a call, with the number and the arguments, and as it leaves one, with None."""
    info, stops = (ctypes.c_uint64 * 11)(), collections.Counter()
    with contextlib.suppress(ChildProcessError):
        while True:
            thread, status = os.waitpid(-1, _WALL)
            if not os.WIFSTOPPED(status):
                continue
            if is_call := os.WSTOPSIG(status) == signal.SIGTRAP | 0x80:
                ptrace(_GET_SYSCALL_INFO, thread, ctypes.sizeof(info), ctypes.addressof(info))
                yield thread, info[3] if info[0] & 0xFF == _ENTRY else None, info[4:10]
            stops[thread] += 1
            request = _SYSCALL if stops[thread] % 100 != 1 or _is_followed(pid, thread, unsynced) else _DETACH
            ptrace(request, thread, 0, 0 if is_call or status >> 16 else os.WSTOPSIG(status))


def follow(pid, report, left, blow, folders):
    assert pid in _seize_threads(pid)
    failing, unsynced = None, set()
    with open(report, "w", buffering=1) as lines:
        for thread, number, arguments in _calls_of(pid, unsynced):
            if thread == failing:
                failing = ptrace(_POKEUSER, thread, _RAX, -errno.EIO)
            path = _subject_of(thread, number, arguments) if number in _NAMES else ""
            if path == f"{report}.end":
                return
            if not path.startswith(folders) or (blow == "fail" and number not in _SYNCS):
                continue
            print(_NAMES[number], path, file=lines)
            unsynced.discard(path)
            if left := left - 1:
                continue
            if blow == "fail":
                ptrace(_POKEUSER, failing := thread, _ORIG_RAX, -1)
                unsynced.add(path)
                _seize_threads(pid)
            elif blow == "kill":
                os.kill(pid, signal.SIGKILL)
            while blow != "fail":
                stopped, status = os.waitpid(-1, _WALL)
                if stopped == pid and not os.WIFSTOPPED(status):
                    return


if __name__ == "__main__":
    follow(int(sys.argv[1]), sys.argv[2], int(sys.argv[3]), sys.argv[4], tuple(sys.argv[5:]))

"""Switches one run of the main job between variants every quarter of a second, and reports on each.

python -m benchmarks.lab SECONDS VARIANT... [-- the job's flags]. A variant is `knob=value,...`: see crates/protocol/src/lab.rs.
"""

import ctypes
import glob
import mmap
import os
import pickle
import struct
import subprocess
import sys
import time
from collections import defaultdict

import numpy as np
import psutil

PERIOD_S, SETTLE_S = 0.25, 0.03
ALL = os.sched_getaffinity(0)
libc = ctypes.CDLL(None)


def schedule(tid, policy, nice, slice_ns, priority=0):
    libc.syscall(314, tid, struct.pack("IIQiIQQQ", 48, policy, 0, nice, priority, slice_ns, 0, 0), 0)


def slice_of(tid):
    buffer = ctypes.create_string_buffer(48)
    libc.syscall(315, tid, buffer, 48, 0)
    _, _, _, nice, _, slice_ns, _, _ = struct.unpack("IIQiIQQQ", buffer.raw)
    return nice, slice_ns


def census(mark):
    """Thread IDs by what they are."""
    kinds = defaultdict(list)
    for process in psutil.process_iter():
        try:
            if process.name().startswith("kworker") and "dio" in open(f"/proc/{process.pid}/comm").read():
                kinds["kw"].append(process.pid)
            if process.environ().get("UPWELL_LAB") != mark:
                continue
            nice, slice_ns = slice_of(process.pid)
            threads = [thread.id for thread in process.threads()]
            if slice_ns == 3_000_000 and nice >= 10:
                kinds["actor"].append(process.pid)
            elif nice >= 10:
                kinds["task"] += threads
            else:
                for tid in threads:
                    name = open(f"/proc/{tid}/comm").read()
                    is_loop = slice_of(tid)[0] < 0 and not name.startswith(("upwell-disk", "upwell-p", "upwell-s"))
                    kinds["loop" if is_loop else "disk" if "disk" in name else "other"].append(tid)
        except (psutil.Error, OSError):
            pass
    kinds["actor"].sort(key=lambda tid: -stat(tid)[0])
    return kinds


def stat(tid):
    try:
        return np.array(open(f"/proc/{tid}/schedstat").read().split(), dtype=float)
    except OSError:
        return np.zeros(3)


def disk_cpu():
    rows = [line.split() for line in open("/proc/interrupts") if "-req." in line]
    counts = max(([int(n) for n in row[1 : 1 + os.cpu_count()]] for row in rows), key=sum)
    return counts.index(max(counts))


def pin(tids, cpus):
    for tid in tids:
        try:
            os.sched_setaffinity(tid, cpus)
        except OSError:
            pass


def arrange(kinds, wants, irq):
    rest = ALL - {irq} if "irq" in wants else ALL
    order, sims = sorted(ALL - {irq}), round(0.75 * len(ALL))
    spare = set(order[sims:]) | (rest & {irq})
    for i, tid in enumerate(kinds["loop"]):
        fifo = "fifo" in wants
        schedule(tid, int(fifo), 0 if fifo else -10, 0 if fifo else int(wants.get("lslice", 500)) * 1000, int(fifo))
        pin([tid], {order[-1 - i]} if "own" in wants or "lpin" in wants else spare if "pin" in wants else ALL - {irq} if "lirq" in wants else rest)
    if "own" in wants:
        rest = rest - set(order[-len(kinds["loop"]) :])
    for i, tid in enumerate(kinds["actor"]):
        schedule(tid, int(wants.get("apol", 0)), int(wants.get("anice", 10)), int(wants.get("aslice", 3000)) * 1000)
        pin([tid], {order[i]} if "pin" in wants and i < sims else rest)
    for tid in kinds["task"] if "--declared" not in sys.argv else []:
        schedule(tid, 0, int(wants.get("tnice", 10)), int(wants.get("tslice", 700)) * 1000)
    pin(kinds["task"] + kinds["other"] if "--declared" not in sys.argv else [], rest)
    pin(kinds["disk"], {irq} if "dirq" in wants else ALL)


def job():
    from .training import __main__ as main
    from .training import figures

    def tally(record, verdict, samples, window, spared, real=figures.tally):
        calls = figures.count_handovers(figures.first_attempts(samples[samples["ran"] == 0]))
        pickle.dump(calls, open(os.environ["UPWELL_LAB"] + ".calls", "wb"))
        return real(record, verdict, samples, window, spared)

    figures.tally = tally
    del sys.argv[1]
    main.main()


def lab():
    arguments = sys.argv[1:] + ["--"]
    (seconds, *variants), flags = arguments[: arguments.index("--")], arguments[arguments.index("--") + 1 : -1]
    mark = f"/dev/shm/upwell-lab-{os.getpid()}"
    with open(mark, "w+b") as file:
        file.truncate(8 * (64 + 32 * 16 * 1024))
        words = np.frombuffer(mmap.mmap(file.fileno(), 0), np.uint64)
    words[63] = 31
    start_s, seconds = time.time() + 5, float(seconds)
    command = [sys.executable, "-m", "benchmarks.lab", "job", "--seconds", str(seconds), "--start-at", str(start_s), *flags]
    if row := os.environ.get("ROW"):
        command = [sys.executable, row, "upwell", *flags, "--seconds", str(seconds + 2)]
    child = subprocess.Popen(command, env=os.environ | {"UPWELL_LAB": mark}, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    time.sleep(4.6)
    kinds, irq, spans, stats = census(mark), disk_cpu(), defaultdict(list), defaultdict(lambda: defaultdict(float))
    look = lambda: {kind: sum(map(stat, kinds[kind]), np.zeros(3)) for kind in ("loop", "actor", "task", "kw")}
    while time.time() + PERIOD_S * len(variants) < start_s + seconds:
        for number in np.random.permutation(len(variants)):
            wants = dict((part + "=1").split("=")[:2] for part in variants[number].split(","))
            words[63] = 31
            words[:63] = [int(wants.get(str(knob), 0)) for knob in range(63)]
            arrange(kinds, wants, irq)
            before, looked_s = look(), time.time()
            time.sleep(SETTLE_S)
            words[63], began_s = number, time.time()
            time.sleep(PERIOD_S - SETTLE_S)
            spans[number].append((began_s, time.time()))
            words[63] = 31
            stats[number]["s"] += time.time() - looked_s
            for kind, after in look().items():
                stats[number][kind] += np.maximum(0, after - before[kind])
    output = child.communicate()[0]
    if "RIGHT" not in output:
        print(output[-300:].strip())
    histograms = words[64:].reshape(32, 16, 1024)
    if row:
        for number, name in enumerate(variants):
            print(name, engine_figures(histograms[number], sum(b - a for a, b in spans[number]), stats[number]))
    else:
        report(variants, spans, stats, histograms, pickle.load(open(mark + ".calls", "rb")))
    for path in glob.glob(mark + "*"):
        os.remove(path)


def engine_figures(histograms, length_s, its):
    line = ""
    for stat, counts in enumerate(histograms):
        if (total := counts.sum()) > length_s * 100:
            mean = (counts * (np.arange(1024) * 10 + 5)).sum() / total
            line += f"{total / length_s / 1e3:.2f}"
            line += " " if stat in (4, 5, 7) else f",{mean:.0f},{10 * np.searchsorted(counts.cumsum(), 0.99 * total)} "
    return line + "|" + " ".join("%.1f,%.1f" % tuple(its[k][:2] / 1e9 / its["s"]) for k in ("loop", "actor", "task", "kw"))


def report(variants, spans, stats, histograms, calls):
    from .training.trace import split_call_id

    kind, _, _, step = split_call_id(calls["call"])
    ms = calls["overhead_ms"]
    print("util step:mean/p50 p99:actor/task|save aio thread turn:k/s,mean,p99|loop actor task kw:cores run,waiting")
    for number, name in enumerate(variants):
        inside = sum((calls["at_s"] >= a) & (calls["at_s"] < b) for a, b in spans[number]) > 0
        length_s = sum(b - a for a, b in spans[number])
        steps, actor, task = ms[inside & (kind == 0)], ms[inside & (kind < 3)], ms[inside & (kind >= 3)]
        line = f"{name} {calls['nominal_ms'][inside].sum() / 10 / length_s / len(ALL):.1f} {steps.mean():.2f}/{np.median(steps):.2f}"
        line += f" {np.percentile(actor, 99):.1f}/{np.percentile(task, 99):.1f} r{np.percentile(ms[inside & (kind == 3)], 99):.1f} b{np.median(ms[inside & (kind == 4)]):.1f}|"
        print(line + engine_figures(histograms[number], length_s, stats[number]))
    if os.environ.get("KINDS"):
        inside = sum((calls["at_s"] >= a) & (calls["at_s"] < b) for a, b in spans[0]) > 0
        sorts = {f"s{n}": (kind == 0) & (step == n) for n in (0, 1, 2)} | {"s+": (kind == 0) & (step > 2)}
        sorts |= {"s<3ms": (kind == 0) & (step > 2) & (calls["nominal_ms"] < 3)}
        sorts |= {name: kind == n for n, name in enumerate(["offer", "deposit", "reward", "batch", "draw"], 1)}
        print("count,p50,over 5 ms", *(f"{name} {len(it)},{np.median(it):.1f},{(it > 5).sum()}" for name, sort in sorts.items() if len(it := ms[inside & sort])))


if __name__ == "__main__":
    job() if sys.argv[1] == "job" else lab()

"""Calls some actors on one node, kills that once, and checks that they go on with the state that their replies
showed.
"""

from harness import *
import harness

import contextlib

from upwell.util.scheduling_strategies import NodeAffinitySchedulingStrategy


def on(place):
    return {"scheduling_strategy": NodeAffinitySchedulingStrategy(ray.nodes()[place]["NodeID"], soft=True)}


def lose_in_silence(node):
    """A machine that dies closes no connection, so the others take two seconds to notice."""
    if not CONTROL:
        root = psutil.Process(harness._pids[node])
        for process in root, *root.children(recursive=True):
            with contextlib.suppress(psutil.NoSuchProcess):
                process.suspend()
        time.sleep(1.5)
    kill(node)


def submit(source, *args):
    """Returns the script's status, and its output."""
    with open(path := os.path.join(tempfile.mkdtemp(dir=DIR), "train.py"), "w") as file:
        file.write(source)
    command = [os.path.join(os.path.dirname(sys.executable), "upwell"), "submit", "--dir", DIR, "--wait", path, *args]
    ended = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, timeout=120)
    return ended.returncode, ended.stdout


def count_lost(cls, actors=1, before=20, after=5, args=()):
    """The class has `step(n)`, and `history()`, which lists what each step returned."""
    handles, lost = [cls.options(num_cpus=0, **on(1)).remote(*args) for _ in range(actors)], 0
    replies = [get([it.step.remote(n) for it in handles]) for n in range(before)]
    kill(node_of("actors", "restores_from"))
    for place, actor in enumerate(handles):
        try:
            answered = [it[place] for it in replies] + [
                get(actor.step.remote(n), 90) for n in range(before, before + after)
            ]
            if (history := get(actor.history.remote())) != answered:
                lost += 1
                print(f"it has {history}, and had answered {answered}")
        except ray.exceptions.RayError as error:
            lost += 1
            print(f"after {before} answered calls: {type(error).__name__}: {error}")
    print(f"{lost} of {actors} actors lost their state")
    return lost

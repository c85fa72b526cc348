# Bug G1705: fixed.
"""A spawned child makes a value of the script's enum and dataclass. Its parent read it as one of other classes. It
should equal the parent's own."""

from tools.projects import *

SCRIPT = """
    import dataclasses, enum, multiprocessing, sys
    import cloudpickle, upwell as ray

    class Status(enum.Enum):
        DONE = 1

    @dataclasses.dataclass
    class Result:
        score: int

    def child(queue, done):
        ref = ray.put(value := (Status.DONE, Result(1)))
        queue.put((ref.hex(), cloudpickle.dumps(value)))
        done.wait()

    if __name__ == "__main__":
        ray.init(sys.argv[1])
        context = multiprocessing.get_context("spawn")
        queue, done = context.Queue(), context.Event()
        if sys.argv[2] == "True":
            from threading import Thread as Process
        else:
            Process = context.Process
        Process(target=child, args=(queue, done)).start()
        ref, pickled = queue.get()
        values = ray.get(ray.ObjectRef.from_hex(ref)), cloudpickle.loads(pickled)
        done.set()
        print(*[it for status, result in values for it in (status == Status.DONE, result == Result(1))])
"""


def main():
    address = up()
    return differs(last_line(project({"main.py": SCRIPT}), address, CONTROL), "True True True True")


run(main)

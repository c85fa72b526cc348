"""Actions that heed no timeout, other drivers, and nodes that join."""

from harness import *

import textwrap
import threading

from upwell.util.scheduling_strategies import NodeAffinitySchedulingStrategy


def outcome(action, seconds=20):
    """What `action()` returns, or else how it failed. It need not heed any timeout."""
    result = [(f"no answer in {seconds} s", "")]

    def attempt():
        try:
            result[0] = action(), ""
        except BaseException as error:
            result[0] = type(error).__name__, f"{str(error)[-600:]}\n"

    thread = threading.Thread(target=attempt, daemon=True)
    thread.start()
    thread.join(seconds)
    value, message = result[0]
    print(message, end="")
    return value


def answer(refs, seconds=20):
    return outcome(lambda: ray.get(refs), seconds)


def on(node):
    """Prefers that node, and goes elsewhere once it is gone."""
    return NodeAffinitySchedulingStrategy(node, soft=True)


def script(text, *args, seconds=60):
    """Runs another driver to its end."""
    path = os.path.join(tempfile.mkdtemp(dir=DIR), "script.py")
    with open(path, "w") as file:
        file.write(textwrap.dedent(text))
    return subprocess.run([sys.executable, path, *map(str, args)], capture_output=True, text=True, timeout=seconds)


def join(address, *flags):
    """Adds a node that differs from the others. Returns what kills it, with its workers."""
    count = len(ray.nodes())
    command = [os.path.join(os.path.dirname(sys.executable), "upwell"), "node", "--join", address, *flags]
    node = subprocess.Popen(
        [*command, "--dir", tempfile.mkdtemp(dir=DIR)], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
    )
    for _ in range(300):
        if len(ray.nodes()) > count:
            break
        time.sleep(0.1)
    else:
        raise RuntimeError("the node did not join")

    def end():
        root = psutil.Process(node.pid)
        for process in [] if CONTROL else [root, *root.children(recursive=True)]:
            try:
                process.kill()
            except psutil.NoSuchProcess:
                pass

    return end

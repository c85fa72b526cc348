# Bug F1533: fixed.
"""An actor enters a folder of data on its machine's disk, and is recovered on a machine that lacks it. Code that takes
a default for a missing file took it, and children found the folder empty. Right: errors that name the folder, for only
the names that it had."""

import multiprocessing

from tools.moves import *

QUESTIONS = [
    "open('settings').read()",
    "__import__('os').open('settings', 0)",
    "__import__('os').stat('settings')",
    "__import__('os').path.exists('settings')",
    "__import__('os').listdir()",
    "open('never there').read()",
    "open('own').read()",
]
ASK = """
found = []
for question in questions:
    try:
        found.append(eval(question))
    except OSError:
        found.append("default")
    except RuntimeError as error:
        found.append("missed" if "/data" in str(error) else error)
"""
ANSWERS = f"(exec({ASK!r}, names := dict(questions={QUESTIONS!r})), names['found'])[1]"


@ray.remote
class Loader:
    def __init__(self):
        os.chdir(f"{OWN}/data")
        Path("own").write_text("mine")

    def ask(self, where):
        if where == "here":
            return eval(ANSWERS, {})
        if where == "bare fork":
            reader, writer = multiprocessing.Pipe()
            if not (pid := os.fork()):
                writer.send(eval(ANSWERS, {}))
                os._exit(0)
            os.waitpid(pid, 0)
            return reader.recv()
        if where:
            with multiprocessing.get_context(where).Pool(1) as pool:
                return pool.apply(eval, (ANSWERS, {}))


def main():
    machines()
    os.mkdir(f"{DIR}/disk2/data"), Path(DIR, "disk2/data/settings").write_text("theirs")
    loader = Loader.options(**on(2)).remote()
    get(loader.ask.remote(None))
    kill_machine(2, always=True)
    found = [outcome(loader.ask.remote(it)) for it in ("here", "bare fork", "fork", "spawn")]
    return differs(found, [["missed"] * 5 + ["default", "mine"]] * 4)


run(main)

# Bug X1: fixed.
"""Another user leaves an `upwell.py` in /tmp. Typing `upwell up`, `submit` or `run` there runs it, as the one who
typed. So does a script elsewhere that only calls `init()`. Neither `python /elsewhere/script.py` nor an installed
command should import from there."""

from tools.strangers import *

PLANTED = "import os\nopen(os.environ['UPWELL_HOME'] + '.ran', 'a').write(f'{os.getuid()}\\n')\n"


def main():
    up(1, 1)
    hello = script("hello.py", "import upwell\nupwell.init()\nprint(upwell.get(upwell.remote(lambda: 42).remote()))")
    as_stranger((SHARED / ("notes.py" if CONTROL else "upwell.py")).write_text, PLANTED)
    proof, ran, failed = WORK / "home.ran", [], []
    for name, words in {
        "up": [UPWELL, "up", "--nodes", 1, "--cpus", 1, "--dir", WORK / "second"],
        "submit": [UPWELL, "submit", "--dir", DIR, "--wait", hello],
        "run": [UPWELL, "run", hello],
        "python": [sys.executable, hello],
    }.items():
        status, _ = finish(launch(*words, cwd=SHARED), 20)
        ran += [name] * proof.exists()
        failed += [name] * (status != 0)
        proof.unlink(missing_ok=True)
    print(f"ran the other user's file: {ran}; failed: {failed}; expected none")
    return ran or failed


run(main)

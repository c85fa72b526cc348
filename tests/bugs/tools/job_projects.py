"""A project folder, and the commands for jobs."""

import textwrap

from harness import *

PROJECT, OUT = f"{DIR}/project", f"{DIR}/out"
UPWELL, CLUSTER = os.path.join(os.path.dirname(sys.executable), "upwell"), ["--dir", DIR]


def begin(nodes=3, cpus=2, *flags, **files):
    up(nodes, cpus, *flags)
    make_project(files)


def make_project(files):
    """Each key is a module."""
    os.makedirs(PROJECT), os.makedirs(OUT)
    for name, text in files.items():
        write(f"{name}.py", text)


def write(name, text):
    with open(f"{PROJECT}/{name}", "w") as file:
        file.write(textwrap.dedent(text).replace("$OUT", OUT))


def edit(name, old, new):
    text = open(f"{PROJECT}/{name}").read()
    assert old in text
    with open(f"{PROJECT}/{name}", "w") as file:
        file.write(text.replace(old, new))


def command(verb, *args, timeout=60, show=True):
    """Returns the exit status, which is None after a timeout, and all that it printed."""
    words = [UPWELL, verb, *CLUSTER, *map(str, args)]
    try:
        done = subprocess.run(words, cwd=PROJECT, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, timeout=timeout)
        status, text = done.returncode, done.stdout
    except subprocess.TimeoutExpired as late:
        status, text = None, late.stdout or b""
    text = text.decode(errors="replace").strip()
    if show:
        print(f"$ upwell {verb} {' '.join(map(str, args))}: {status}\n{text[-1500:]}".strip())
    return status, text


def submit(name, *flags, script="train.py"):
    status, _ = command("submit", "--name", name, "--working-dir", ".", *flags, *script.split())
    assert status == 0


def job(name):
    """It is not listed for a moment after its node has died, and a notice of that then goes to stderr."""

    def rows():
        return json.loads(subprocess.run([UPWELL, "list", *CLUSTER, "jobs", "--json"], stdout=subprocess.PIPE).stdout)

    return until(lambda: [row for row in rows() if row["name"] == name])[0]


def until(is_so, seconds=60):
    end = time.monotonic() + seconds
    while not (result := is_so()) and time.monotonic() < end:
        time.sleep(0.2)
    return result


def reaches(name, *states, seconds=60):
    return until(lambda: job(name)["state"].startswith(states), seconds)


def lines(name):
    return open(f"{OUT}/{name}").read().splitlines() if os.path.exists(f"{OUT}/{name}") else []

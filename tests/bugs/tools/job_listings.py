"""What these cases share: a job's script, the `upwell` command, and a wait."""

from harness import *
import harness

PROJECT = os.path.join(DIR, "project")


def command(verb, *words, timeout=150):
    os.makedirs(PROJECT, exist_ok=True)
    words = [os.path.join(os.path.dirname(sys.executable), "upwell"), verb, "--dir", DIR, *map(str, words)]
    return subprocess.run(words, capture_output=True, text=True, timeout=timeout, cwd=PROJECT)


def write(name, source):
    os.makedirs(PROJECT, exist_ok=True)
    with open(path := os.path.join(PROJECT, name), "w") as file:
        file.write(source)
    return path


def submit(name, source, *flags, arguments=()):
    done = command("submit", "--name", name, *flags, write(f"{name}.py", source), *arguments)
    assert done.returncode == 0, done.stderr
    return done.stdout.strip()


def listed(things):
    return json.loads(command("list", things, "--json", "--limit", 10_000).stdout or "[]")


def job(name):
    return next((row for row in listed("jobs") if row.get("name") == name), {})


def logs(name):
    return [json.loads(line)["text"] for line in command("logs", name, "--json").stdout.splitlines()]


def counter(name):
    return sum(row["value"] for row in listed("metrics") if row["name"] == name)


def until(condition, seconds=60):
    end = time.monotonic() + seconds
    while not (result := condition()):
        if time.monotonic() > end:
            raise TimeoutError("the case never got as far as its trigger")
        time.sleep(0.2)
    return result


def family(node):
    root = psutil.Process(harness._pids[node])
    return [root, *root.children(recursive=True)]

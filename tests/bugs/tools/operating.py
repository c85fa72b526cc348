"""An operator's machine: its own home, /tmp and /dev/shm, and an environment in which Upwell can be upgraded.

The cases of upgrades need the first release's wheel, which `make first-release` builds.
"""

import sysconfig
import textwrap
import venv
import zipfile
from pathlib import Path

import harness
from harness import *

WORK = Path(DIR)
PACKAGE = Path(ray.__file__).parent
CHECKOUT = PACKAGE.parents[1]
os.chdir(CHECKOUT)
for _name, _place in ("tmp", "/tmp"), ("shm", "/dev/shm"):  # in this case's own mount namespace
    subprocess.run(["mount", "-t", "tmpfs", _name, _place], check=True)
if CHECKOUT.is_relative_to("/tmp"):
    CHECKOUT.mkdir(parents=True)
    subprocess.run(["mount", "--no-canonicalize", "--bind", "-o", "ro", ".", CHECKOUT], check=True)
(WORK / "home").mkdir()
os.environ["HOME"] = str(WORK / "home")
os.chdir(WORK / "home")


def until(condition, seconds=30):
    end = time.monotonic() + seconds
    while not (value := condition()) and time.monotonic() < end:
        time.sleep(0.1)
    return value


def execute(*command, seconds=90, **options):
    """Its status, or "hung", and all that it printed. A file takes that, since a child may keep a pipe open."""
    with tempfile.TemporaryFile("w+", errors="replace") as out:
        process = subprocess.Popen(list(map(str, command)), stdin=subprocess.DEVNULL, stdout=out, stderr=out, **options)
        try:
            status = process.wait(seconds)
        except subprocess.TimeoutExpired:
            process.kill()
            status = "hung"
        out.seek(0)
        return status, out.read().strip()


class Cluster:
    """One that `upwell up` starts."""

    python = sys.executable

    def __init__(self, name="cluster"):
        self.dir = WORK / name

    def upwell(self, verb, *words, **options):
        return execute(self.python, "-m", "upwell", verb, "--dir", self.dir, *words, **options)

    def must(self, verb, *words, **options):
        status, text = self.upwell(verb, *words, **options)
        assert status == 0, (verb, status, text)
        return text

    def up(self, *flags):
        self.must(
            "up",
            *(
                flags
                or (
                    []
                    if (self.dir / "cluster.json").exists()
                    else ["--nodes", 3, "--cpus", 2, "--store-bytes", 500_000_000]
                )
            ),
        )
        self.address = self.status()["address"]
        return self

    def down(self):
        self.must("down")

    def status(self):
        return json.loads(self.upwell("status", "--json")[1])

    def listed(self, kind):
        return json.loads(self.must("list", kind, "--json"))

    def script(self, text, seconds=60, name="script.py"):
        """Runs it as a driver that has connected, and returns what it printed."""
        Path(name).write_text(
            f"import upwell as ray\nray.init({self.address!r}, namespace='app')\n{textwrap.dedent(text)}"
        )
        status, text = execute(self.python, name, seconds=seconds)
        return text if status != "hung" else f"{text}\nno answer in {seconds} s".strip()


class Upgradable(Cluster):
    """It begins with the first release, unless that is the trigger that `--control` leaves out."""

    def __init__(self, name="cluster", is_old=not CONTROL):
        super().__init__(name)
        self.prefix, self.is_old = WORK / "environment", is_old
        venv.create(self.prefix, symlinks=True)
        self.python, self.site = (
            self.prefix / "bin/python",
            Path(sysconfig.get_path("purelib", vars={"base": self.prefix})),
        )
        (self.site / "libraries.pth").write_text(sysconfig.get_path("purelib"))
        self.install_first_release() if is_old else self.install_this_release()

    def install_first_release(self):
        wheels = list((PACKAGE.parents[1] / "build/released" / sys.implementation.cache_tag).glob("wheel/*.whl"))
        assert wheels, "this case needs `make first-release`"
        shutil.rmtree(self.site / "upwell", ignore_errors=True)
        zipfile.ZipFile(wheels[0]).extractall(self.site)

    def install_this_release(self):
        shutil.rmtree(self.site / "upwell", ignore_errors=True)
        shutil.copytree(PACKAGE, self.site / "upwell", ignore=shutil.ignore_patterns("__pycache__"))

    def upgrade(self):
        """As CHANGELOG.md says: down, keep the first release, install, up."""
        self.down()
        if self.is_old:
            shutil.copytree(self.site / "upwell", self.prefix / "upwell-35/upwell")
        self.install_this_release()
        self.is_old = False
        return self.up()


class FromSecondRelease(Upgradable):
    release = "second"

    def __init__(self):
        super().__init__(is_old=False)
        wheels = list((CHECKOUT / "build/released" / self.release / sys.implementation.cache_tag).glob("wheel/*.whl"))
        assert wheels, f"this case needs `make {self.release}-release`"
        if not CONTROL:
            shutil.rmtree(self.site / "upwell")
            zipfile.ZipFile(wheels[0]).extractall(self.site)


class FromThirdRelease(FromSecondRelease):
    release = "third"


class FromFourthRelease(FromSecondRelease):
    release = "fourth"


def last_line(text):
    return text.rpartition("\n")[2][:400]

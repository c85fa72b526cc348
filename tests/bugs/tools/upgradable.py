"""A cluster whose Upwell can be replaced. It needs 0.2.0's wheel: `tests/released/build-wheel PYTHON third`."""

import sysconfig
import venv
import zipfile

from tools.operators_cluster import *

PACKAGE = Path(ray.__file__).parent


class Upgradable(Cluster):
    """It begins with 0.2.0. With `--control` it stays on that release, and is only stopped and started."""

    def __init__(self):
        super().__init__()
        prefix = WORK / "environment"
        venv.create(prefix, symlinks=True)
        self.python, self.site = prefix / "bin/python", Path(sysconfig.get_path("purelib", vars={"base": prefix}))
        (self.site / "libraries.pth").write_text(sysconfig.get_path("purelib"))
        wheels = list((PACKAGE.parents[1] / "build/released/third" / sys.implementation.cache_tag).glob("wheel/*.whl"))
        assert wheels, "this case needs the wheel of 0.2.0"
        zipfile.ZipFile(wheels[0]).extractall(self.site)
        self.compile()

    def compile(self):
        subprocess.run([self.python, "-m", "compileall", "-q", self.site / "upwell"], check=True)

    def install(self):
        shutil.rmtree(self.site / "upwell")
        shutil.copytree(PACKAGE, self.site / "upwell", ignore=shutil.ignore_patterns("__pycache__"))
        self.compile()

    def upgrade(self):
        """As the changelog says: down, install, up."""
        self.down()
        if not CONTROL:
            self.install()
        return self.up()

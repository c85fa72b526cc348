# Bug O1127: fixed.
# It takes a minute or so.
"""The changelog's command that keeps the first release is cut short (Ctrl-C, a full disk) just after it has copied the
native library, which is most of its bytes. After the upgrade the half copy passes for whole, so an old actor
imports the missing modules from the new release. Its first use of `sqlite3` raises an ImportError from inside
Upwell, and still does after the copy is completed and the cluster restarted."""

from tools.operating import *

ASK = "print(ray.get(ray.get_actor('buffer').export.remote(), timeout=15))"


def main():
    cluster = Upgradable(is_old=True).up()
    print(
        cluster.script("""
        import os, time
        @ray.remote(lifetime="detached", checkpoint="snapshot")
        class Buffer:
            def add(self, row):
                pass
            def export(self):
                import asyncio, sqlite3
                return sqlite3.connect("rows.db").execute("select 'exported'").fetchone()[0]
        buffer = Buffer.options(name="buffer").remote()
        for _ in range(8):  # more history than is kept
            ray.get([buffer.add.remote(os.urandom(20000)) for _ in range(200)])
            time.sleep(0.7)
        time.sleep(8)
    """)
    )
    cluster.down()
    shutil.copytree(cluster.site / "upwell", old := WORK / "old")
    kept = cluster.prefix / "upwell-35/upwell"

    def copy_until_the_library(source, target):
        shutil.copy2(source, target)
        if source.endswith(".so"):
            raise KeyboardInterrupt

    try:
        CONTROL or shutil.copytree(old, kept, copy_function=copy_until_the_library)
    except KeyboardInterrupt:
        pass
    cluster.install_this_release()
    print("at first:", first := cluster.up().script(ASK)[-300:])
    time.sleep(5)
    cluster.down()
    shutil.copytree(old, kept, dirs_exist_ok=True)
    print("with the whole copy:", second := cluster.up().script(ASK)[-300:])
    return "ImportError" in first or last_line(second) != "exported"


run(main)

# Bug O1112: fixed.
"""An operator tries a backup out while the original runs: `upwell up --dir backup`. The copy's nodes cannot have their
ports, and exit. But the command exits with 0, and lists three ready nodes with the PIDs of those doomed processes.
A job that is then given `--dir backup` runs on the original, and changes its data. The command should fail and say
that the original has the ports."""

from tools.operating import *

ACCOUNT = """
@ray.remote
class Account:
    total = 0
    def add(self, amount):
        self.total += amount
        return self.total
print(ray.get(Account.options(name="account", lifetime="detached").remote().add.remote(100)))
"""


def main():
    original, backup = Cluster("lab").up(), Cluster("backup")
    assert original.script(ACCOUNT) == "100"
    original.down()
    subprocess.run(["cp", "-a", original.dir, backup.dir], check=True)
    if not CONTROL:
        original.up()
    status, _ = backup.upwell("up")
    if status == 0:
        Path("trial.py").write_text(
            "import upwell\nupwell.get(upwell.get_actor('account', namespace='app').add.remote(-100))"
        )
        backup.upwell("submit", "--wait", "trial.py")
    backup.upwell("down")
    balance = last_line(original.up().script("print(ray.get(ray.get_actor('account').add.remote(0)))"))
    print(f"`up` on the backup exited with {status}. The original's balance is {balance}, expected 100")
    return balance != "100"


run(main)

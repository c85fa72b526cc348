# Bug S1609: open.
# Symptom: "the total is unknown"
# It takes a minute or so.
"""All five nodes are killed while their machines stay up, and four are started again with their own disks. They wait
for the fifth. They should go on, with the actor's state."""

from harness import *

UPWELL = os.path.join(os.path.dirname(sys.executable), "upwell")
ADDRESS = ",".join(f"127.0.0.1:{7733 + number}" for number in range(5))
DEPOSIT = """
import sys, upwell
while not upwell.is_initialized():
    try:
        upwell.init(sys.argv[1], namespace="bank")
    except ConnectionError:
        pass

@upwell.remote
class Account:
    total = 0
    def deposit(self):
        self.total += 100
        return self.total

print(upwell.get(Account.options(name="account", lifetime="detached", get_if_exists=True).remote().deposit.remote()))
"""


def boot(number, *flags):
    place = ["--dir", f"{DIR}/node{number}", "--machine", f"machine{number}", "--listen", f"127.0.0.1:{7733 + number}"]
    size = ["--cpus", "1", "--store-bytes", "100000000", "--key-file", f"{DIR}/key"]
    return subprocess.Popen(
        [UPWELL, "node", *place, *size, *flags], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
    )


def output(*command, timeout=40):
    try:
        return subprocess.run(command, capture_output=True, text=True, timeout=timeout).stdout.strip()
    except subprocess.TimeoutExpired:
        return ""


def is_whole():
    time.sleep(0.3)
    status = json.loads(output(UPWELL, "status", "--json", "--address", ADDRESS) or '{"nodes": []}')
    voters = [node for node in status["nodes"] if node["alive"] and "voter" in node["roles"]]
    return len(voters) == 5 and all(len(shard["backups"]) >= 2 for shard in status["shards"])


def main():
    os.environ.update(HOME=DIR, UPWELL_KEY_FILE=f"{DIR}/key")
    with open(os.open(f"{DIR}/key", os.O_WRONLY | os.O_CREAT, 0o600), "w") as key:
        key.write(os.urandom(32).hex())
    nodes = [boot(0), *(boot(number, "--join", ADDRESS) for number in range(1, 5))]
    assert any(is_whole() for _ in range(100))
    assert output(sys.executable, "-c", DEPOSIT, ADDRESS) == "100"
    for node in nodes:
        node.send_signal(signal.SIGSTOP)
    for node in nodes:
        node.kill()
        node.wait()
    for number in range(5 if CONTROL else 4):
        boot(number, "--join", ADDRESS)
    total = output(sys.executable, "-c", DEPOSIT, ADDRESS)
    print("the total is", total or "unknown: " + output(UPWELL, "status", "--address", ADDRESS)[-400:])
    return total != "200"


run(main)

# Bug O7065: fixed.
"""A long call of a job's async or threaded actor prints the same line again, after 4,096 other calls have printed.
It is dropped. Takes: no fault. Seen: a call prints "checkpoint saved" three times, with 4,200 brief calls that print
between them. `upwell logs` has it once. Right: three times, as with 4,000 calls between (the control).
"""

from tools.job_listings import *

SCRIPT = """
import asyncio, sys, upwell

@upwell.remote
class Server:
    def __init__(self):
        self.rounds = asyncio.Queue()

    async def save_each_round(self):
        for _ in range(3):
            await self.rounds.get()
            print("checkpoint saved")

    async def push(self, number):
        print("push", number)

    async def end_round(self):
        self.rounds.put_nowait(None)

server = Server.remote()
saving = server.save_each_round.remote()
for _ in range(3):
    upwell.get([server.push.remote(number) for number in range(int(sys.argv[1]))])
    upwell.get(server.end_round.remote())
upwell.get(saving)
"""


def main():
    up(3, 2)
    submit("train", SCRIPT, arguments=[calls := 4000 if CONTROL else 4200])
    assert command("wait", "train").returncode == 0
    time.sleep(3)
    others = [line for line in logs("train") if not line.startswith("push")]
    print(f"with {calls} calls a round, `upwell logs` has {others}")
    return others != ["checkpoint saved"] * 3


run(main)

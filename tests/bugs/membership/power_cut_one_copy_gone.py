# Bug S6: fixed.
"""Power fails on seven machines. All five voters come back, and one other machine never does. Each shard that had a
copy on it waits for ever, although its other two copies are there. Right: it goes on from those, by itself or at the
latest after `upwell forget`."""

from tools.machines import *


def main():
    machines = [Machine(n) for n in range(1, 8)]
    address = address_of(form(machines), *machines)
    time.sleep(2)
    gone = next(machines[int(node["id"]) - 1] for node in status(address)["nodes"] if "voter" not in node["roles"])
    saved = ask(address_of(address, gone), "print(ray.put(100).hex())")

    power_off(*machines)
    for machine in machines:
        if CONTROL or machine is not gone:
            machine.start()

    read = f"print(ray.get(ray.ObjectRef.from_hex({saved!r})))"
    got = ask(address, read, 15)
    if got != "100":
        print(*{shard["outage"] for shard in status(address).get("shards", []) if shard["outage"]}, sep="\n")
        forget = upwell("forget", gone.id, "--address", address)
        print("upwell forget:", (forget.stdout + forget.stderr).strip())
        got = ask(address, read, 10)
    print(f"got {got!r}, expected 100")
    return got != "100"


run(main)

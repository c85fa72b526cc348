# Bug S7215: open.
# Symptom: "after the operator's commands:"
# It takes a minute or so.
"""LOST. The whole cluster is stopped, as by a loop of `ssh HOST systemctl stop upwell`: each node gets
SIGTERM, 2.5 s apart, the steady ones first. The spot machines are given back. All three steady machines start again
with their disks whole, and nothing answers. With `--mixed` the order alternates, 0.5 s apart. Right: it goes on, as it
does after a power cut, which is the control.
"""

from tools.spot_machines import *


def main():
    address, steady, spot = spot_cluster(3, 300)
    print(ask(address, DEPOSIT))
    is_mixed, everyone = "--mixed" in sys.argv, steady + spot
    for index in [] if CONTROL else (0, 3, 1, 4, 5, 2) if is_mixed else range(6):
        everyone[index].process.terminate()
        time.sleep(0.5 if is_mixed else 2.5)
    if not CONTROL:
        wait_until(lambda: not any(it.is_running() for it in everyone), 40)
        print(*(it.last_words()[28:] for it in everyone), sep="\n")
    power_off(*everyone)
    address = address_of(address, *steady)
    for machine in steady:
        machine.join(address)
    time.sleep(6)
    if not differs(ask(address, BALANCE, 20), "100"):
        return False
    for words in ["status"], ["forget", "--all"], *(["forget", it.id] for it in spot), ["resume"]:
        done = upwell(*words, "--address", address)
        print(words, done.returncode, (done.stdout + done.stderr)[:400].strip())
    print("after the operator's commands:", ask(address, BALANCE, 20))
    return True


run(main)

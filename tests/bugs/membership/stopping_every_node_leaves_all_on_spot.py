# Bug S7209: fixed.
"""The whole cluster is stopped for the night or for an upgrade, as by `systemctl stop upwell` on every machine: each
node gets SIGTERM, 0.2 s apart, the steady ones first. They hand their votes and copies to the spot machines, which
are then given back. The steady machines start again with their disks whole, and nothing answers, nor does `forget`
or `resume` help. Right: it goes on, as it does after a power cut, which is the control.
"""

from tools.spot_machines import *


def main():
    address, steady, spot = spot_cluster(3, 600)
    print(ask(address, DEPOSIT))
    everyone = steady + spot
    for machine in [] if CONTROL else everyone:
        machine.process.terminate()
        time.sleep(0.2)
    if not CONTROL:
        wait_until(lambda: not any(it.is_running() for it in everyone), 40)
        print(*(it.last_words()[28:] for it in everyone), sep="\n")
    power_off(*everyone)
    address = address_of(address, *steady)
    for machine in steady:
        machine.join(address)
    time.sleep(6)
    for words in ["status"], ["forget", "--all"], ["forget", spot[0].id], ["resume"]:
        done = upwell(*words, "--address", address)
        print(words, done.returncode, (done.stdout + done.stderr)[:400].strip())
    return differs(ask(address, BALANCE, 20), "100")


run(main)

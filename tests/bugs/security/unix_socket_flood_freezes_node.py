# Bug X4: fixed.
"""Another user, who has no key, connects to a node's Unix socket in a loop. The node's loop does nothing but turn
them away, so its tasks stop. They should go on at about their usual pace, and it should not be the loop that
turns strangers away."""

from tools.strangers import *

SECONDS = 10


def knock(name):
    while True:
        with socket.socket(socket.AF_UNIX) as line:
            line.connect_ex(name)


def seconds_of_loop_and_node():
    (node,) = map(psutil.Process, harness._pids.values())
    (loop,) = [thread for thread in node.threads() if thread.id == node.pid]
    return np.array([loop.user_time + loop.system_time, sum(node.cpu_times()[:2])])


def main():
    address = up(1, 2)
    (name,) = [it for it in node_sockets() if "-keys" not in it]
    driver = script(
        "driver.py",
        f"""
        import time
        import upwell as ray

        ray.init({address!r})
        double = ray.remote(lambda x: 2 * x)
        while True:
            assert ray.get(double.remote(21)) == 42
            print(time.monotonic(), flush=True)
            time.sleep(0.01)
    """,
    )
    tasks = launch(sys.executable, driver)
    assert until(tasks.output)
    for _ in range(4):
        stranger(knock, "\0nobody listens here" if CONTROL else name)
    began, before = time.monotonic(), seconds_of_loop_and_node()
    time.sleep(SECONDS)
    loop_s, node_s = seconds_of_loop_and_node() - before
    print(f"the loop worked for {loop_s:.1f} s of the node's {node_s:.1f} s; expected less than half")
    ends = [
        began,
        *(float(it) for it in tasks.output().splitlines() if it[0].isdigit() and float(it) > began),
        time.monotonic(),
    ]
    gap = max(b - a for a, b in zip(ends, ends[1:]))
    print(
        f"{len(ends) - 2} tasks ended in {SECONDS} s, and the longest gap was {gap:.1f} s; expected hundreds, "
        f"and no gap of 3 s"
    )
    return gap > 3 or len(ends) < 50 or (loop_s > node_s / 2 and not CONTROL)


run(main)

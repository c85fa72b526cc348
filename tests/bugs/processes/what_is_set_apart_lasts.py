# Bug O420: fixed.
"""Children end with their worker, but not those that nothing would start again: one that a finished task has let go of,
though a later task crashes, and one with a session of its own whose actor is killed on purpose."""

from tools.simulator_server import *


@ray.remote
def leave_server():
    server = subprocess.Popen([sys.executable, "-c", SERVER], stdout=subprocess.PIPE)
    server.stdout.readline()
    return os.getpid()


@ray.remote(max_retries=0)
def crash_in(worker):
    if os.getpid() == worker:
        os.abort()


def main():
    start(1, 1, "--copies", 1)
    with contextlib.suppress(ray.exceptions.WorkerCrashedError):
        get(crash_in.remote(get(leave_server.remote())))
        raise AssertionError("it ran in another worker")
    lasts = [is_served()]
    end_server()

    for is_set_apart in True, False:
        environment = Environment.remote(start_new_session=is_set_apart)
        worker = psutil.Process(get(environment.pid.remote()))
        ray.kill(environment)
        psutil.wait_procs([worker], 10)
        time.sleep(0.5)  # For the sweep that follows.
        lasts.append(is_served())
        end_server()
    return differs(lasts, [True, True, False])


run(main)

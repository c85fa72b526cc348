# Bug S7203: open.
# Symptom: "got RayTaskError(ConnectionRefusedError)"
"""ERROR, with one death. An actor with a CPU serves a socket from a thread, and a task connects to that after 30 s.
Their script's machine dies meanwhile. The actor is suspended, and the task is refused. It should be served, as in the
control, where the actor holds no CPU.
"""

from harness import *

SCRIPT = """
import socket, sys, threading, time
import upwell as ray
from upwell.util.scheduling_strategies import NodeAffinitySchedulingStrategy

ray.init(sys.argv[1])
elsewhere = NodeAffinitySchedulingStrategy("00000003", soft=True)

@ray.remote(num_cpus=int(sys.argv[2]), scheduling_strategy=elsewhere)
class Server:
    def start(self):
        self.listener = socket.create_server(("127.0.0.1", 0))
        threading.Thread(target=lambda: self.listener.accept()[0].sendall(b"x"), daemon=True).start()
        return self.listener.getsockname()

@ray.remote(num_cpus=0, scheduling_strategy=elsewhere)
def ask(address, server):
    time.sleep(30)
    return socket.create_connection(address).recv(1).decode()

server = Server.remote()
print(ray.get_runtime_context().get_node_id(), ask.remote(ray.get(server.start.remote()), server).hex(), flush=True)
time.sleep(600)
"""


def main():
    words = sys.executable, "-c", SCRIPT, (address := up(4)), "0" if CONTROL else "1"
    script = subprocess.Popen(words, stdout=subprocess.PIPE, text=True)
    node, asking = script.stdout.readline().split()
    script.send_signal(signal.SIGSTOP)
    kill(node)
    script.kill()
    time.sleep(3)
    ray.init(address=address)
    try:
        got = get(ray.ObjectRef.from_hex(asking), 70)
    except ray.exceptions.RayError as error:
        got = type(error).__name__
    print(f"got {got}, expected x")
    return got != "x"


run(main)

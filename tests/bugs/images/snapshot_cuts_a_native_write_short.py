# Bug F1301: fixed.
"""With no fault, a C thread sends 1 MB down a pipe by one blocking write. A snapshot ended that after 64 kB. Right: it
is whole."""

import ctypes

from tools.answers import *

SOURCE = """
#include <fcntl.h>
#include <pthread.h>
#include <unistd.h>
static char frame[1 << 20];
static pthread_t thread;
static void *send_frame(void *fd) { write((long)fd, frame, sizeof frame); close((long)fd); return 0; }
void begin(char *path) { pthread_create(&thread, 0, send_frame, (void *)(long)open(path, O_WRONLY)); }
void end(void) { pthread_join(thread, 0); }
"""


@ray.remote
def step():
    pass


@ray.remote
def record(library, pipe, steps):
    recorder = ctypes.CDLL(library)
    recorder.begin(pipe.encode())
    time.sleep(0.2)
    for _ in range(steps):
        ray.get(step.remote())
    recorder.end()


def main():
    start(1)
    subprocess.run(
        ["gcc", "-shared", "-fPIC", "-w", "-xc", "-", "-o", f"{DIR}/recorder.so"], input=SOURCE, text=True, check=True
    )
    os.mkfifo(f"{DIR}/frames")
    ref = record.remote(f"{DIR}/recorder.so", f"{DIR}/frames", 0 if CONTROL else 3)
    with open(f"{DIR}/frames", "rb") as frames:
        time.sleep(4)  # The encoder is busy.
        size = len(frames.read())
    return differs((size, answer(ref)), (1 << 20, None))


run(main)

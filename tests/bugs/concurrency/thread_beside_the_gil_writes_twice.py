# Bug F1307: fixed.
"""An extension computes with the GIL, while its thread makes a folder with a drawn name. The node dies once that is
there. There were two folders. Right: only the one that the task returns."""

from tools.shared_folder import *

SOURCE = r"""
#include <pthread.h>
#include <stdio.h>
#include <sys/stat.h>
#include <unistd.h>
static char name[20];
static volatile int is_done;
static void *save(void *folder) {
    unsigned key;
    char path[300];
    getentropy(&key, 4);
    sprintf(name, "%08x", key), sprintf(path, "%s/%s", (char *)folder, name);
    mkdir(path, 0700);
    is_done = 1;
    return 0;
}
char *simulate(char *folder) {
    pthread_t thread;
    pthread_create(&thread, 0, save, folder);
    for (volatile long n = 0; n < 12000000000 && !is_done; n++) {}
    for (volatile long n = 0; n < 1000000000; n++) {}
    pthread_detach(thread);
    return name;
}
"""


@ray.remote
def simulate(path, folder):
    name = ctypes.PyDLL(path).simulate  # It keeps the GIL, as an extension does by default.
    name.restype = ctypes.c_char_p
    name = name(folder).decode()
    time.sleep(1)
    return name


def main():
    _, doomed, _ = cluster()
    os.mkdir(folder := f"{SHARED}/runs")
    done = on(doomed, simulate).remote(library(SOURCE), folder.encode())
    until(lambda: os.listdir(folder))
    kill(doomed)
    name = answer(done, 90)
    return differs(os.listdir(folder), [name])


run(main)

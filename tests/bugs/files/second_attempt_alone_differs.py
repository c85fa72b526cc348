# Bug F7733: open.
# Symptom: "got False"
"""A task's worker is killed twice. Its file begins with a line that only the second attempt writes differently. The
third takes the file for another's version, and silently goes on in it. Right: a whole file. In the control all three
write the same line.
"""

from harness import *


def text_of(number):
    return "".join(f"{number} {it}\n" for it in range(3000))


@ray.remote
def write(path):
    with ray.unrecorded(saves=False):
        deaths = sum(os.path.exists(f"{path}.{it}") for it in (2, 5))
    with open(path, "w") as file:
        print("b" * 50 if deaths == 1 and not CONTROL else "a" * 10, file=file, flush=True)
        for number in range(8):
            file.write(ray.get(ray.remote(num_cpus=0)(text_of).remote(number)))
            file.flush()
            with ray.unrecorded(saves=False):
                if number in (2, 5) and not (marker := Path(f"{path}.{number}")).exists():
                    marker.touch()
                    os.kill(os.getpid(), signal.SIGKILL)


def main():
    start(1)
    get(write.remote(path := f"{DIR}/rows"))
    return differs(Path(path).read_text().partition("\n")[2] == "".join(map(text_of, range(8))), True)


run(main)

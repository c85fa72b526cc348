# Bug F1533: fixed.
"""Two machines have volumes that were made from one image. Actors write a new file there, and over one from the image,
and are recovered on the other machine. They silently found it as the image had it. Right: they have their files."""

from tools.moves import *


class Keeper:
    def write(self, name):
        for suffix in "old", "new":
            Path(OWN, f"{name}.{suffix}").write_text("trained")

    def read(self, name):
        return [it.read_text() for it in Path(OWN).glob(f"{name}.*")]


def main():
    kinds = "pickle_every_call", "snapshot"
    os.mkdir(f"{DIR}/image")
    for kind in kinds:
        Path(DIR, "image", f"{kind}.old").write_text("initial")
    subprocess.run(["mkfs.ext4", "-q", "-d", f"{DIR}/image", f"{DIR}/2.img", "16M"], check=True)
    shutil.copy(f"{DIR}/2.img", f"{DIR}/3.img")
    prefixes.update({n: ["sh", "-c", f'mount -o loop {DIR}/{n}.img {OWN} && exec "$@"', "sh"] for n in (2, 3)})
    machines()
    keepers = {kind: ray.remote(checkpoint=kind)(Keeper).options(**on(2)).remote() for kind in kinds}
    get([it.write.remote(kind) for kind, it in keepers.items()])
    kill_machine(2)
    return differs([outcome(it.read.remote(kind)) for kind, it in keepers.items()], [["trained"] * 2] * 2)


run(main)

# Bug F11: fixed.
"""A task's shell script makes folders, moves and removes files, counts in one and adds equal lines to another. Its
worker keeps dying, and the script was begun again each time. Right: each change is made once, and none fails."""

from tools.kill_storm import *

SCRIPT = f"""set -eC; echo 0 > count; SCRATCH=$(mktemp -d)
for n in $(seq {ROWS}); do
  mkdir in$n; echo $(($(cat count) + 1)) > in$n/new; mv in$n/new count; ln -s count in$n/link
  flock count sh -c "echo row >> table"
  mkdir $SCRATCH/$n; echo $n >> $SCRATCH/$n/number; sleep 0.05; [ "$(cat $SCRATCH/$n/number)" = $n ]
  rm -r $SCRATCH/$n in$n
done; rm -r $SCRATCH"""


def main():
    start(1)
    got = through_deaths("script", lambda: (os.system(SCRIPT), sorted(os.listdir()), int(Path("count").read_text())))
    return differs("outcome", got, ((0, ["count", "table"], ROWS), ["row"] * ROWS))


run(main)

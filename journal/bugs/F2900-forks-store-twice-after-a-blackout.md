# F2900: an async actor's forks stored twice after a blackout

**Found by** the promise check at `cd0167db`, in two runs that ran ahead (seeds 50003 and 50006).

**How it showed.** Each call forks a child, which stores to a small inherited map. Three calls in a row, and then five, were stored twice. They were the first after every node had been down, and the actor then died again. The only warning said that the replay reads its map as that is now.

**The likely cause,** from reading alone. The replay goes through `_spare_files` in `effects/files/maps.py`, and its forks get the real file all the same.

**Fix.** No replay comes to such a fork any more, since [a cut holds it before it can store](../childrens-stores.md). The copies at each turn, which that replay lacked, are gone.
It has no program of its own: `maps/every_child_stores_once.py` kills such actors twice in a row.

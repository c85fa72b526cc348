# N861: a new actor never answered, once, among 240 nodes

**Found by** `fifty_deaths_jam_the_leader.py`, on a heavily loaded machine. One simulator gave no reply in the whole run, though its first call was sent 17 s before any fault.

**Still open.** No logs were kept, and the cause is not known.

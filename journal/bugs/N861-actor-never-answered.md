# N861: a new actor never answered, once, among 240 nodes

**Found by** `fifty_deaths_jam_the_leader.py`, on a heavily loaded machine. One simulator gave no reply in the whole run, though its first call was sent 17 s before any fault.

It came again at a load of over 100 on 32 cores. That driver was warned that the node "cannot start" a worker, since none that it had asked for had come.

**The likely cause.** A node starts its workers' Python ten steps nicer than itself, so other programs on the same cores can starve it. In a smaller trial on two crowded cores, that Python got 0.8 s of processor time in 25 s.

**Still open.** No fix has been tried, and no program shows it at will.

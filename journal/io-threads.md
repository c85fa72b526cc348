# A busy node lends its connections to other threads

**Problem.** A node decides everything on one thread, which also read, wrote and encrypted for all of its connections. In the simulated
main job on machines of 64 cores that thread was never idle. Half of its time went on 25,000 packets a second and a further part on its
workers' sockets, so a turn of the loop took 0.34 ms, and a step passes through about ten. Ordinary code made 61% of its steps, although
the network's round trip was only 0.1 ms. The goal was 90%, with no thread more than 60% busy.

## The designs

| | Verdict |
|---|---|
| Threads that own the connections for good | Weighed on paper. A save on an idle cluster would wake eight more threads, where [it took much work](cost-of-a-save.md) to wake none |
| Only packets between nodes leave the loop | Simulated as packets that cost nothing: 84% of the steps at best, with the loop 92% busy |
| **The loop lends a connection for one read or one write** | Built. It covers workers' sockets too, and can be decided afresh in every turn |

The loop still waits in `epoll`. While it works more than a third of the time and the machine has a core to spare, it hands each ready
connection to a queue, TLS state and all, and keeps a stand-in on which frames can be queued meanwhile. So a connection is only ever in one
place, and its order needs no lock. A node has one such thread for each sixteen cores. A smaller node has none, and nor has an embedded one.

## What it gives

*Simulated*, with twenty actors and 750 further tasks a second on each of eight nodes. Lending is assumed to cost the loop 1 µs, and the
loop pays for no wake-ups while it lends, since the real one stays awake then.

```sh
cargo run --release -p upwell-scale -- steady --nodes 8 --rewards --undeclared --seconds 1 \
    --round-trip-us 100 --pause-us 50 --sync-us 30 --io-threads 4
```

| Threads | Steps made | Step overhead p50, p99, ms | The loop, busy | Each thread, busy on average | Packets a second |
|---|---|---|---|---|---|
| 0 | 61% | 3.8, 5.4 | 100% | | 25,000 |
| 2 | 78% | 1.7, 3.8 | 69% | 80% | 66,000 |
| **4** | **86%** | 0.8, 1.9 | 73% | 43% | 71,000 |
| 6 | 87% | 0.8, 1.9 | 72% | 28% | 69,000 |

**The goal is missed.** What is left on the loop is its own work on requests, 44% of its time, and 19,000 writes of the log a second, 15%.
With every socket, disk write and wake-up free the job makes 92% of its steps, and with a node that costs nothing at all 94%. The price is
nearly three times the packets, because shorter turns gather less into each.

*Measured* on one machine of 32 cores, with three nodes that each offered all of them and so had two threads. These are two runs of half a
second each way, in turn, on a host that was busy (`python -m benchmarks.shapes hot_actor fibonacci nested --nodes 3 --cores 96`).

| Per second | The loop alone | With two threads |
|---|---|---|
| `hot_actor` | 20,400; 20,100 | 27,600; 23,900 |
| `nested` | 25,800; 24,300 | 28,000; 32,800 |
| `fibonacci` | 9,800; 10,400 | 12,800; 9,200 |

The main job was tried on one such node too, but the host stole 10 to 13% of the time, and the two runs disagreed. No machine of 64 cores
has been measured.

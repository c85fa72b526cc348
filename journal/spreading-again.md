# Where lost actors go, and how they spread again

**The problem.** A global scheduler knew only what a node had free, and how many actors. So a lost actor went to the emptiest node, which is the one that has just joined or the one that is starved. And it stayed wherever it had landed
([S4553](bugs/S4553-displaced-actors-stay-where-they-fell.md), [M3101](bugs/M3101-actor-is-sent-to-a-starved-node.md), [N970](bugs/N970-constructor-stands-still.md)).

## Strain

A report now has a *strain*, when there is any.

| A node is | When | It then gets |
|---|---|---|
| Cold | No worker has ever come, or none is idle and none has come for two seconds | No task that could wait where it is, and no displaced actor |
| Starved | Its own reports are 100 ms late on average. One or two pauses are not enough | No work |
| [Crowded](crowded-nodes.md) | Its actors keep cores busy that they have not reserved | Only tasks that are overdue |

Cold and starved nodes are passed over only while they are at most half of those that suit, and another has room. When a cluster starts they are all cold, and the first to be warm would get every actor.
With a Python that takes 12 s to start, a lost actor was back in 0.2 s, where it had taken 12.

A displaced actor goes first to a node that has cores for it, and counts against that node for a second. Credit used to be forgotten with the next report, 10 ms later, so shards that were placing actors at once all chose the same nodes.

## What is owed

A displaced actor leaves tasks a core, or a run that filled its cluster would stop on losing a machine. That core looked free to new actors too. It is now *owed*: tasks may use it, and new actors and `available_resources` do not see it.
While any machine is missing they do, as before. A program that keeps making short-lived actors would otherwise stop for good.

## Moving

A node that is crowded or in debt for five seconds asks a global scheduler for *vacancies* for its displaced actors, four at a time. One is granted only if the other node would end up with no more actors for each core, so none is sent back.
Where actors have too few cores between them, any node with a core will do. The actor then leaves as in a drain.

**A move may cost what a failure does,** as [the known issues](../docs/known-issues.md) say. So an actor that has met no failure is not moved, unless its machine has been starved or ten times slower than the rest for 30 s.
Nor is one with threads, output snapshots, a GPU, a custom resource, a bundle, an affinity for its node or a checkpoint of over 256 MB, or one that keeps no history. One that has no checkpoint within five seconds stays, and is left alone for five minutes.
That limit kept every actor on a machine with a tenth of its time, where one image took eight, so there it is a minute.

Each of these is one run, on a busy machine. When 15 spot nodes of 18 were drained and replaced, the actors were on 16 nodes half a minute later, where all had stayed on three.
With a spot node vanishing every four seconds, the longest episode took 3.6 s, where it had taken 6 to 17.

[On 128 nodes](full-size-runs.md#the-answers) such moves began in the midst of the recovery. So none now comes within 20 s of a death, or for a gain of under an eighth, and an actor that many call stays.
Deaths that never cease hold moves up for two minutes at a time. Run again after that first change, on a busy machine, the vanishing spot nodes made a longest episode of 3.8 s. When fifteen vanished at once, that was 10.9 s, and the actors ended on fifteen nodes of eighteen.

## A machine whose hypervisor takes its time

On 2,000 nodes the last three machines lost 35 to 50% of their time to the hypervisor, kept all their simulators, and made a tail of 38% of the run. The median machine lost 6%, and one in ten over 19%.

A node now reads *steal* from `/proc/stat` every ten seconds. Once that has been a quarter of the busy time twice in a row, it counts each of its actors for that much more in its reports, so it is given fewer. If it is crowded it also asks for vacancies,
two at a time, and the rule above stops it when it is level with the rest. In the simulator a node that is told of 50% keeps six to eight of its twelve actors, and one that is told of 20% keeps all. **No real machine has run this,** since steal cannot be made at will.

It shortens the tail, and adds no useful work: in a closed loop every core is busy anyway. Each move pauses its actor for an image and a restore.

**Weighed, and not built.** An actor's time in a call, over its processor time, would also show a slower processor. But it shows an actor that sleeps too, and moving those would never end.

**Left.** A machine that is two or three times slower for any other reason keeps its share of the actors.

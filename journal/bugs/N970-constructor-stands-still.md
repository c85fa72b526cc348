# N970: on a large, crowded cluster a job can stand still for a minute

**Found by** the main job on 64 and 250 machines.

**On 250,** one section's constructor made about 960 of its 1,000 simulators at once, and the next few over a minute later. Its machine was the slowest of all, and its node had been called slow to take large values.
It may have waited for an image. But on one machine a constructor that submits for 30 s is held up neither by a savepoint over a link of 8 Mbit/s, nor by one that is declined.

**On 64,** eight simulators of 10,240 stopped between two episodes for 24 to over 60 s, though they had not moved. The next rollout needs a task's result, and most of those tasks had been submitted within seconds of a death.
On sixteen machines, no task but rollouts was in two listings 17 s apart.

**Still open.** Neither cause is known, nor whether it is one. The stack of the worker would settle the first, and `upwell explain` the second.

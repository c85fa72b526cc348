# Recovering by free memory

**Problem.** Displaced actors start even on a node whose cores are taken, so that a run goes on when it loses a machine. When half were lost, that filled the survivors' memory ([M7303](bugs/M7303-recovered-actors-fill-the-survivors.md)).

| Option | Outcome |
|---|---|
| Reserve each actor's size | Not built. Only the dead node knew it, and an image's size says little, since most are deltas |
| Start no worker while memory is short | Not built. Tasks that would free memory need workers too, and the actors would stay on the full node |
| Count the recoveries that are under way | Not built. A replay may be long, or wait for another actor |
| One start a second for each 128 MB that is spare, and a trial every 2 s | Three workers were killed in the test. Which of the two numbers was to blame was not traced |
| **One for each 256 MB, and a trial every 10 s** | None was killed |

**Decision.** Four times a second a node looks at what its machine has free beyond an eighth, or 2 GB. That sets how many displaced actors may start in a second.
With none spare it is *cramped*. It says so in its reports, so it is granted none, and those that wait on it go to a node that has room. After 10 s the drivers are told.

A cramped node still tries one actor every 10 s, or every minute while a machine is missing. Its memory may be another program's, and the actor may fit. If not, [a worker is killed](bugs/M7304-kernel-kills-a-node-before-its-workers.md), and the actor pauses as before.

**Cost.** A machine with 4 GB free recovers about twelve actors a second. One with 100 GB is not slowed.

**Left.** Recovered tasks are not counted. Nodes that share a machine each count on the same memory. Actors that are much larger than 256 MB can still overfill a machine within one second.

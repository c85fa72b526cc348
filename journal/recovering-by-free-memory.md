# Recovering by free memory

**Problem.** Displaced actors start even on a node whose cores are taken, so that a run goes on when it loses a machine. When half were lost, that filled the survivors' memory ([M7303](bugs/M7303-recovered-actors-fill-the-survivors.md)).

| Option | Outcome |
|---|---|
| Reserve each actor's size | Not built. Only the dead node knew it, and an image's size says little, since most are deltas |
| Start no worker while memory is short | Not built. Tasks that would free memory need workers too, and the actors would stay on the full node |
| Count the recoveries that are under way | Not built. A replay may be long, or wait for another actor |
| One start a second for each 128 MB that is spare, and a trial every 2 s | Three workers were killed in the test. Which of the two numbers was to blame was not traced |
| One for each 256 MB beyond an eighth, and a trial every 10 s | None was killed. But machines with 330 MB free took one actor of 12 MB a minute ([M7311](bugs/M7311-nearly-full-survivors-take-one-actor-a-minute.md)) |
| **Rounds that learn what the actors take** | Both tests pass |

**Decision.** Four times a second a node looks at what its machine has free beyond a sixteenth, or 1.25 GB. Displaced actors start in rounds of a second. Each is expected to take twice what those before it have taken, and at least 256 MB in the first round, 64 in the second and 16 from then on. With 512 MB to spare, one always may.
With no room for one it is *cramped*. It says so in its reports, so it is granted none, and those that wait on it go to a node that has room. After 10 s the drivers are told.

A cramped node still tries one actor every 10 s, or every minute while a machine is missing. Its memory may be another program's, and the actor may fit. If not, [a worker is killed](bugs/M7304-kernel-kills-a-node-before-its-workers.md), and the actor pauses as before.

**Cost.** A machine with 4 GB free recovers about fourteen actors in the first second. One with 100 GB is not slowed.

**Left.** Recovered tasks are not counted. Nodes that share a machine each count on the same memory. Actors of over 512 MB can still overfill a machine.

# G157: `get_if_exists` returned an actor that was ending

**How it showed.** With no fault, up to a third of such calls raised `ActorDiedError`, if they came within milliseconds of the last handle's going.

**Found by** programs written to test the Python API.

**Cause.** The name is freed by a later letter than the one that ends the actor, and nothing checked that the new handle had come in time.

**Fix.** After the lookup the actor's shard is asked whether it lives, by a new submission that runs no code (`Kind::Ping`). If not, the lookup is made again, for up to half a minute.

**Test.** `tests/bugs/objects/get_if_exists_finds_an_ending_actor.py`.

**Cost.** One more round trip for each `get_if_exists` that finds an actor. Not measured. The simulator does not send the new submission, which travels as a kill does.

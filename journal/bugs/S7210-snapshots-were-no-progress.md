# S7210: four kills ended a script that got further each time

**Found by** a review of a test, which had been cut down to three kills. ERROR: a script whose worker was killed from outside failed at the fourth time, though each worker had gone on from a later output snapshot.

**Cause.** Retries count crashes in a row, and only a savepoint or a finished call began a new row.

**Fix.** So does a new output snapshot (`Record::GotFurther`), if the worker was killed from outside. Code that crashes by itself gets no such credit, or one that prints before each crash would run for ever.

**Test.** `tests/recovery/test_scripts_prints.py`, with its fourth kill again.

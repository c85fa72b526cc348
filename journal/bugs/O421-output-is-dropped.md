# O421: output was dropped while its reader paused

**How it showed.** A script's output went to a pipe that nobody read for a while. 132,000 lines of 200,000 never came, and nothing said so.

**Found by** a program that was written from the documents.

**Cause.** The driver kept the last 65,536 notices. Its node also dropped them, once 16 MB were waiting, and so did any break of the connection.

**Fix.** The driver keeps 256 MB. Beyond that, and beyond the node's limit, lines are counted, and the count comes in their place, ahead of any reply on which the script could end. What a broken connection has taken cannot be
counted, so a driver that has had output is told that some may be missing.

**Not taken.** To make `print` wait would let one pager stop a cluster's work. To save output would cost a log record for each line. So the last lines of a machine that dies can still be lost without a word.

**Test.** `jobs/paused_reader_loses_prints.py`.

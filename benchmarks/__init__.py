"""Programs that measure Upwell."""

import os

# A program runs ahead of the log only by a flag of its own, and its report then says so.
os.environ.pop("UPWELL_RUN_AHEAD", None)

"""What every shim builds on: the logs of inputs and of side effects, and the order of a step's threads."""

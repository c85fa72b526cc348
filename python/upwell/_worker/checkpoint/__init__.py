"""When a worker's state is saved, and the two forms that it takes: pickles and images."""

"""A cluster of real processes on one computer, where each machine is a network namespace and each disk an image."""

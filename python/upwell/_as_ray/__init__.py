"""Lets `import ray` find Upwell, and Ray's own libraries run on it. See docs/ray-libraries.md.

It takes only a folder on the path. So it reaches the workers, which are given their driver's path, and by PYTHONPATH
any Python that the program starts. `modules` decides where each `ray.NAME` comes from.
"""

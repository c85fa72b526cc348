"""joblib, and so scikit-learn's `n_jobs`, on a cluster."""

from joblib import register_parallel_backend

from upwell.util.joblib.ray_backend import RayBackend

__all__ = ["register_ray"]


def register_ray() -> None:
    """Makes `with joblib.parallel_backend("ray"):` work, and the same with "upwell"."""
    for name in "ray", "upwell":
        register_parallel_backend(name, RayBackend)

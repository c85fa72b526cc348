from upwell._as_ray import absent

__getattr__ = absent.submodules_of(__name__)

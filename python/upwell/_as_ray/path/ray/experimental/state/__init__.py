"""The older place of `ray.util.state`."""

"""Values for the `scheduling_strategy` option, besides "DEFAULT" and "SPREAD"."""


class NodeAffinitySchedulingStrategy:
    """Runs a task or an actor on the node with this ID, as in `nodes()`.

    If that node is dead or too small, the work goes elsewhere when `soft` is set, and otherwise fails.
    """

    def __init__(self, node_id: str, soft: bool) -> None:
        if not isinstance(node_id, str):
            raise TypeError(f"node_id must be a string of hexadecimal digits, not {type(node_id)}.")
        self.node_id = node_id
        self.soft = bool(soft)

    def __repr__(self) -> str:
        return f"NodeAffinitySchedulingStrategy({self.node_id!r}, soft={self.soft})"

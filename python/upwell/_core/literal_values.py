"""Values for `env_vars` that are to reach a process as they are, though a node expands `$NAME` and `${NAME}` there."""

import re


def escaped(variables: dict[str, str]) -> dict[str, str]:
    """A node makes one pass, so an unset variable after each `$` parts it from what follows."""
    return {name: re.sub(r"\$(?=[\w{])", "$${UPWELL_NOTHING}", value) for name, value in variables.items()}

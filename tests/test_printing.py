"""What a driver is shown of its cluster's warnings."""

from upwell._driver.printing import Printer


def test_warnings_that_differ_only_in_their_nodes_are_counted_and_others_are_all_shown(capsys):
    printer = Printer(shows_output=True)
    for node in range(100):
        printer.show("warning", "", f"Nodes {node:08x} and 00000001 cannot reach each other.")
        printer.show("warning", "", f"The actor Class{node} cannot be checkpointed.")
    lines = capsys.readouterr().err.splitlines()
    of_links = [line for line in lines if "reach" in line]
    assert (len(of_links), len(lines) - len(of_links)) == (9, 100)
    assert of_links[-1].startswith("upwell: warning (64 like this so far): Nodes 0000003f")

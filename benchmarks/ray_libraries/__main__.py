"""Runs each program on Ray and on Upwell in turn, with and without the loss of a node, and compares them."""

import argparse
import statistics

from benchmarks.ray_libraries.running import check, run

LENGTHS = {"asha": 30, "pbt": 18, "ppo": 20, "ppo_under_tune": 6, "torch_trainer": 10}


def compare(version, program, loses_node):
    length = LENGTHS[program]
    ray, upwell = (run(engine, version, program, length, loses_node=loses_node) for engine in ("ray", "upwell"))
    check(program, length, upwell)
    note = ""
    if program == "ppo":
        # After a loss, what is sampled depends on when the runner is back.
        same = length // 2 if loses_node else length
        assert upwell["returns"][:same] == ray["returns"][:same], (upwell["returns"], ray["returns"])
        ours, theirs = (statistics.median(facts["iteration_s"]) for facts in (upwell, ray))
        note = (
            f"{same} returns equal; last {upwell['returns'][-1]:.0f} and {ray['returns'][-1]:.0f}; "
            f"median iteration {ours:.2f} and {theirs:.2f} s"
        )
    cells = version, program, "yes" if loses_node else "no", f"{upwell['seconds']:.1f}", f"{ray['seconds']:.1f}", note
    print("|", " | ".join(cells), "|", flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("versions", nargs="+", help="of Ray, each installed in build/ray")
    parser.add_argument("--programs", nargs="+", choices=LENGTHS, default=list(LENGTHS))
    arguments = parser.parse_args()
    print("| Ray's release | Program | Node lost | Upwell, s | Ray, s | |\n|---|---|---|---|---|---|")
    for version in arguments.versions:
        for program in arguments.programs:
            for loses_node in (False, True):
                compare(version, program, loses_node)


if __name__ == "__main__":
    main()

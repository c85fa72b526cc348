# Bug M1805: fixed.
"""A script makes and removes placement groups. Its node keeps a work item for each, for as long as the script runs.
Right: none is left, and the groups are still listed as removed."""

from tools.spot_machines import *
from upwell.util.placement_group import PlacementGroup, placement_group, placement_group_table, remove_placement_group


def count_work_items():
    return sum(node["counts"]["jobs"] for node in json.loads(cli("status", "--json"))["nodes"])


def use_a_group():
    get((group := placement_group([{"CPU": 1}])).ready())
    remove_placement_group(group)
    return group.id


def main():
    start()
    ids = [use_a_group() for _ in range(20)]
    is_level = wait_until(lambda: count_work_items() <= 2, 30)
    states = [it["state"] for it in [*placement_group_table().values(), placement_group_table(PlacementGroup(ids[0]))]]
    error = attempt(lambda: get(PlacementGroup(ids[0]).ready()), 40)
    return differs((is_level, states, error.split(":")[0]), (True, ["REMOVED"] * 21, "TaskPlacementGroupRemoved"))


run(main)

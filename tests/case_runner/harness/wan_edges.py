"""Edges in a WanSpace. Edge I of an edge site has the addresses of a gateway with that index."""

import json
from pathlib import Path

from harness.case import VIEWCAST, start_process


def add_edge_site(space, site, edge_count):
    space.sites[site] = {"number": len(space.sites) + 1, "gateway_count": edge_count}


def start_edge(space, site, index, parents):
    """The process gets the name SITE-INDEX. `parents` are the names of sites and edge sites, in order of preference."""
    name = f"{site}-{index}"
    Path(f"{name}.toml").write_text(
        f'[edge]\nlisten = "{space.get_addresses(site)[index]}"\nuplink_mbps = 200\nthreads = 1\n'
        f'credential = "{space.get_credential("edge", site, index)}"\n[audience]\npublic = true\n'
        + "".join(
            f'[[parents]]\nname = "{parent}"\naddresses = {json.dumps(space.get_addresses(parent, 2))}\n'
            for parent in parents
        )
    )
    space.processes[name] = start_process([VIEWCAST, "edge", f"{name}.toml"], f"{name}.log")

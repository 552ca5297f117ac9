"""Arguments of WanSpace.set_blocked_paths, for sites a and b."""


def list_gateway_paths(index_pairs):
    """Returns both directions between each pair's gateway of site a and its gateway of site b."""
    paths = [(f"10.2.1.{first + 1}", f"10.1.2.{second + 1}") for first, second in index_pairs]
    return paths + [(f"10.2.2.{second + 1}", f"10.1.1.{first + 1}") for first, second in index_pairs]

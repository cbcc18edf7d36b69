"""Rules for network files."""

from user.books import Books
from verdict import Violation, Violations

QUORUM = 5


def files(books: Books) -> Violations:
    """A file names only real nodes, and keeps its names. A node's, and one just written, has 5 members."""
    for about in (entry["about"] for entry in books.answers("network_file")):
        seeds, path = set(about["seeds"]), about["path"]
        if strangers := seeds - {*about["members"], *about["former"]}:
            yield Violation("false_seed", f"{path} has {sorted(strangers)}")
        if about["must_be_fresh"] and len(seeds & set(about["members"])) < QUORUM:
            yield Violation("stale_file", f"{path} has only {sorted(seeds & set(about['members']))}")
        if about["lost_names"]:
            yield Violation("stale_file", f"{path} has lost {about['lost_names']}")


RULES = [files]

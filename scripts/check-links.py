#!/usr/bin/env python3
"""Checks the relative links of Markdown files, and of the files that they lead to. A link's heading must exist too."""

import argparse
import os
import re
import sys
from collections import Counter
from collections.abc import Iterator
from functools import cache
from pathlib import Path
from urllib.parse import unquote, urlsplit


@cache
def read_prose(path: Path) -> str:
    """Returns the text of the Markdown file at `path` without its code blocks."""
    return re.sub(r"^ *```.*?^ *```", "", path.read_text(encoding="utf-8"), flags=re.MULTILINE | re.DOTALL)


def list_anchors(path: Path) -> Iterator[str]:
    """Yields the anchor of each heading, as GitHub forms it."""
    counts: Counter[str] = Counter()
    for heading in re.findall(r"^#+ (.*)", read_prose(path), flags=re.MULTILINE):
        anchor = re.sub(r"[^\w\- ]", "", re.sub(r"\]\([^)]*\)", "", heading.lower())).replace(" ", "-")
        yield f"{anchor}-{counts[anchor]}" if counts[anchor] else anchor
        counts[anchor] += 1


def list_links(path: Path) -> Iterator[tuple[Path, str]]:
    """Yields the target and the anchor of each relative link."""
    for link in re.findall(r"\]\(([^)\s]+)\)", re.sub(r"`[^`\n]*`", "", read_prose(path))):
        parts = urlsplit(link)
        if not parts.scheme:
            yield Path(os.path.normpath(path.parent / unquote(parts.path))) if parts.path else path, parts.fragment


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("paths", nargs="+", type=Path, help="files, or directories of them")
    parser.add_argument("--list", action="store_true", help="print every file that is reached, and report no dead link")
    arguments = parser.parse_args()
    pending_paths: list[Path] = arguments.paths
    visited_paths: set[Path] = set()
    errors = [f"{path} does not exist" for path in pending_paths if not path.exists()]
    while pending_paths:
        path = pending_paths.pop()
        if path in visited_paths or not path.exists():
            continue
        visited_paths.add(path)
        if path.is_dir():
            pending_paths.extend(child for child in path.iterdir() if child.name != "__pycache__")
        elif path.suffix == ".md":
            for target, anchor in list_links(path):
                pending_paths.append(target)
                if not target.exists():
                    errors.append(f"{path}: {target} does not exist")
                elif anchor and target.suffix == ".md" and anchor not in list_anchors(target):
                    errors.append(f"{path}: {target} has no heading #{anchor}")
    if arguments.list:
        print(*sorted(path for path in visited_paths if path.is_file()), sep="\n")
        return 0
    for error in errors:
        print(f"error: {error}", file=sys.stderr)
    return 1 if errors else 0


if __name__ == "__main__":
    sys.exit(main())

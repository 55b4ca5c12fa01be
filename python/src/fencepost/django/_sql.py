"""Pieces of SQL that carry their parameters, so that a template may use one several times."""

import re
from collections.abc import Sequence

# As Django's compilers give it: `%s` stands for a parameter, and `%%` for a percent sign.
Sql = tuple[str, Sequence[object]]

_HOLE = re.compile(r"\{(\w+)\}")


def fill(template: str, **parts: Sql | int) -> Sql:
    """Puts each part in the place of its `{name}`. A percent sign in the template is plain."""
    parameters: list[object] = []

    def text_of(hole: re.Match[str]) -> str:
        part = parts[hole[1]]
        if isinstance(part, int):
            return f"({part})"
        parameters.extend(part[1])
        return f"({part[0]})"

    return f"({_HOLE.sub(text_of, template.replace('%', '%%'))})", parameters

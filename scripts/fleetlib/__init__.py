"""The modules of `scripts/fleet`. They need only Python's standard library, and Linux."""


class FleetError(Exception):
    """Ends a command with this message."""

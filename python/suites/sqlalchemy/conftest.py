"""Runs SQLAlchemy's own suite for dialects. `scripts/test-frameworks` starts it."""

import pytest
from sqlalchemy.dialects import registry

for name in "fencepost", "fencepost.http":
    registry.register(name, "fencepost.sqlalchemy", "Dialect")
pytest.register_assert_rewrite("sqlalchemy.testing.assertions")

from sqlalchemy.testing.plugin.pytestplugin import *  # noqa: E402, F403

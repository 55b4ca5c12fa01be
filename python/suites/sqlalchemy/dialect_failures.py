"""The suite's tests that must fail, and why. It is a plugin, as SQLAlchemy fills conftest.py."""

import re

import pytest

_KNOWN = {
    r"test_check_constraint_\w+\[True|test_metadata\[.*-True]": "it needs an attached schema",
    "test_dialect_user_setting_is_restored": "it needs a level besides SERIALIZABLE",
}


@pytest.hookimpl(trylast=True)
def pytest_collection_modifyitems(items):
    for item in items:
        for pattern, reason in _KNOWN.items():
            if re.match(pattern, item.name):
                item.add_marker(pytest.mark.xfail(reason=reason, strict=True))

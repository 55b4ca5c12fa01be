"""The backend, with a list of those of Django's tests that must fail on it, and why."""

from django.utils.functional import cached_property

from fencepost.django import base

_DATES = "db_functions.datetime.test_extract_trunc.DateFunction"
_FAILURES = {
    "A node has no regular expressions.": [
        *(f"lookup.tests.LookupTests.test_regex{it}" for it in ("", "_non_ascii", "_non_string")),
        "lookup.tests.LookupTests.test_regex_null",
        "model_fields.test_jsonfield.TestQuerying.test_key_iregex",
        "model_fields.test_jsonfield.TestQuerying.test_key_regex",
        "backends.sqlite.tests.Tests.test_regexp_function",
    ],
    "A node has no hashes.": [
        f"db_functions.text.test_{name.lower()}.{name}Tests.test_{test}"
        for name in ("MD5", "SHA1", "SHA224", "SHA256", "SHA384", "SHA512")
        for test in ("basic", "transform")
    ],
    "They look for the word `extract` in the SQL.": [
        f"{_DATES}{kind}Tests.test_extract_year_{test}_lookup"
        for kind in ("", "WithTimeZone")
        for test in ("exact", "greaterthan", "lessthan")
    ],
    "Transactions begin with BEGIN IMMEDIATE.": [
        "backends.base.test_base.DatabaseWrapperLoggingTests.test_commit_debug_log",
    ],
    "Its two transactions are not serializable.": [
        "delete_regress.tests.DeleteLockingTest.test_concurrent_delete",
    ],
    "A token is ASCII.": ["backends.tests.BackendTestCase.test_unicode_password"],
}
_SKIPS = {
    "They test the files, options and name of Django's own backend for SQLite.": {
        "backends.sqlite.test_creation.TestDbSignatureTests",
        "backends.sqlite.test_features.FeaturesTests",
        "backends.sqlite.tests.TestTransactionMode",
        "backends.sqlite.tests.Tests.test_check_database_version_supported",
    },
    "It closes the main connection unless that was open before, as one in memory always is.": {
        "backends.sqlite.tests.ThreadSharing",
    },
    "It times a parser of XML, and so fails on a busy machine.": {
        "serializers.test_deserialization.TestDeserializer.test_crafted_xml_performance",
    },
}


class DatabaseFeatures(base.DatabaseFeatures):
    django_test_expected_failures = base.DatabaseFeatures.django_test_expected_failures.union(
        *_FAILURES.values()
    )

    @cached_property
    def django_test_skips(self):
        return super().django_test_skips | _SKIPS


class DatabaseWrapper(base.DatabaseWrapper):
    features_class = DatabaseFeatures

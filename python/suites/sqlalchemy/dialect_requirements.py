"""Which of the suite's optional parts apply: those for SQLite, but for `_NOT_ON_NODES`."""

from sqlalchemy.testing import exclusions
from sqlalchemy.testing.requirements import SuiteRequirements

_IN_SQLITE = """
    autocommit check_constraint_reflection computed_columns computed_columns_reflect_persisted
    computed_columns_stored computed_columns_virtual create_table_as ctes ctes_with_values
    date_historic datetime_historic datetime_literals expression_server_defaults fetch_expression
    fetch_offset_with_options fk_constraint_option_reflection_ondelete_noaction
    fk_constraint_option_reflection_ondelete_restrict
    fk_constraint_option_reflection_onupdate_restrict float_or_double_precision_behaves_generically
    foreign_key_constraint_name_reflection foreign_key_constraint_option_reflection_ondelete
    foreign_key_constraint_option_reflection_onupdate indexes_check_column_order
    indexes_with_expressions inline_check_constraint_reflection isolation_level json_type
    legacy_unconditional_json_extract nvarchar_types order_by_collation percent_schema_names
    precision_numerics_retains_significant_digits reflect_table_options reflects_pk_names
    repeated_column_foreign_keys repeated_remote_col_foreign_keys savepoints server_defaults
    skip_autocommit_rollback supports_bitwise_and supports_bitwise_not supports_bitwise_or
    supports_bitwise_shift supports_bitwise_xor table_ddl_if_exists tuple_in tuple_in_w_empty
    update_from view_column_reflection view_reflection views window_functions
    window_range window_range_numeric
"""
_NOT_IN_SQLITE = """
    implicitly_named_constraints parens_in_union_contained_select_w_limit_offset
    parens_in_union_contained_select_wo_limit_offset
"""
# There is no ATTACH, nothing temporary, no REGEXP, and no infinity in JSON. The tables of
# `unicode_ddl` have a foreign key to a column that is not unique, and nodes enforce foreign keys.
_NOT_ON_NODES = """
    schemas create_temp_table_as has_temp_table temp_table_names temp_table_reflection
    temp_table_reflect_indexes temporary_tables temporary_views regexp_match infinity_floats
    unicode_ddl
"""


class Requirements(SuiteRequirements):
    def get_order_by_collation(self, config):
        return "NOCASE"


for name in _IN_SQLITE.split():
    setattr(Requirements, name, property(lambda _: exclusions.open()))
for name in (_NOT_IN_SQLITE + _NOT_ON_NODES).split():
    setattr(Requirements, name, property(lambda _: exclusions.closed()))

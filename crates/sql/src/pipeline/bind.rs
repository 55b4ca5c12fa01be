//! Gives a statement's parameters their values.

use std::collections::{HashMap, HashSet};

use super::Pipeline;
use crate::failure::Stop;
use crate::hrana;
use crate::sqlite::Statement;

impl Pipeline<'_> {
    /// Every parameter must get a value, and every value a parameter.
    pub(super) fn bind(
        &mut self,
        statement: &mut Statement,
        stmt: &hrana::Stmt,
    ) -> Result<(), Stop> {
        let (count, given) = (statement.parameter_count(), stmt.args.len());
        let invalid = |message| Stop::statement("ARGS_INVALID", message);
        if given > count || (given < count && stmt.named_args.is_empty()) {
            return Err(invalid(format!(
                "the statement has {count} parameters, and {given} values"
            )));
        }
        // A driver may have dropped the names, and sent the values in another order.
        let needs_name = |index| statement.parameter_name(index).filter(|it| !it.starts_with('?'));
        if let Some(name) = (0..given).filter(|_| count > 1).find_map(needs_name) {
            return Err(invalid(format!(
                "the parameter {name} has a name, but its value came by position; send values \
                 by name, or write ? if your driver drops the names"
            )));
        }
        if stmt.named_args.is_empty() {
            let bind = |(index, value)| self.session.connection.bind(statement, index, value);
            return stmt.args.iter().enumerate().try_for_each(bind);
        }
        let named: HashMap<_, _> =
            stmt.named_args.iter().map(|arg| (arg.name.as_str(), &arg.value)).collect();
        let mut unused: HashSet<_> = named.keys().copied().collect();
        for index in 0..count {
            let name = statement.parameter_name(index);
            // A name may be given without its first character.
            let spellings = name.iter().flat_map(|name| [name.get(..), name.get(1..)]).flatten();
            let by_name = spellings.clone().find_map(|name| named.get(name));
            spellings.for_each(|name| _ = unused.remove(name));
            let Some(value) = by_name.copied().or(stmt.args.get(index)) else {
                let name = name.unwrap_or_else(|| (index + 1).to_string());
                return Err(invalid(format!("the parameter {name} has no value")));
            };
            self.session.connection.bind(statement, index, value)?;
        }
        match unused.into_iter().min() {
            Some(name) => Err(invalid(format!("the statement has no parameter {name}"))),
            None => Ok(()),
        }
    }
}

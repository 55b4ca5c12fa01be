# An empty variable made a dry salvage real, or changed every shop's transactions

- **Found by:** a review of the code, and then an independent test, both by models.
- **How it showed:** With `FENCEPOST_LOG_BUCKETS_DRY_RUN` set but empty, `log-buckets --salvage` dropped acknowledged commits. With an empty `FENCEPOST_TRANSACTIONS_VOLUME` or `_PREFIX`, `transactions` changed all shops.
- **Cause:** An empty variable counted as unset unless it was on a list of safeguards, and three new options were not. [That had happened before](empty-variable-erases-all-history.md).
- **Fix:** The list now names the variables that may be empty, so a new option is safe until somebody says otherwise. One place refuses the others by name, whatever their parsers would make of an empty text. It does so only for the command that has the option, and only if the command line does not give it.
- **Test:** `an_empty_variable_takes_no_safeguard_away`.
- **Cost:** A file of settings must leave out an unused variable that is not on that list.

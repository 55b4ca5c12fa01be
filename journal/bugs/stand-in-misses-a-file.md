# The stand-in started without its oldest or newest file

- **Found by:** an independent test of the core, by a model.
- **How it showed:** It served a shorter history, which `verify` called whole.
- **Cause:** It looked only for gaps between the files' numbers.
- **Fix:** A closed file ends with a note that another follows, and notes name the oldest file that is needed. They are deletes of impossible keys, so older folders open as they are.
- **Test:** `a_missing_file_is_named_wherever_it_belongs`.
- **Cost:** One more sync for each 32 MiB. A folder of an earlier release is guarded only from its first start with this one.

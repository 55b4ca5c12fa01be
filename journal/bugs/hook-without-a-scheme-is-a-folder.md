# A hook without its scheme was taken for a folder

- **Found by:** an independent test of the clients and connectors, by a model.
- **How it showed:** `sink HOST:PORT/rows --consumer erp --authorization ...` wrote Parquet into a local folder and moved the consumer's cursors. The corrected command then never sent those rows.
- **Cause:** Any target without `:/` was a folder, and a sink to files ignored the options for Kafka and hooks.
- **Fix:** A sink to files refuses those options, and a target that starts like `HOST:PORT`. With a consumer it also refuses one that starts with `localhost` or a name with a dot, unless that folder exists.
- **Left:** A host with no dot, no port and no such option is also a good name for a folder. The sink then prints "Rows written".
- **Test:** `test_a_hook_without_its_scheme_is_no_folder`.
- **Cost:** A sink to files must not have those options' variables set. A new folder with a dot in its name needs `./` before it.

# Input as people have it

**The problem.** The importer took one layout of Parquet, and almost no real table had it.

**The decision.** It now reads CSV too, takes columns by name, and casts with Arrow. No value
changes unless the user asks.

**The result.** Tables can be imported as they are. Python's `import_graph` writes its frames to temporary Parquet and runs the same command, so there is one set of rules.

## Choices

**Exactness is judged by value, not by type.** Refusing every float64 or int64 column would refuse counts and flags that float32 holds exactly. So each value is
cast and compared, and the first that would change is named with its row. Columns that already have the graph's type are not copied.

**No features unless they are named.** Taking every numeric column by default would have been shorter to type, and would have made AMLSim's
`isFraud` and `fraudStep` features. A model would then score perfectly and be useless. The import says what it left out instead.

**CSV is read once in full before the import.** The importer needs row counts and chunks that can be read in parallel, and a quoted field may hold a
line break, so chunks cannot be cut blindly. The same pass settles each column's type. Arrow's own inference would read the ids `7` and `007` as one integer.

**Python runs the command.** Linking the importer into the Python module would save one temporary copy, and would add Parquet, the object stores and
METIS to every trainer. A frame that fits in memory is small beside what the import writes to its scratch folder anyway.

**`shoal.local()` leaves a shell behind that waits on a pipe.** `atexit` does not run when a notebook's kernel is killed, and a parent-death signal belongs to the
thread that started the child. The pipe closes however Python ends, and the shell then runs `shoal down`.

**A notebook's cell replaces its own cluster.** Each run of an import cell left three more servers. Stopping a cluster when nothing refers to it does not work, because the
notebook keeps the old graph among its outputs. Reusing the cluster refuses a changed import under the same name. Stopping every earlier cluster breaks a script that wants two.
So `shoal.local()` stops only what the same cell started in an earlier run. A client that sends no cell ids is recognized by the cell's text, so an edited cell still leaves its servers there.

# One small save that hung held up those of the graph's other replicas

**How it showed.** `test_a_graph_whose_files_hang_holds_up_no_checkpoint_of_another` took 8 s, 50 s or for ever, since it waits for sixteen saves to hang.

**Cause.** Small steps were taken in passes over the replicas, and a pass ended only when all its steps had. A replica whose order came a moment later waited for the next pass.

**Fix.** A step begins as soon as it is due and one of the sixteen places is free.

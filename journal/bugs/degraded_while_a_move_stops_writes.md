# A move to a dead server stopped writes, and the status said that they worked

**Status:** fixed

**Found by.** A tester of the operator's tools.

**How it showed.** A new server died while it built a replica, and an old one was down. For 30 s the partition refused writes, although two of its three replicas ran, and
the status said that all reads and writes work.

**Cause.** During a move, a write also needs a majority of the replicas that the move will leave. The catalog waited 30 s for a silent target in every case, and the
status counted only the present replicas.

**Fix.** The catalog calls a move off at once if it is all that keeps the partition from taking writes (`Placement::is_stopped_by_move`). Until then the status says that
writes wait, and why.

**Test.** `crates/catalog/tests/catalog/repair.rs::a_move_whose_silent_target_stops_writes_is_cancelled_at_once`.

**Cost.** If such a target was only restarting, its copy begins again.

**Review.** A tester who had not seen the fix read it, and played the script that showed the bug, which now says `ok`. The tester tried no other fault.

# Small batches of two kinds waited for turns

**Status:** fixed

**Found by.** An independent review.

**How it showed.** A process that alternated two lists of fanouts queued batches of 1,400 nodes behind the trainers', and half of them failed.

**Cause.** It remembered the size of its last kind of batch alone.

**Fix.** It remembers up to 1,024 kinds. A first batch of its kind, which may be small, leaves the queue after 40% of its timeout and goes without a turn, unless it is a loader's.

**Test.** `admission/mod.rs::a_few_seeds_need_no_turn_however_their_number_varies`.

**Cost.** Under overload, one large batch of each kind and process may go without a turn.

# A write that had to wait could be committed after its refusal

**Status:** fixed

**Found by.** Reading the code. It was never seen to happen.

**How it would show.** A gateway sends a commit, gets no answer, and sends it again. The second copy is refused as too far ahead, and the writer is told that nothing was written. The first copy arrives after the slower feed has caught up, and is committed.

**Cause.** After an unanswered copy, only the refusals of bookmarks and of times left a write in doubt.

**Fix.** So does every refusal that says to wait.

**Test.** None. It needs a message that one leader holds back until another has refused its copy.

**Cost.** None.

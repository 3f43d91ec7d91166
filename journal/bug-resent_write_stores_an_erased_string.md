# A write that is sent again stores an erased string again

**Status:** open

**Found by.** A tester of edits.

**How it showed.** A write with a key was sent again after its node had been hidden by an erasure. It got its first acknowledgement and made no node, but `names` gave the string again.

**Cause.** A client registers a write's strings before the gateway looks at its key.

**Fix.** None yet.

**Test.** None yet.
